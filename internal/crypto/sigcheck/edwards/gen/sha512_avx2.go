package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// addSigma adds to sum the exclusive or of x rotated by a and by b, and rotated or
// else shifted by c. AVX2 has no rotation, so each is two shifts.
func addSigma(sum, x Register, a, b, c U8, rotateLast bool) {
	rights, lefts, shifted := Y13, Y14, Y15
	VPSRLQ(a, x, rights)
	VPSLLQ(64-a, x, lefts)
	for _, by := range []U8{b, c} {
		VPSRLQ(by, x, shifted)
		VPXOR(shifted, rights, rights)
		if by == b || rotateLast {
			VPSLLQ(64-by, x, shifted)
			VPXOR(shifted, lefts, lefts)
		}
	}
	VPXOR(lefts, rights, rights)
	VPADDQ(rights, sum, sum)
}

// sha512 has too few registers for the schedule, and so writes all of it to the stack first.
func (v *avx2) sha512() {
	table := roundConstants()
	swap := GLOBL("wordSwap", RODATA|NOPTR)
	for i := range 4 {
		DATA(8*i, U64(0x0001020304050607+0x0808080808080808*uint64(i%2)))
	}
	v.kernel("sha512Block", "(state *[8][8]uint64, block *byte)", func() {
		w := scratch(sha512Rounds * halfSize)
		v.loadBlock(w, swap)
		extendSchedule(w)
		state, s := v.vectors("state"), accumulators[:8]
		for i, r := range s {
			VMOVDQU(state.Offset(i*vectorSize), r)
		}
		allRounds(s, w, table)
		for i, r := range s {
			VPADDQ(state.Offset(i*vectorSize), r, r)
			VMOVDQU(r, state.Offset(i*vectorSize))
		}
	})
}

// loadBlock writes the sixteen big-endian words of four lanes' blocks to w.
func (v *avx2) loadBlock(w, swap Mem) {
	block, offset := pointer("block"), GP64()
	IMUL3Q(U32(4*messageStride/halfSize), v.half, offset)
	ADDQ(offset, block.Base)
	var rows [4]Mem
	for lane := range rows {
		rows[lane] = block.Offset(lane * messageStride)
	}
	transposeFour(rows, 16, func(word int) {
		VPSHUFB(swap, term, term)
		VMOVDQU(term, w.Offset(word*halfSize))
	})
}

func extendSchedule(w Mem) {
	oldest, end := Mem{Base: GP64()}, GP64()
	LEAQ(w, oldest.Base)
	LEAQ(w.Offset((sha512Rounds-16)*halfSize), end)
	Label("schedule")
	VMOVDQU(oldest, term)
	VPADDQ(oldest.Offset(9*halfSize), term, term)
	addSigma(term, inRegister(oldest.Offset(halfSize), factor).(Register), 1, 8, 7, false)
	addSigma(term, inRegister(oldest.Offset(14*halfSize), factor).(Register), 19, 61, 6, false)
	VMOVDQU(term, oldest.Offset(16*halfSize))
	ADDQ(U8(halfSize), oldest.Base)
	CMPQ(oldest.Base, end)
	JNE(LabelRef("schedule"))
}

// allRounds takes eight at a time, which leave every variable in the register that it started in.
func allRounds(s []Register, w, table Mem) {
	k, end := Mem{Base: GP64()}, GP64()
	LEAQ(table, k.Base)
	LEAQ(k.Offset(8*sha512Rounds), end)
	ab, bc := Register(Y8), Register(Y9) // one round's a^b is the next one's b^c
	VPXOR(s[1], s[2], bc)
	Label("rounds")
	for i := range 8 {
		v := func(j int) Register { return s[(8+j-i)%8] }
		a, b, d, e, f, g, h := v(0), v(1), v(3), v(4), v(5), v(6), v(7)
		VPBROADCASTQ(k.Offset(8*i), term)
		VPADDQ(w.Offset(i*halfSize), term, term)
		VPADDQ(term, h, h)
		VPXOR(f, g, term) // e chooses between f and g
		VPAND(e, term, term)
		VPXOR(g, term, term)
		VPADDQ(term, h, h)
		addSigma(h, e, 14, 18, 41, true)
		VPADDQ(h, d, d)
		VPXOR(a, b, ab) // the majority is b, unless both the others differ from it
		VPAND(ab, bc, bc)
		VPXOR(b, bc, bc)
		VPADDQ(bc, h, h)
		addSigma(h, a, 28, 34, 39, true)
		ab, bc = bc, ab
	}
	ADDQ(U32(8*halfSize), w.Base)
	ADDQ(U8(8*8), k.Base)
	CMPQ(k.Base, end)
	JNE(LabelRef("rounds"))
}
