package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

const binaryOperation = "(out, a, b *[5][8]uint64)"

func fieldKernels() {
	kernel("mul", binaryOperation, func() {
		store(at(pointer("out")), carry(mul(at(pointer("a")), at(pointer("b")))))
	})
	kernel("add", binaryOperation, func() {
		store(at(pointer("out")), carry(add(at(pointer("a")), at(pointer("b")))))
	})
	kernel("sub", binaryOperation, func() {
		store(at(pointer("out")), carry(sub(at(pointer("a")), at(pointer("b")))))
	})
	kernel("squarePair", "(out, a *[2][5][8]uint64, times int)", squarePair)
	kernel("classify", "(a *[5][8]uint64) (zero, odd uint8)", classify)
	kernel("blend", "(out, a *[5][8]uint64, mask uint8)", func() { blend(limbs) })
}

// squarePair squares two elements over and over. One alone would leave the
// multiplier idle during each carry.
func squarePair() {
	out, a := pointer("out"), pointer("a")
	pair := []element{load(at(a)), load(at(a.Offset(elementSize)))}
	repeat("times", func() {
		x, xChains := product(pair[0], pair[0], true)
		y, yChains := product(pair[1], pair[1], true)
		interleave(append(xChains, yChains...))
		carryInto(pair[0], x)
		carryInto(pair[1], y)
	})
	store(at(out), pair[0])
	store(at(out.Offset(elementSize)), pair[1])
}

// classify reports the lanes whose least residue is zero, and those where it is odd.
func classify() {
	e := carry(load(at(pointer("a"))))

	// Now e < 2p, and it is p or more exactly when e + 19 reaches 2^255.
	over := broadcast(19)
	for _, l := range e.limb {
		over = apply(VPSRLQ, U8(limbBits), apply(VPADDQ, l, over))
	}
	// In that case add 19 and drop bit 255.
	VPMADD52LUQ_BCST(constant(19), over, e.limb[0])
	union := e.limb[0]
	for i := 1; i < limbs; i++ {
		VPADDQ(apply(VPSRLQ, U8(limbBits), e.limb[i-1]), e.limb[i], e.limb[i])
		union = apply(VPORQ, e.limb[i], union)
	}

	zero, odd := K(), K()
	VPTESTNMQ_BCST(constant(limbMask), union, zero)
	VPTESTMQ_BCST(constant(1), e.limb[0], odd)
	for i, k := range []Op{zero, odd} {
		r := GP32()
		KMOVB(k, r)
		Store(r.As8(), ReturnIndex(i))
	}
}

// blend copies the masked lanes of some vectors from a to out.
func blend(vectors int) {
	out, a, k := pointer("out"), pointer("a"), K()
	KMOVB(Load(Param("mask"), GP32()), k)
	for i := range vectors {
		VMOVDQU64(loadVector(a.Offset(i*vectorSize)), k, out.Offset(i*vectorSize))
	}
}
