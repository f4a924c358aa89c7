package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// P-256's prime is p = 2^256 - 2^224 + 2^192 + 2^96 - 1. A number is five limbs
// 52 bits apart, in Montgomery form: a is held as a * 2^260 mod p.

const (
	residueBits = 52
	residueMask = 1<<residueBits - 1

	// maxResidue bounds, in multiples of p, every number that a kernel reads or
	// writes. maxFactorResidue is what five carried limbs can hold.
	maxResidue       = 2.01
	maxFactorResidue = 16
)

// primePlusOne is the limbs of p + 1.
var primePlusOne = [limbs]uint64{0, 1 << 44, 0, 1 << 36, 1<<48 - 1<<16}

// residue is eight numbers mod p, in registers or in memory. Between carries its
// limbs are signed, and so is its value.
type residue struct {
	limb      [limbs]Op
	low, high float64 // the value lies between these multiples of p
	size      uint64  // no limb is further from zero
	carried   bool    // every limb is from 0 to 2^52 - 1
}

// residueAt names the residue stored at m.
func residueAt(m Mem) residue {
	return residue{limb: at(m).limb, high: maxResidue, size: residueMask, carried: true}
}

// loaded returns a in registers.
func (a residue) loaded() residue {
	a.limb = load(element{limb: a.limb}).limb
	return a
}

// spill writes a, which is in registers, at m, and returns it as it is there.
func (a residue) spill(m Mem) residue {
	stored := at(m).limb
	for i := range limbs {
		VMOVDQU64(a.limb[i], stored[i])
	}
	a.limb = stored
	return a
}

// output is spill for a kernel's result, which other kernels will read.
func (a residue) output(m Mem) {
	require(a.carried && a.high <= maxResidue, "a result may be too large; reduce first")
	a.spill(m)
}

func (a residue) combine(instruction func(...Op), b residue, low, high float64) residue {
	out := residue{low: low, high: high, size: boundSum(a.size, b.size)}
	require(out.size < 1<<62, "a signed limb may overflow; carry first")
	for i, l := range a.loaded().limb {
		out.limb[i] = apply(instruction, b.limb[i], l)
	}
	return out
}

func (a residue) plus(b residue) residue { return a.combine(VPADDQ, b, a.low+b.low, a.high+b.high) }

func (a residue) minus(b residue) residue { return a.combine(VPSUBQ, b, a.low-b.high, a.high-b.low) }

func (a residue) tripled() residue {
	a = a.loaded()
	return a.plus(a).plus(a)
}

// carry moves each limb's bits past 52 into the next limb, from the lowest up.
// It uses up a's registers.
func (a residue) carry() residue {
	require(a.low >= 0 && a.high <= maxFactorResidue, "a number may not fit its limbs; reduce first")
	a = a.loaded()
	for i := range limbs - 1 {
		VPADDQ(apply(VPSRAQ, U8(residueBits), a.limb[i]), a.limb[i+1], a.limb[i+1])
		VPANDQ_BCST(constant(residueMask), a.limb[i], a.limb[i])
	}
	a.size, a.carried = residueMask, true
	return a
}

// reduce brings a number of either sign to between 0 and maxResidue, and carries
// it. It uses up a's registers.
//
// It subtracts q*p, where q + 1 is the top limb's count of 2^256. That leaves
// 2^256 to 2^257, give or take q * 2^224 and the lower limbs' unmade carries,
// which are under 2^219.
func (a residue) reduce() residue {
	require(-a.low < 256 && a.high < 256, "a number may be too large to reduce")
	a = a.loaded()
	q := apply(VPSRAQ, U8(48), a.limb[4])
	VPSUBQ_BCST(constant(1), q, q)
	VPADDQ(q, a.limb[0], a.limb[0])
	VPSUBQ(apply(VPSLLQ, U8(44), q), a.limb[1], a.limb[1])
	VPSUBQ(apply(VPSLLQ, U8(36), q), a.limb[3], a.limb[3])
	VPADDQ(apply(VPSLLQ, U8(16), q), a.limb[4], a.limb[4])
	VPSUBQ(apply(VPSLLQ, U8(48), q), a.limb[4], a.limb[4])
	a.low, a.high = 0, maxResidue
	return a.carry()
}

