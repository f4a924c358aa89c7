package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// A number is L + 2^26 H, where L has its five even digits and H its odd ones, each 51 bits apart. So
//
//	(L + 2^26 H)(L' + 2^26 H') = LL' + 2^52 HH' + 2^26 ((L+H)(L'+H') - LL' - HH').
//
// Three products of five digits take 75 multiplications, where one of ten takes 100. They
// also fit in the registers, and a processor loads only half as many vectors as it can work on.

// half is five digits, 51 bits apart.
type half struct {
	load func(i int, to Register)
	max  uint64
}

// halves returns L, H and L+H. If held, each digit of L+H is loaded into the register that has H's.
func halves(e number, held bool) (low, high, sum half) {
	for _, bound := range e.max {
		require(bound <= maxDigit, "a factor may pass 26 bits; carry first")
	}
	even := func(i int, free Register) Op {
		if !e.packed {
			return e.digit(2*i, []Register{free})
		}
		VPAND(e.home.Offset(i*vectorSize), digitMask, free)
		return free
	}
	low = half{func(i int, to Register) { moveTo(to, even(i, to)) }, maxDigit}
	high = half{func(i int, to Register) { moveTo(to, e.digit(2*i+1, []Register{to})) }, maxDigit}
	return low, high, half{func(i int, to Register) {
		if !held {
			high.load(i, to)
		}
		VPADDQ(even(i, term), to, to)
	}, 2 * maxDigit}
}

var nineteen, digitMask = temporaries[0], temporaries[1]

// halfProducts leaves a*b in the first five accumulators, and returns their bounds.
func halfProducts(a, b half) (bounds [limbs]uint64) {
	require(19*b.max <= math.MaxUint32, "a wrapped factor may pass 32 bits")
	sums, held := accumulators[:limbs], accumulators[limbs:]
	for i, r := range held {
		a.load(i, r)
	}
	for j := range limbs {
		b.load(j, factor)
		bound := a.max * b.max
		for i, r := range held {
			if i+j == limbs { // 2^255 is 19
				VPMULUDQ(nineteen, factor, factor)
				bound *= 19
			}
			k := (i + j) % limbs
			if j == 0 {
				VPMULUDQ(r, factor, sums[k])
			} else {
				VPMULUDQ(r, factor, term)
				VPADDQ(sums[k], term, sums[k])
			}
			bounds[k] = boundSum(bounds[k], bound)
		}
	}
	return bounds
}

// mul leaves a*b on the stack.
func (v *avx2) mul(a, b number) number {
	out, sums := v.spareAt(scratch(elementSize)), accumulators[:limbs]
	aLow, aHigh, aSum := halves(a, true)
	bLow, bHigh, bSum := halves(b, false)
	VMOVDQU(vectorConstant(19), nineteen)
	VMOVDQU(vectorConstant(maxDigit), digitMask)

	lows := halfProducts(aLow, bLow)
	for k, r := range sums {
		VMOVDQU(r, out.digit(2*k, nil))
	}

	highs := halfProducts(aHigh, bHigh)
	for k, r := range sums {
		VMOVDQU(out.digit(2*k, nil), factor)
		VPADDQ(r, factor, term)
		VMOVDQU(term, out.digit(2*k+1, nil))

		below := (k + limbs - 1) % limbs
		VPADDQ(sums[below], sums[below], term)
		VPADDQ(term, factor, factor)
		out.max[2*k] = boundSum(lows[k], 2*highs[below])
		if k == 0 { // it has wrapped, and so counts 2 + 4 + 32 times
			VPADDQ(term, term, term)
			VPADDQ(term, factor, factor)
			VPSLLQ(U8(3), term, term)
			VPADDQ(term, factor, factor)
			out.max[0] = boundSum(lows[0], 38*highs[below])
		}
		VMOVDQU(factor, out.digit(2*k, nil))
	}

	// What is left is LH' + HL'. Its bound is the difference of the bounds, as all are reached together.
	boths := halfProducts(aSum, bSum)
	for k, r := range sums {
		VPSUBQ(out.digit(2*k+1, nil), r, r)
		VMOVDQU(r, out.digit(2*k+1, nil))
		out.max[2*k+1] = boths[k] - lows[k] - highs[k]
	}
	return out
}
