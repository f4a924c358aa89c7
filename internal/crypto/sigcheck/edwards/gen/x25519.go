package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// x25519Kernels take a secret. No branch, address or mask register depends on it.
func x25519Kernels() {
	kernel("mul", binaryOperation, func() {
		store(at(pointer("out")), carry(mul(at(pointer("a")), at(pointer("b")))))
	})
	kernel("square", "(out, a *[5][8]uint64)", func() {
		store(at(pointer("out")), carry(square(at(pointer("a")))))
	})
	kernel("ladderStep", "(l *[6][5][8]uint64, swap uint64)", ladderStep)
}

// ladderStep is the body of the loop in RFC 7748, section 5, with its names.
func ladderStep() {
	state, spare := pointer("l"), scratch(4*elementSize)
	nth := func(base Mem, i int) element { return at(base.Offset(i * elementSize)) }
	x1, x2, z2, x3, z3, a24 := nth(state, 0), nth(state, 1), nth(state, 2), nth(state, 3), nth(state, 4), nth(state, 5)

	swap := ZMM()
	VPBROADCASTQ(Load(Param("swap"), GP64()), swap)
	exchange(x2, x3, swap)
	exchange(z2, z3, swap)

	a := store(nth(spare, 0), carry(add(x2, z2)))
	b := store(nth(spare, 1), carry(sub(x2, z2)))
	c := store(nth(spare, 2), carry(add(x3, z3)))
	d := store(nth(spare, 3), carry(sub(x3, z3)))
	da := store(d, carry(mul(d, a)))
	cb := store(c, carry(mul(c, b)))
	aa := store(a, carry(square(a)))
	bb := store(b, carry(square(b)))
	store(x3, carry(square(carry(add(da, cb)))))
	store(z3, carry(square(carry(sub(da, cb)))))
	store(x2, carry(mul(aa, bb)))
	e := store(b, carry(sub(aa, bb)))
	store(z2, carry(add(mul(e, a24), aa)))
	store(z3, carry(mul(z3, x1)))
	store(z2, carry(mul(z2, e)))
}

// exchange swaps two stored elements if mask is all ones, and rewrites them as they are if it is zero.
func exchange(a, b element, mask VecVirtual) {
	x, y := load(a), load(b)
	for i := range limbs {
		difference := apply(VPANDQ, mask, apply(VPXORQ, x.limb[i], y.limb[i]))
		x.limb[i], y.limb[i] = apply(VPXORQ, difference, x.limb[i]), apply(VPXORQ, difference, y.limb[i])
	}
	store(a, x)
	store(b, y)
}
