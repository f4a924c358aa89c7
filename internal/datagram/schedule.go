package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// This is the key schedule of RFC 9180, sections 4.1 and 5.1, for one message in
// base mode. The allocations of crypto/hpke's cost a gateway more than the key exchange
// does, and its sender cannot be handed an exchange that is already done, as bench needs.
// The SDKs use their libraries, so each of their requests checks this code against those.

// The suites that the labels name.
const (
	kemSuite  = "HPKE-v1KEM\x00\x20"
	hpkeSuite = "HPKE-v1HPKE\x00\x20\x00\x01\x00\x01"
)

// Schedule is what all the requests to one key have in common.
type Schedule struct {
	to      [32]byte
	context []byte
	export  []byte
}

// NewSchedule takes the recipient's public key, HPKE's info, and the context of the exported secret.
func NewSchedule(to [32]byte, info []byte, export string) *Schedule {
	noKey, infoHash := extract(nil, hpkeSuite+"psk_id_hash", nil), extract(nil, hpkeSuite+"info_hash", info)
	return &Schedule{to, slices.Concat([]byte{0}, noKey[:], infoHash[:]), []byte(export)}
}

// Derive returns the cipher and nonce of a request, and the secret of its answers.
// exchanged is the X25519 of its one-time key with the recipient's.
func (s *Schedule) Derive(enc, exchanged *[32]byte) (aead cipher.AEAD, nonce [12]byte, exported [secretSize]byte) {
	var keys [64]byte
	copy(keys[copy(keys[:], enc[:]):], s.to[:])
	shared := expand(extract(nil, kemSuite+"eae_prk", exchanged[:]), kemSuite+"shared_secret", keys[:], 32)
	secret := extract(shared[:], hpkeSuite+"secret", nil)
	key := expand(secret, hpkeSuite+"key", s.context, 16)
	longNonce := expand(secret, hpkeSuite+"base_nonce", s.context, byte(len(nonce)))
	longSecret := expand(expand(secret, hpkeSuite+"exp", s.context, 32), hpkeSuite+"sec", s.export, byte(secretSize))
	return newAEAD(key[:16]), [12]byte(longNonce[:]), [secretSize]byte(longSecret[:])
}

type digest = [sha256.Size]byte

// maxHashed has room for the longest message here, so that none is allocated.
const maxHashed = 128

func extract(salt []byte, label string, secret []byte) digest {
	return hmacOf(salt, append(append(make([]byte, 0, maxHashed), label...), secret...))
}

// expand returns one block, of which the caller uses length bytes.
func expand(key digest, label string, info []byte, length byte) digest {
	message := append(append(make([]byte, 0, maxHashed), 0, length), label...)
	return hmacOf(key[:], append(append(message, info...), 1))
}

// hmacOf is HMAC-SHA256 (RFC 2104) for a key of at most 64 bytes. Unlike crypto/hmac, it allocates nothing.
func hmacOf(key, message []byte) digest {
	var inner, outer [sha256.BlockSize + maxHashed]byte
	copy(inner[:sha256.BlockSize], key)
	for i := 0; i < sha256.BlockSize; i += 8 {
		word := binary.LittleEndian.Uint64(inner[i:])
		binary.LittleEndian.PutUint64(inner[i:], word^0x3636363636363636)
		binary.LittleEndian.PutUint64(outer[i:], word^0x5c5c5c5c5c5c5c5c)
	}
	sum := sha256.Sum256(append(inner[:sha256.BlockSize], message...))
	return sha256.Sum256(append(outer[:sha256.BlockSize], sum[:]...))
}

// newAEAD returns AES-128-GCM.
func newAEAD(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key) // neither fails with a key of 16 bytes
	aead, _ := cipher.NewGCM(block)
	return aead
}
