// Command gen writes hashbatch's kernels for SHA-256 (FIPS 180-4). Those for AVX-512
// take sixteen messages at once, with one message in each 32-bit lane.
package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/attr"
	b "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	lanes     = 16
	pairBytes = 12 // out, left, right

	// Truth tables for VPTERNLOGD, whose destination is the first input.
	xor3     = operand.U8(0x96)
	choose   = operand.U8(0xca)
	majority = operand.U8(0xe8)
)

type (
	vector = reg.VecVirtual
	state  [8]vector
	block  [16]vector
)

var initial, roundConstants, byteSwap operand.Mem

func main() {
	b.ConstraintExpr("!purego")
	initial = rootsOfPrimes("initial", 8, 2)
	roundConstants = rootsOfPrimes("roundConstants", 64, 3)
	byteSwap = b.GLOBL("byteSwap", attr.RODATA|attr.NOPTR)
	for i := range lanes {
		b.DATA(4*i, operand.U32(0x00010203+0x04040404*(i%4)))
	}
	pairs16()
	messages16()
	messages2()
	pairs2()
	lastBlockSchedule()
	hasSHA()
	b.Generate()
}

// rootsOfPrimes declares the first 32 bits of the fractions of the first primes' roots.
func rootsOfPrimes(name string, count int, degree int64) operand.Mem {
	table := b.GLOBL(name, attr.RODATA|attr.NOPTR)
	for i, p := 0, int64(2); i < count; p++ {
		if !big.NewInt(p).ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(big.NewInt(p), uint(32*degree)), int64(0)
		for bit := int64(1) << 40; bit > 0; bit >>= 1 {
			if new(big.Int).Exp(big.NewInt(root|bit), big.NewInt(degree), nil).Cmp(scaled) <= 0 {
				root |= bit
			}
		}
		b.DATA(4*i, operand.U32(uint32(root)))
		i++
	}
	return table
}

// pairs16 hashes sixteen messages of a tag byte and two hashes from the table.
func pairs16() {
	b.TEXT("pairs16", 0, "func(hashes *byte, jobs *uint32, tag uint32)")
	hashes, jobs := pointer("hashes"), pointer("jobs")
	var rows block
	for i := range rows {
		rows[i] = b.ZMM()
		b.VMOVDQU32(entry(hashes, jobs.Offset(i*pairBytes+4)), rows[i].AsY())
		b.VINSERTI64X4(operand.U8(1), entry(hashes, jobs.Offset(i*pairBytes+8)), rows[i], rows[i])
	}
	w := toWords(rows)

	b.Comment("Move every byte along by one, to make room for the tag.")
	carry := b.ZMM()
	b.VPBROADCASTD(b.Load(b.Param("tag"), b.GP32()), carry)
	b.VPSLLD(operand.U8(24), carry, carry)
	for i := range w {
		next := b.ZMM()
		b.VPSLLD(operand.U8(24), w[i], next)
		b.VPSRLD(operand.U8(8), w[i], w[i])
		b.VPORD(carry, w[i], w[i])
		carry = next
	}
	lastByte := b.AllocLocal(64)
	b.VMOVDQU32(carry, lastByte)

	s, left := start(), b.GP64()
	b.MOVQ(operand.U32(2), left)
	b.Label("block")
	compress(s, w)
	b.DECQ(left)
	b.JZ(operand.LabelRef("done"))

	b.Comment("The second block is the last byte and the padding.")
	broadcast(0x80<<16, w[0])
	b.VPORD(lastByte, w[0], w[0])
	for _, word := range w[1:15] {
		b.VPXORD(word, word, word)
	}
	broadcast(65*8, w[15])
	b.JMP(operand.LabelRef("block"))

	b.Label("done")
	finish(s, hashes, jobs, pairBytes)
}

// messages16 hashes sixteen padded messages that lie end to end.
func messages16() {
	b.TEXT("messages16", 0, "func(hashes *byte, outs *uint32, padded *byte, blocks uint64)")
	padded, left, stride := pointer("padded"), b.Load(b.Param("blocks"), b.GP64()), b.GP64()
	b.MOVQ(left, stride)
	b.SHLQ(operand.U8(6), stride)
	s := start()

	b.Label("block")
	var rows block
	row := b.GP64()
	b.MOVQ(padded.Base, row)
	for i := range rows {
		rows[i] = b.ZMM()
		b.VMOVDQU32(operand.Mem{Base: row}, rows[i])
		b.ADDQ(stride, row)
	}
	compress(s, toWords(rows))
	b.ADDQ(operand.U8(64), padded.Base)
	b.DECQ(left)
	b.JNZ(operand.LabelRef("block"))
	finish(s, pointer("hashes"), pointer("outs"), 4)
}

func pointer(param string) operand.Mem { return operand.Mem{Base: b.Load(b.Param(param), b.GP64())} }

// entry addresses the hash whose number is stored at index.
func entry(hashes, index operand.Mem) operand.Mem {
	offset := b.GP64()
	b.MOVL(index, offset.As32())
	b.SHLQ(operand.U8(5), offset)
	return hashes.Idx(offset, 1)
}

