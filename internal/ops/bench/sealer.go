package bench

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A library takes two multiplications on the curve to seal a request, which would
// be half of all that a phone costs bench. Here, as in signer.go, each one-time key
// is the last plus a fixed step, and so is each shared secret. The gateway gets
// distinct, valid keys and does all its usual work. Never seal a secret this way.

// sealingWalks holds maps from a gateway's key to a *sealingWalk.
var sealingWalks = sync.Pool{New: func() any { return map[[32]byte]*sealingWalk{} }}

type sealingWalk struct{ public, publicStep, shared, sharedStep edwards25519.Point }

func newSealingWalk(gatewayKey [32]byte) (*sealingWalk, error) {
	// On the Edwards curve y = (u-1)/(u+1). Either sign of x gives the same secrets.
	one := new(field.Element).One()
	u, _ := new(field.Element).SetBytes(gatewayKey[:]) // any 32 bytes will do
	y := new(field.Element).Invert(new(field.Element).Add(u, one))
	gateway, err := new(edwards25519.Point).SetBytes(y.Multiply(y, u.Subtract(u, one)).Bytes())
	if err != nil {
		return nil, err
	}
	w := new(sealingWalk)
	for public, shared := range map[*edwards25519.Point]*edwards25519.Point{&w.public: &w.shared, &w.publicStep: &w.sharedStep} {
		seed := randomHash()
		secret, _ := edwards25519.NewScalar().SetBytesWithClamping(seed[:])
		public.ScalarBaseMult(secret)
		shared.ScalarMult(secret, gateway)
	}
	return w, nil
}

func nextExchange(gatewayKey [32]byte) (enc, shared []byte, err error) {
	walks := sealingWalks.Get().(map[[32]byte]*sealingWalk)
	defer sealingWalks.Put(walks)
	w := walks[gatewayKey]
	if w == nil {
		w, err = newSealingWalk(gatewayKey)
		if err != nil {
			return nil, nil, err
		}
		walks[gatewayKey] = w
	}
	return w.public.Add(&w.public, &w.publicStep).BytesMontgomery(), w.shared.Add(&w.shared, &w.sharedStep).BytesMontgomery(), nil
}

// suite names some algorithms in the labels of RFC 9180, section 4.
type suite string

const (
	kemSuite  suite = "HPKE-v1KEM\x00\x20"
	hpkeSuite suite = "HPKE-v1HPKE\x00\x20\x00\x01\x00\x01"
)

// Neither fails with the lengths used here.

func (s suite) extract(salt []byte, label string, secret []byte) []byte {
	key, _ := hkdf.Extract(sha256.New, append([]byte(string(s)+label), secret...), salt)
	return key
}

func (s suite) expand(key []byte, label string, info []byte, length int) []byte {
	prefix := binary.BigEndian.AppendUint16(nil, uint16(length))
	out, _ := hkdf.Expand(sha256.New, key, string(prefix)+string(s)+label+string(info), length)
	return out
}

// sealCheaply is a datagram.Sealer. It follows RFC 9180, sections 4.1 and 5.1, as
// the library cannot be handed an exchange that is already done.
func sealCheaply(gatewayKey [32]byte, info, associated, plaintext []byte, export string) (enc, ciphertext, exported []byte, err error) {
	enc, exchanged, err := nextExchange(gatewayKey)
	if err != nil {
		return nil, nil, nil, err
	}
	shared := kemSuite.expand(kemSuite.extract(nil, "eae_prk", exchanged), "shared_secret", slices.Concat(enc, gatewayKey[:]), 32)
	context := slices.Concat([]byte{0}, noPresharedKey, hpkeSuite.extract(nil, "info_hash", info))
	secret := hpkeSuite.extract(shared, "secret", nil)
	block, _ := aes.NewCipher(hpkeSuite.expand(secret, "key", context, 16))
	aead, _ := cipher.NewGCM(block)
	ciphertext = aead.Seal(nil, hpkeSuite.expand(secret, "base_nonce", context, 12), plaintext, associated)
	return enc, ciphertext, hpkeSuite.expand(hpkeSuite.expand(secret, "exp", context, 32), "sec", []byte(export), 16), nil
}

var noPresharedKey = hpkeSuite.extract(nil, "psk_id_hash", nil)
