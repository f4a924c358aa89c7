//go:build !purego

package p256

import "math/big"

const (
	limbBits = 52
	limbMask = 1<<limbBits - 1
)

var (
	prime      = scalarOf(params.P)
	primeLimbs = limbsOf(prime)

	zero   element
	one    = constant(big.NewInt(1))
	three  = constant(big.NewInt(3))
	curveB = constant(params.B)
	// Multiplying by these takes a plain number to an element's form, and back.
	intoForm  = constant(new(big.Int).Lsh(big.NewInt(1), 5*limbBits))
	outOfForm = broadcast(limbs{1})
)

// limbsOf cuts up any 256-bit number.
func limbsOf(k scalar) limbs {
	return limbs{
		k[0] & limbMask,
		(k[0]>>52 | k[1]<<12) & limbMask,
		(k[1]>>40 | k[2]<<24) & limbMask,
		(k[2]>>28 | k[3]<<36) & limbMask,
		k[3] >> 16,
	}
}

func (l limbs) number() *big.Int {
	v := new(big.Int)
	for i := len(l) - 1; i >= 0; i-- {
		v.Lsh(v, limbBits).Add(v, new(big.Int).SetUint64(l[i]))
	}
	return v
}

// constant returns the element that is v in every lane.
func constant(v *big.Int) element {
	held := new(big.Int).Lsh(v, 5*limbBits)
	return broadcast(limbsOf(scalarOf(held.Mod(held, params.P))))
}

func broadcast(l limbs) (e element) {
	for lane := range lanes {
		e.setLane(lane, l)
	}
	return e
}

func (e *element) lane(lane int) (l limbs) {
	for i := range l {
		l[i] = e[i][lane]
	}
	return l
}

func (e *element) setLane(lane int, l limbs) {
	for i := range l {
		e[i][lane] = l[i]
	}
}

// classify returns masks of the lanes that are zero mod p, and of the others whose
// least residue is odd.
func (e *element) classify() (zeros, odd uint8) {
	// The product is (e + mp) / 2^260 for an m under 2^260, so it is at most p.
	var plain element
	mul(&plain, e, &outOfForm)
	for lane := range lanes {
		l := plain.lane(lane)
		if l == (limbs{}) || l == primeLimbs {
			zeros |= 1 << lane
		} else {
			odd |= uint8(l[0]&1) << lane
		}
	}
	return zeros, odd
}