func broadcast(value uint32, to vector) {
	r := b.GP32()
	b.MOVL(operand.U32(value), r)
	b.VPBROADCASTD(r, to)
}

func start() (s state) {
	for i := range s {
		s[i] = b.ZMM()
		b.VPBROADCASTD(initial.Offset(4*i), s[i])
	}
	return s
}

// finish stores each lane's digest in the table, and returns.
func finish(s state, hashes, outs operand.Mem, stride int) {
	for _, word := range s {
		b.VPSHUFB(byteSwap, word, word)
	}
	low, high := transposeWords(s[:4]), transposeWords(s[4:])
	for lane := range lanes {
		to, quarter := entry(hashes, outs.Offset(lane*stride)), operand.U8(lane/4)
		b.VEXTRACTI32X4(quarter, low[lane%4], to)
		b.VEXTRACTI32X4(quarter, high[lane%4], to.Offset(16))
	}
	b.VZEROUPPER()
	b.RET()
}

// toWords turns one block a vector into one big-endian word of each block a vector.
func toWords(rows block) (w block) {
	var groups [4][4]vector
	for g := range groups {
		groups[g] = transposeWords(rows[4*g : 4*g+4])
	}
	for j := range 4 {
		for q, word := range transposeQuarters(groups[0][j], groups[1][j], groups[2][j], groups[3][j]) {
			b.VPSHUFB(byteSwap, word, word)
			w[4*q+j] = word
		}
	}
	return w
}

// transposeWords transposes the 4x4 words in each 128-bit quarter of four vectors.
func transposeWords(v []vector) [4]vector {
	apply := func(instruction func(...operand.Op), x, y vector) vector {
		out := b.ZMM()
		instruction(y, x, out)
		return out
	}
	low01, high01 := apply(b.VPUNPCKLDQ, v[0], v[1]), apply(b.VPUNPCKHDQ, v[0], v[1])
	low23, high23 := apply(b.VPUNPCKLDQ, v[2], v[3]), apply(b.VPUNPCKHDQ, v[2], v[3])
	return [4]vector{
		apply(b.VPUNPCKLQDQ, low01, low23), apply(b.VPUNPCKHQDQ, low01, low23),
		apply(b.VPUNPCKLQDQ, high01, high23), apply(b.VPUNPCKHQDQ, high01, high23),
	}
}

// transposeQuarters transposes the 4x4 quarters of four vectors.
func transposeQuarters(v0, v1, v2, v3 vector) [4]vector {
	const lower, upper, even, odd = 0x44, 0xee, 0x88, 0xdd
	pick := func(quarters operand.U8, x, y vector) vector {
		out := b.ZMM()
		b.VSHUFI32X4(quarters, y, x, out)
		return out
	}
	low01, high01 := pick(lower, v0, v1), pick(upper, v0, v1)
	low23, high23 := pick(lower, v2, v3), pick(upper, v2, v3)
	return [4]vector{pick(even, low01, low23), pick(odd, low01, low23), pick(even, high01, high23), pick(odd, high01, high23)}
}

// compress folds a block into the state, and overwrites the block.
func compress(s state, w block) {
	saved := b.AllocLocal(len(s) * 64)
	for i, word := range s {
		b.VMOVDQU32(word, saved.Offset(64*i))
	}
	for t := range 64 {
		if t >= 16 {
			next := w[t%16]
			b.VPADDD(sigma(w[(t+1)%16], 7, 18, 3, b.VPSRLD), next, next)
			b.VPADDD(w[(t+9)%16], next, next)
			b.VPADDD(sigma(w[(t+14)%16], 17, 19, 10, b.VPSRLD), next, next)
		}
		s = round(s, w[t%16], roundConstants.Offset(4*t))
	}
	for i, word := range s { // 64 rounds bring the registers back to their places
		b.VPADDD(saved.Offset(64*i), word, word)
	}
}

func round(s state, word vector, constant operand.Mem) state {
	a, d, e, h := s[0], s[3], s[4], s[7]
	b.VPADDD_BCST(constant, h, h)
	b.VPADDD(word, h, h)
	b.VPADDD(logic(choose, e, s[5], s[6]), h, h)
	b.VPADDD(sigma(e, 6, 11, 25, b.VPRORD), h, h)
	b.VPADDD(h, d, d)
	b.VPADDD(logic(majority, a, s[1], s[2]), h, h)
	b.VPADDD(sigma(a, 2, 13, 22, b.VPRORD), h, h)
	return state{h, a, s[1], s[2], d, e, s[5], s[6]}
}

// sigma is the exclusive or of two rotations and a third rotation or shift.
func sigma(x vector, first, second, third operand.U8, last func(...operand.Op)) vector {
	p, q, r := b.ZMM(), b.ZMM(), b.ZMM()
	b.VPRORD(first, x, p)
	b.VPRORD(second, x, q)
	last(third, x, r)
	b.VPTERNLOGD(xor3, r, q, p)
	return p
}

func logic(table operand.U8, x, y, z vector) vector {
	out := b.ZMM()
	b.VMOVDQA32(x, out)
	b.VPTERNLOGD(table, z, y, out)
	return out
}
