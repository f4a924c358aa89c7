package main

import . "github.com/mmcloughlin/avo/operand"

// ladderArithmetic has what the ladder needs besides.
type ladderArithmetic[E any] interface {
	arithmetic[E]
	// times returns a stored number times one of under 26 bits.
	times(a E, small uint64) E
	// squareTwo is mulTwo for a*a and b*b.
	squareTwo(a, b E) (aa, bb E)
	// exchange swaps two runs of vectors if the parameter "swap" is all ones, and
	// rewrites them as they are if it is zero.
	exchange(a, b Mem, vectors int)
}

// x25519Kernels take a secret. No branch, address or mask register depends on it.
func x25519Kernels[E any](a ladderArithmetic[E]) {
	k := curve[E]{a}
	k.binaryKernel("mul", k.mul)
	k.kernel("square", "(out, a *[5][8]uint64)", func() {
		k.store(k.at(k.vectors("out")), k.carry(k.square(k.at(k.vectors("a")))))
	})
	k.kernel("ladderStep", "(l *[5][5][8]uint64, swap uint64)", func() { ladderStep(a) })
}

const a24 = 121665

// ladderStep is the body of the loop in RFC 7748, section 5, with its names.
func ladderStep[E any](k ladderArithmetic[E]) {
	state, space := k.vectors("l"), scratch(5*elementSize)
	nth := func(i int) Mem { return state.Offset(i * elementSize) }
	spare := func(i int) E { return k.spareAt(space.Offset(i * elementSize)) }
	set := func(dst, e E) E {
		k.store(dst, k.carry(e))
		return dst
	}
	x1, x2, z2, x3, z3 := k.at(nth(0)), k.at(nth(1)), k.at(nth(2)), k.at(nth(3)), k.at(nth(4))
	k.exchange(nth(1), nth(3), 2*limbs) // x2 and z2, with x3 and z3

	a := set(spare(0), k.add(x2, z2))
	b := set(spare(1), k.sub(x2, z2))
	c := set(spare(2), k.add(x3, z3))
	d := set(spare(3), k.sub(x3, z3))
	da, cb := k.mulTwo(d, a, c, b)
	curve[E]{k}.butterfly(d, c, da, cb)
	aa, bb := k.squareTwo(a, b)
	aa, bb = set(a, aa), set(b, bb)
	e := set(spare(4), k.sub(aa, bb))
	cc, dd := k.squareTwo(c, d)
	set(x3, cc)
	dd = set(d, dd)
	set(c, k.add(k.times(e, a24), aa))
	set(x2, k.mul(aa, bb))
	ddx1, ce := k.mulTwo(dd, x1, e, c)
	set(z3, ddx1)
	set(z2, ce)
}
