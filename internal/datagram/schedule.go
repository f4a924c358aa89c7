package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	"keelstone.example/keelstone/internal/crypto/hashbatch"
	"keelstone.example/keelstone/proof"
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

// Schedule is what all the requests to one key have in common: the messages of their HMACs.
type Schedule struct {
	// shared has zeros at encAt, in place of a request's one-time key.
	shared, key, nonce, exporter, exported []byte
}

const encAt = 2 + len(kemSuite+"shared_secret")

// NewSchedule takes the recipient's public key, HPKE's info, and the context of the exported secret.
func NewSchedule(to [32]byte, info []byte, export string) *Schedule {
	// Neither fails with a secret this long.
	noKey, _ := hkdf.Extract(sha256.New, []byte(hpkeSuite+"psk_id_hash"), nil)
	infoHash, _ := hkdf.Extract(sha256.New, append([]byte(hpkeSuite+"info_hash"), info...), nil)
	context := slices.Concat([]byte{0}, noKey, infoHash)
	var k Keys
	return &Schedule{
		shared:   expansion(kemSuite+"shared_secret", slices.Concat(new(Enc)[:], to[:]), sha256.Size),
		key:      expansion(hpkeSuite+"key", context, len(k.key)),
		nonce:    expansion(hpkeSuite+"base_nonce", context, len(k.Nonce)),
		exporter: expansion(hpkeSuite+"exp", context, sha256.Size),
		exported: expansion(hpkeSuite+"sec", []byte(export), len(k.Exported)),
	}
}

// expansion is the message whose HMAC starts with the length bytes of a LabeledExpand.
func expansion(label string, info []byte, length int) []byte {
	return slices.Concat([]byte{0, byte(length)}, []byte(label), info, []byte{1})
}

// Keys is what seals one request, and the secret of its answers.
type Keys struct {
	key      [16]byte
	Nonce    [12]byte
	Exported [secretSize]byte
}

// Cipher returns that of the request.
func (k *Keys) Cipher() cipher.AEAD { return newAEAD(k.key[:]) }

// Derive takes requests' one-time keys, and the X25519 of each with the recipient's.
// One request's HMACs wait for each other, so each step is taken for all of them, in lanes.
func (s *Schedule) Derive(encs, exchanged [][32]byte) []Keys {
	n := len(encs)
	keys, space := make([]Keys, n), make([]proof.Hash, 3*n)
	secret, key, nonce := space[:n], space[n:2*n], space[2*n:] // secret starts as the empty salt
	macAll := func(macs []proof.Hash, message []byte) {
		hashbatch.HMACs(macs, secret, len(message), func(_ int, m []byte) { copy(m, message) })
	}
	const extraction = kemSuite + "eae_prk"
	hashbatch.HMACs(secret, secret, len(extraction)+len(Enc{}), func(i int, m []byte) { copy(m[copy(m, extraction):], exchanged[i][:]) })
	hashbatch.HMACs(secret, secret, len(s.shared), func(i int, m []byte) {
		copy(m, s.shared)
		copy(m[encAt:], encs[i][:])
	})
	macAll(secret, []byte(hpkeSuite+"secret"))
	macAll(key, s.key)
	macAll(nonce, s.nonce)
	macAll(secret, s.exporter)
	macAll(secret, s.exported)
	for i := range keys {
		keys[i] = Keys{[16]byte(key[i][:]), [12]byte(nonce[i][:]), [secretSize]byte(secret[i][:])}
	}
	return keys
}

// newAEAD returns AES-128-GCM.
func newAEAD(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key) // neither fails with a key of 16 bytes
	aead, _ := cipher.NewGCM(block)
	return aead
}
