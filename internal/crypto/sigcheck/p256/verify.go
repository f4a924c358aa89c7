package p256

import (
	"crypto/elliptic"
	"crypto/rand"
	"encoding/binary"
	"sync"

	"filippo.io/nistec"

	"keelstone.example/keelstone/proof"
)

// Check is one signature to check.
type Check struct {
	Key       proof.P256Key
	Digest    proof.Hash
	Signature proof.Signature
}

const (
	// maxBatch is the most signatures in one sum.
	maxBatch = 2048
	// maxPoints counts G, and each signature's key and R.
	maxPoints = 1 + 2*maxBatch
)

// Verify sets valid[i] to checks[i].Key.Verify of its digest and signature. Any
// number of checks is correct, and about a thousand are nearly the cheapest.
// It panics if valid is too short. It uses one goroutine and may be called
// concurrently.
func Verify(checks []Check, valid []bool) {
	v := verifiers.Get().(*verifier)
	v.verify(checks, valid)
	verifiers.Put(v)
}

var verifiers = sync.Pool{New: func() any { return newVerifier(newCurve()) }}

// newCurve makes the fastest curve that this processor can run.
var newCurve = newPortable

// curve is the arithmetic on the points of one batch.
type curve interface {
	// decode takes the batch's points, and reports which are on the curve. The
	// other methods must be given only those.
	decode(encoded []proof.P256Key, onCurve []bool)
	sum(t terms) *nistec.P256Point
	// checkSingly gives each equation its verdict, without coefficients.
	checkSingly(equations []equation, valid []bool)
	// tuning says when a sum is worth trying.
	tuning() tuning
}

// equation is one signature's claim that [u1]G + [u2]Q = R.
type equation struct {
	u1, u2      scalar
	coefficient scalar
	key, r      int // numbers of points
	index       int // the place of its verdict
}

// generator is G, which is point 0 of every batch.
var generator = proof.P256Key(elliptic.MarshalCompressed(params, params.Gx, params.Gy))

// verifier is the space for one batch, 1.3 MB with its curve. It serves one
// goroutine at a time.
type verifier struct {
	curve     curve
	encoded   [maxPoints]proof.P256Key
	onCurve   [maxPoints]bool
	equations [maxBatch]equation
	terms     [maxPoints]term
	random    [maxBatch * shortBits / 8]byte
}

func newVerifier(c curve) *verifier { return &verifier{curve: c} }

func (v *verifier) verify(checks []Check, valid []bool) {
	if len(valid) < len(checks) {
		panic("p256: pass one verdict for each check")
	}
	clear(valid[:len(checks)])
	// Batches are of equal size, because a small last one would cost more a check.
	for batches := (len(checks) + maxBatch - 1) / maxBatch; batches > 0; batches-- {
		size := len(checks) / batches
		v.judge(v.prepare(checks[:size]), valid[:size])
		checks, valid = checks[size:], valid[size:]
	}
}

// prepare returns the equations of the checks that have numbers in range and
// points on the curve, with fresh coefficients.
func (v *verifier) prepare(checks []Check) []equation {
	encoded := append(v.encoded[:0], generator)
	for i := range checks {
		r := proof.P256Key{2} // an even y
		copy(r[1:], checks[i].Signature[:32])
		encoded = append(encoded, checks[i].Key, r)
	}
	v.curve.decode(encoded, v.onCurve[:len(encoded)])

	equations := v.equations[:0]
	for i := range checks {
		e := equation{key: 1 + 2*i, r: 2 + 2*i, index: i}
		r, s := checks[i].numbers()
		if r.inRange() && s.inRange() && v.onCurve[e.key] && v.onCurve[e.r] {
			equations = append(equations, e)
		}
	}
	divideByS(equations, checks)
	v.drawCoefficients(equations)
	return equations
}

func (c *Check) numbers() (r, s scalar) {
	return readScalar(c.Signature[:32]), readScalar(c.Signature[32:])
}

// divideByS sets u1 to e/s and u2 to r/s. By Montgomery's trick it inverts only
// the product of every s, and takes that apart again from the last to the first.
func divideByS(equations []equation, checks []Check) {
	product := scalar{1}
	for i := range equations {
		_, s := checks[equations[i].index].numbers()
		equations[i].u1 = product // of the earlier ones, until the second loop
		product.mul(&product, &s)
	}

	// With the factors of 2^256 that mul and invert bring, overS comes to 2^256 / s.
	inverse := product
	inverse.invert()
	for i := len(equations) - 1; i >= 0; i-- {
		e, check := &equations[i], &checks[equations[i].index]
		r, s := check.numbers()
		digest := readScalar(check.Digest[:])
		digest.reduce(0)

		var overS scalar
		overS.mul(&inverse, &e.u1)
		e.u1.mul(&digest, &overS)
		e.u2.mul(&r, &overS)
		inverse.mul(&inverse, &s)
	}
}

func (v *verifier) drawCoefficients(equations []equation) {
	const size = shortBits / 8
	random := v.random[:size*len(equations)]
	_, _ = rand.Read(random) // never fails
	for i := range equations {
		z := random[size*i:]
		equations[i].coefficient = scalar{binary.LittleEndian.Uint64(z), binary.LittleEndian.Uint64(z[8:]) >> 1}
	}
}

// sum returns the sum of z([u1]G + [u2]Q - R), where z is each equation's coefficient.
func (v *verifier) sum(equations []equation) *nistec.P256Point {
	all := v.terms[:0]
	var ofGenerator scalar
	for i := range equations {
		e := &equations[i]
		var z, product scalar
		z.mul(&e.coefficient, &montgomerySquare)
		product.mul(&z, &e.u1)
		ofGenerator.add(&product)
		product.mul(&z, &e.u2)
		all = append(all, term{newMultiplier(product), e.key})
	}
	all = append(all, term{newMultiplier(ofGenerator), 0})
	long := len(all)
	for i := range equations {
		all = append(all, term{multiplier{equations[i].coefficient, -1}, equations[i].r})
	}
	return v.curve.sum(terms{all, long})
}
