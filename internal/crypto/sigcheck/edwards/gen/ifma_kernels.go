package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// ifma is the arithmetic of AVX-512 IFMA, which takes all eight lanes at once.
type ifma struct{}

func (ifma) kernel(name, signature string, body func()) { kernel(name+"IFMA", signature, body) }

func (ifma) vectors(parameter string) Mem { return pointer(parameter) }
func (ifma) at(m Mem) element             { return at(m) }
func (ifma) productAt(m Mem) element      { return at(m) }
func (ifma) elementSize() int             { return elementSize }
func (ifma) spareAt(m Mem) element        { return at(m) }
func (ifma) store(dst, e element)         { store(dst, e) }
func (ifma) add(a, b element) element     { return add(a, b) }
func (ifma) sub(a, b element) element     { return sub(a, b) }
func (ifma) mul(a, b element) element     { return mul(a, b) }
func (ifma) square(a element) element     { return square(a) }
func (ifma) carry(e element) element      { return carry(e) }

func (ifma) times(a element, small uint64) element {
	require(a.max <= maxFactor && small < 1<<26, "a factor is too wide; carry first")
	a, factor := load(a), broadcast(small)
	out := element{max: maxFactor + 2*19*small}
	for i := range limbs {
		high, sum, weight := ZMM(), ZMM(), uint64(2) // limbs are 51 bits apart
		if i == 0 {
			weight *= 19
		}
		setZero(high)
		setZero(sum)
		VPMADD52HUQ(factor, a.limb[(i+limbs-1)%limbs], high)
		VPMADD52LUQ(factor, a.limb[i], sum)
		VPMADD52LUQ_BCST(constant(weight), high, sum)
		out.limb[i] = sum
	}
	return out
}

func (ifma) mulTwo(a, b, c, d element) (ab, cd element) {
	return twoProducts(load(a), b, load(c), d, false)
}

func (ifma) squareTwo(a, b element) (aa, bb element) {
	a, b = load(a), load(b)
	return twoProducts(a, a, b, b, true)
}

func twoProducts(a, b, c, d element, squaring bool) (ab, cd element) {
	ab, first := product(a, b, squaring)
	cd, second := product(c, d, squaring)
	interleave(append(first, second...))
	return ab, cd
}

func (ifma) constant(value [limbs]uint64) element {
	k := element{max: limbMask}
	for i, l := range value {
		k.limb[i] = broadcast(l)
	}
	return k
}

func (ifma) gatherRows(out Mem) {
	rows := pointer("rows")
	entries := picked(rows, pointer("picks"), rowSize)
	for half := range 2 {
		for i, v := range transpose(entries) {
			VMOVDQU64(v, out.Offset((8*half+i)*vectorSize))
		}
		for lane := range entries {
			entries[lane] = entries[lane].Offset(vectorSize)
		}
	}
	prefetchRows(rows, pointer("next"), 8)
}

// laneKernels compare and move lanes. With AVX2 that is left to Go.
func laneKernels() {
	kernel("classifyIFMA", "(a *[5][8]uint64) (zero, odd uint8)", classify)
	kernel("blendIFMA", "(out, a *[5][8]uint64, mask uint8)", func() { blend(limbs) })
	kernel("blendPointIFMA", "(out, a *[4][5][8]uint64, mask uint8)", func() { blend(pointVectors) })
	kernel("pickPointsIFMA", "(out, table *[4][5][8]uint64, picks *[8]uint32)", pickPoints)
}

// squarePair squares two elements over and over. One alone would leave the
// multiplier idle during each carry.
func (k ifma) squarePair() {
	out, a := pointer("out"), pointer("a")
	pair := []element{load(at(a)), load(at(a.Offset(elementSize)))}
	repeat("times", func() {
		x, y := k.squareTwo(pair[0], pair[1])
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

// pickPoints takes each lane from its own entry of a table of points.
func pickPoints() {
	entries := picked(pointer("table"), pointer("picks"), pointSize)
	var masks [8]OpmaskVirtual
	for lane := 1; lane < 8; lane++ {
		masks[lane] = laneMask(1 << lane)
	}
	out := pointer("out")
	for offset := 0; offset < pointSize; offset += vectorSize {
		v := loadVector(entries[0].Offset(offset))
		for lane := 1; lane < 8; lane++ {
			VMOVDQU64(entries[lane].Offset(offset), masks[lane], v)
		}
		VMOVDQU64(v, out.Offset(offset))
	}
}

func (ifma) exchange(a, b Mem, vectors int) {
	mask := ZMM()
	VPBROADCASTQ(Load(Param("swap"), GP64()), mask)
	for offset := 0; offset < vectors*vectorSize; offset += vectorSize {
		x, y := loadVector(a.Offset(offset)), loadVector(b.Offset(offset))
		difference := apply(VPANDQ, mask, apply(VPXORQ, x, y))
		VMOVDQU64(apply(VPXORQ, difference, x), a.Offset(offset))
		VMOVDQU64(apply(VPXORQ, difference, y), b.Offset(offset))
	}
}
