package main

import (
	"fmt"
	"math/bits"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// AVX2 multiplies 32 bits by 32 in four lanes. So a kernel runs twice, once for
// each half of the lanes, and cuts each of the five limbs into two digits: its
// low 26 bits, and the rest. Digits are thus 26 and 25 bits apart by turns.
//
// One number fills ten of the sixteen registers. So products go to the stack, and
// a sum is only worked out when a carry or a product reads its digits.

const (
	digits       = 2 * limbs
	lowDigitBits = 26
	halfSize     = vectorSize / 2

	// maxDigit bounds a digit in memory, since a limb has at most 52 bits.
	maxDigit = 1<<lowDigitBits - 1
)

// The registers are named here, since avo would also hand out those of AVX-512.
var (
	accumulators = [digits]Register{Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9}
	factor, term = Y10, Y11
	temporaries  = []Register{Y12, Y13, Y14, Y15} // for working out a digit of a sum
)

func digitBits(i int) int { return lowDigitBits - i%2 }

// number is four numbers mod 2^255-19.
type number struct {
	// digit returns a register or memory that holds digit i. It may use the free registers.
	digit func(i int, free []Register) Op
	max   [digits]uint64

	home   Mem  // where it is stored, if anywhere
	packed bool // whether it is stored as limbs, not as digits
}

// halved emits kernels that run twice, for four lanes at a time.
type halved struct {
	half Register // the offset of the lanes that are being worked on: 0 or halfSize
}

// avx2 is the arithmetic of AVX2.
type avx2 struct{ halved }

var vectorConstants = map[uint64]Mem{}

// vectorConstant returns the address of a read-only word in four lanes.
func vectorConstant(v uint64) Mem {
	if _, ok := vectorConstants[v]; !ok {
		vectorConstants[v] = GLOBL(fmt.Sprintf("four%x", v), RODATA|NOPTR)
		for lane := range 4 {
			DATA(8*lane, U64(v))
		}
	}
	return vectorConstants[v]
}

// inRegister returns the register that holds value, loading it into r if need be.
func inRegister(value Op, r Register) Op {
	if !IsMem(value) {
		return value
	}
	VMOVDQU(value, r)
	return r
}

// moveTo copies value to r, unless it is there.
func moveTo(r Register, value Op) {
	if value != Op(r) {
		VMOVDQU(value, r)
	}
}

func (v *avx2) kernel(name, signature string, body func()) { v.eachHalf(name+"AVX2", signature, body) }
func (*avx2) elementSize() int                             { return elementSize }
func (v *avx2) productAt(m Mem) number                     { return v.at(m) }

func (v *halved) eachHalf(name, signature string, body func()) {
	kernel(name, signature, func() {
		v.half = GP64()
		MOVQ(U32(0), v.half)
		Label("half")
		body()
		XORQ(U8(halfSize), v.half)
		JNZ(LabelRef("half"))
	})
}

func (v *halved) vectors(parameter string) Mem {
	m := pointer(parameter)
	ADDQ(v.half, m.Base)
	return m
}

func storedBounds() (bounds [digits]uint64) {
	for i := range bounds {
		bounds[i] = maxDigit
	}
	return bounds
}

func (*avx2) at(m Mem) number {
	return number{max: storedBounds(), home: m, packed: true, digit: func(i int, free []Register) Op {
		VMOVDQU(m.Offset(i/2*vectorSize), free[0])
		if i%2 == 0 {
			VPAND(vectorConstant(maxDigit), free[0], free[0])
		} else {
			VPSRLQ(U8(lowDigitBits), free[0], free[0])
		}
		return free[0]
	}}
}

func (*avx2) spareAt(m Mem) number {
	return number{max: storedBounds(), home: m, digit: func(i int, _ []Register) Op { return m.Offset(i * halfSize) }}
}

func (*avx2) constant(value [limbs]uint64) number {
	return number{max: storedBounds(), digit: func(i int, _ []Register) Op {
		return vectorConstant(value[i/2] >> (i % 2 * lowDigitBits) & maxDigit)
	}}
}

// store takes what carry has just left in the accumulators.
func (*avx2) store(dst, e number) {
	for i := 0; i < digits; i += 2 {
		low, high := e.digit(i, nil), e.digit(i+1, nil)
		require(e.max[i] <= maxDigit && e.max[i+1] <= maxDigit, "a stored digit may pass 26 bits; carry first")
		if dst.packed {
			VPSLLQ(U8(lowDigitBits), high, term)
			VPOR(low, term, term)
			VMOVDQU(term, dst.home.Offset(i/2*vectorSize))
		} else {
			VMOVDQU(low, dst.home.Offset(i*halfSize))
			VMOVDQU(high, dst.home.Offset((i+1)*halfSize))
		}
	}
}

func (*avx2) add(a, b number) (sum number) {
	for i := range digits {
		sum.max[i] = boundSum(a.max[i], b.max[i])
	}
	sum.digit = func(i int, free []Register) Op {
		x := inRegister(a.digit(i, free), free[0])
		VPADDQ(b.digit(i, free[1:]), x, free[0])
		return free[0]
	}
	return sum
}

// sub returns a - b plus a multiple of the prime whose digits all exceed b's.
func (*avx2) sub(a, b number) (difference number) {
	scale := 0
	for i := range digits {
		scale = max(scale, bits.Len64(b.max[i]+b.max[i]>>8)-digitBits(i))
	}
	var bias [digits]uint64
	for i := range digits {
		bias[i] = 1<<digitBits(i) - 1
		if i == 0 {
			bias[i] -= 18
		}
		require(bits.Len64(bias[i])+scale <= 64, "a difference may overflow; carry first")
		bias[i] <<= scale
		require(bias[i] >= b.max[i], "a difference may go negative; carry first")
		difference.max[i] = boundSum(a.max[i], bias[i])
	}
	difference.digit = func(i int, free []Register) Op {
		VPADDQ(vectorConstant(bias[i]), inRegister(a.digit(i, free), free[0]), free[0])
		VPSUBQ(b.digit(i, free[1:]), free[0], free[0])
		return free[0]
	}
	return difference
}

func (*avx2) times(a number, small uint64) (product number) {
	for i := range digits {
		require(a.max[i] <= maxDigit && small <= maxDigit, "a factor may pass 26 bits; carry first")
		product.max[i] = a.max[i] * small
	}
	product.digit = func(i int, free []Register) Op {
		VPMULUDQ(vectorConstant(small), inRegister(a.digit(i, free), free[0]), free[0])
		return free[0]
	}
	return product
}

// carry leaves e in the accumulators, with every digit of 26 bits or fewer. Two
// chains run side by side, and each ends on an odd digit, which has a bit to spare.
func (*avx2) carry(e number) number {
	for i, r := range accumulators {
		moveTo(r, e.digit(i, append([]Register{r}, temporaries...)))
	}
	bound := e.max
	for _, i := range []int{0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0, 6} {
		next, over := (i+1)%digits, bound[i]>>digitBits(i)
		bound[i] = 1<<digitBits(i) - 1
		VPSRLQ(U8(digitBits(i)), accumulators[i], term)
		VPAND(vectorConstant(bound[i]), accumulators[i], accumulators[i])
		VPADDQ(term, accumulators[next], accumulators[next])
		if next == 0 { // 2^255 is 19, or 1 + 2 + 16. This carry is too wide to multiply.
			over *= 19
			VPADDQ(term, term, factor)
			VPSLLQ(U8(4), term, term)
			VPADDQ(factor, accumulators[0], accumulators[0])
			VPADDQ(term, accumulators[0], accumulators[0])
		}
		bound[next] = boundSum(bound[next], over)
	}
	return number{max: bound, digit: func(i int, _ []Register) Op { return accumulators[i] }}
}

func (v *avx2) square(a number) number { return v.spill(v.squared(a)) }

// There are registers for only one product at a time.
func (v *avx2) mulTwo(a, b, c, d number) (ab, cd number) { return v.mul(a, b), v.mul(c, d) }
func (v *avx2) squareTwo(a, b number) (aa, bb number)    { return v.square(a), v.square(b) }

// spill moves a number from the accumulators to the stack.
func (v *avx2) spill(e number) number {
	kept := v.spareAt(scratch(elementSize))
	kept.max = e.max
	for i, r := range accumulators {
		VMOVDQU(r, kept.digit(i, nil))
	}
	return kept
}

// multiples returns b's digits in memory, and from the given digit up, 19 times each.
func multiples(b number, from int) (plain, wrapped [digits]Op) {
	space := scratch(2 * elementSize)
	for j := range digits {
		require(b.max[j] <= maxDigit, "a factor may pass 26 bits; carry first")
		value := b.digit(j, temporaries)
		plain[j] = value
		if !IsMem(value) {
			plain[j] = space.Offset(j * halfSize)
			VMOVDQU(value, plain[j])
		}
		if j >= from {
			wrapped[j] = space.Offset(elementSize + j*halfSize)
			VPMULUDQ(vectorConstant(19), inRegister(value, term), term)
			VMOVDQU(term, wrapped[j])
		}
	}
	return plain, wrapped
}

// squared leaves a*a in the accumulators. The product of digits i and j belongs to
// digit i+j, or 19 times over to digit i+j-10. It counts twice if both are odd, and
// twice again if it stands for both (i, j) and (j, i).
func (*avx2) squared(a number) number {
	plain, wrapped := multiples(a, digits/2)
	out := number{digit: func(i int, _ []Register) Op { return accumulators[i] }}
	for i := range digits {
		moveTo(factor, plain[i])
		for doublings, partners := range partnersOf(i) {
			if doublings > 0 {
				VPADDQ(factor, factor, factor)
			}
			for _, j := range partners {
				k, other, bound := (i+j)%digits, plain[j], a.max[i]<<doublings*a.max[j]
				if i+j >= digits {
					other, bound = wrapped[j], 19*bound
				}
				if i == 0 {
					VPMULUDQ(other, factor, accumulators[k])
				} else {
					VPMULUDQ(other, factor, term)
					VPADDQ(term, accumulators[k], accumulators[k])
				}
				out.max[k] = boundSum(out.max[k], bound)
			}
		}
	}
	return out
}

// partnersOf lists the digits that digit i is multiplied by, by how often their product is doubled.
func partnersOf(i int) (partners [][]int) {
	for j := range digits {
		doublings := i & j & 1
		if j < i {
			continue
		} else if j > i {
			doublings++
		}
		for len(partners) <= doublings {
			partners = append(partners, nil)
		}
		partners[doublings] = append(partners[doublings], j)
	}
	return partners
}

// halfOfPicks loads a parameter that points to a 32-bit index for each lane.
func (v *halved) halfOfPicks(parameter string) Mem {
	m, offset := pointer(parameter), GP64()
	MOVQ(v.half, offset)
	SHRQ(U8(1), offset)
	ADDQ(offset, m.Base)
	return m
}

func (v *avx2) gatherRows(out Mem) {
	rows, picks := pointer("rows"), v.halfOfPicks("picks")
	var entries [4]Mem
	for lane := range entries {
		entries[lane] = pickedOne(rows, picks, lane, rowSize)
	}
	transposeFour(entries, 16, func(word int) { VMOVDQU(term, out.Offset(word*vectorSize)) })
	prefetchRows(rows, v.halfOfPicks("next"), len(entries))
}

// transposeFour calls use for each of the entries' first words, an even number, with all four's in term.
func transposeFour(entries [4]Mem, words int, use func(word int)) {
	for word := 0; word < words; word += 2 {
		for lane, r := range []VecPhysical{Y0, Y1} { // two words of this lane, and of the next but one
			VMOVDQU(entries[lane].Offset(8*word), r.AsX())
			VINSERTI128(U8(1), entries[lane+2].Offset(8*word), r, r)
		}
		for i, unpack := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
			unpack(Y1, Y0, term)
			use(word + i)
		}
	}
}

func (*avx2) exchange(a, b Mem, vectors int) {
	x, y, mask := Y0, Y1, Y2
	VMOVQ(Load(Param("swap"), GP64()), mask.AsX())
	VPBROADCASTQ(mask.AsX(), mask)
	for offset := 0; offset < vectors*vectorSize; offset += vectorSize {
		VMOVDQU(a.Offset(offset), x)
		VMOVDQU(b.Offset(offset), y)
		VPXOR(x, y, term)
		VPAND(mask, term, term)
		VPXOR(term, x, x)
		VPXOR(term, y, y)
		VMOVDQU(x, a.Offset(offset))
		VMOVDQU(y, b.Offset(offset))
	}
}
