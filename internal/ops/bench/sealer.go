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

// exchangeBatch exchanges share one field inversion.
const exchangeBatch = 32

type sealingWalk struct {
	public, publicStep, shared, sharedStep edwards25519.Point

	encoded [2 * exchangeBatch][32]byte // each one-time key, and then its shared secret
	left    int                         // unused ones

	schedule     *datagram.Schedule
	info, export string // that the schedule is for
}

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

// refill steps both points, and encodes each as u = (Z+Y)/(Z-Y) with Montgomery's trick.
func (w *sealingWalk) refill() {
	var points [len(w.encoded)]struct{ above, below, before field.Element }
	product := new(field.Element).One()
	for i := range points {
		point, step := &w.public, &w.publicStep
		if i%2 == 1 {
			point, step = &w.shared, &w.sharedStep
		}
		_, y, z, _ := point.Add(point, step).ExtendedCoordinates()
		p := &points[i]
		p.above.Add(z, y)
		p.before = *product
		product.Multiply(product, p.below.Subtract(z, y))
	}
	inverse := product.Invert(product)
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		copy(w.encoded[i][:], p.above.Multiply(&p.above, p.before.Multiply(&p.before, inverse)).Bytes())
		inverse.Multiply(inverse, &p.below)
	}
	w.left = len(points)
}

// sealCheaply is a datagram.Sealer.
func sealCheaply(gatewayKey [32]byte, info, associated, plaintext []byte, export string) (enc, ciphertext, exported []byte, err error) {
	walks := sealingWalks.Get().(map[[32]byte]*sealingWalk)
	defer sealingWalks.Put(walks)
	w := walks[gatewayKey]
	if w == nil {
		w, err = newSealingWalk(gatewayKey)
		if err != nil {
			return nil, nil, nil, err
		}
		walks[gatewayKey] = w
	}
	if w.schedule == nil || w.info != string(info) || w.export != export {
		w.schedule, w.info, w.export = datagram.NewSchedule(gatewayKey, info, export), string(info), export
	}
	if w.left == 0 {
		w.refill()
	}
	w.left -= 2
	public := w.encoded[w.left]
	keys := &w.schedule.Derive(w.encoded[w.left:][:1], w.encoded[w.left+1:])[0]
	return public[:], keys.Cipher().Seal(nil, keys.Nonce[:], plaintext, associated), keys.Exported[:], nil
}