// accumulator is the ten limbs of a product. A limb gets its register when it is
// first added to.
type accumulator struct {
	limb [2 * limbs]VecVirtual
	high float64 // bounds the value, in multiples of p²
}

func (t *accumulator) at(i int) VecVirtual {
	if t.limb[i] == nil {
		t.limb[i] = ZMM()
		setZero(t.limb[i])
	}
	return t.limb[i]
}

// tally accounts for the product of a and b, which is about to be added.
func (t *accumulator) tally(a, b residue) {
	require(a.carried && b.carried, "a factor may pass 52 bits; carry first")
	t.high += a.high * b.high
}

// addProduct adds the product of two limbs at limb i.
func (t *accumulator) addProduct(i int, a, b Op) {
	VPMADD52LUQ(a, b, t.at(i))
	VPMADD52HUQ(a, b, t.at(i+1))
}

// cancel is one step of Montgomery's reduction: it adds the multiple of p that
// clears limb i. As p is -1 mod 2^52, the multiplier m is that limb's low 52 bits,
// which are all that IFMA reads. Dropping them subtracts m, and m(p+1) is added.
func (t *accumulator) cancel(i int) {
	m := t.limb[i]
	for j, word := range primePlusOne {
		if word != 0 {
			VPMADD52LUQ_BCST(constant(word), m, t.at(i+j))
			VPMADD52HUQ_BCST(constant(word), m, t.at(i+j+1))
		}
	}
	VPADDQ(apply(VPSRLQ, U8(residueBits), m), t.limb[i+1], t.limb[i+1])
}

// result returns what is left once the low five limbs are cancelled. Each limb
// holds at most nine halves from each product, six from cancel, and a carry.
func (t *accumulator) result(products int) residue {
	out := residue{high: t.high/maxFactorResidue + 1, size: uint64(9*products+7) << residueBits}
	for i := range limbs {
		out.limb[i] = t.limb[limbs+i]
	}
	return out
}

// factors is the two sides of a product.
type factors struct{ a, b residue }

// sumOfProducts returns the sum before its carry. The products share one reduction.
func sumOfProducts(products ...factors) residue {
	var t accumulator
	for i, f := range products {
		t.tally(f.a, f.b)
		products[i].a = f.a.loaded()
	}
	for j := range limbs {
		for _, f := range products {
			b := ZMM()
			VMOVDQU64(f.b.limb[j], b)
			for i, a := range f.a.limb {
				t.addProduct(i+j, a, b)
			}
		}
		t.cancel(j)
	}
	return t.result(len(products))
}

// times returns a*b before its carry.
func (a residue) times(b residue) residue { return sumOfProducts(factors{a, b}) }

// squared returns a*a before its carry.
func (a residue) squared() residue {
	var t accumulator
	t.tally(a, a)
	a = a.loaded()
	for i := range limbs {
		for j := i + 1; j < limbs; j++ {
			t.addProduct(i+j, a.limb[i], a.limb[j])
		}
	}
	for _, l := range t.limb {
		if l != nil {
			VPADDQ(l, l, l)
		}
	}
	for i := range limbs {
		t.addProduct(2*i, a.limb[i], a.limb[i])
	}
	for i := range limbs {
		t.cancel(i)
	}
	return t.result(1)
}

func p256FieldKernels() {
	binary := func(name string, operation func(a, b residue) residue) {
		kernel(name, binaryOperation, func() {
			operation(residueAt(pointer("a")), residueAt(pointer("b"))).output(pointer("out"))
		})
	}
	binary("mul", func(a, b residue) residue { return a.times(b).carry() })
	binary("add", func(a, b residue) residue { return a.plus(b).reduce() })
	binary("sub", func(a, b residue) residue { return a.minus(b).reduce() })
	kernel("squareFour", "(a *[4][5][8]uint64, times int)", squareFour)
}

// squareFour squares four residues over and over. A squaring is one long chain of
// instructions, and the processor overlaps those of different residues.
func squareFour() {
	a := pointer("a")
	repeat("times", func() {
		for i := range 4 {
			m := a.Offset(i * elementSize)
			residueAt(m).squared().carry().output(m)
		}
	})
}
