package bench

import (
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"keelstone.example/keelstone/internal/datagram"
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

// sealCheaply is a datagram.Sealer.
func sealCheaply(gatewayKey [32]byte, info, associated, plaintext []byte, export string) (enc, ciphertext, exported []byte, err error) {
	enc, exchanged, err := nextExchange(gatewayKey)
	if err != nil {
		return nil, nil, nil, err
	}
	aead, nonce, secret := datagram.NewSchedule(gatewayKey, info, export).Derive((*[32]byte)(enc), (*[32]byte)(exchanged))
	return enc, aead.Seal(nil, nonce[:], plaintext, associated), secret[:], nil
}
