package main

import (
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	sha512Rounds = 80
	// messageStride is the distance between the eight lanes' messages.
	messageStride = 256

	// Truth tables for VPTERNLOGQ.
	xor3     = 0x96
	choose   = 0xca
	majority = 0xe8
)

// roundConstants are the first 64 fractional bits of the cube roots of the
// first 80 primes (FIPS 180-4, 4.2.3).
func roundConstants() Mem {
	table := GLOBL("sha512K", RODATA|NOPTR)
	for i, prime := 0, int64(2); i < sha512Rounds; prime++ {
		if !big.NewInt(prime).ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(big.NewInt(prime), 3*64), new(big.Int)
		for bit := 67; bit >= 0; bit-- {
			root.SetBit(root, bit, 1)
			if new(big.Int).Exp(root, big.NewInt(3), nil).Cmp(scaled) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		DATA(8*i, U64(root.And(root, new(big.Int).SetUint64(1<<64-1)).Uint64()))
		i++
	}
	return table
}

// sigma returns x rotated by a and by b, and moved right by c with last, xored.
func sigma(x VecVirtual, a, b, c U8, last func(...Op)) VecVirtual {
	r := apply(VPRORQ, a, x)
	VPTERNLOGQ(U8(xor3), apply(VPRORQ, b, x), apply(last, c, x), r)
	return r
}

func ternary(table U8, a, b, c VecVirtual) VecVirtual {
	r := ZMM()
	VMOVDQA64(a, r)
	VPTERNLOGQ(table, c, b, r)
	return r
}

// loadBlock returns the sixteen big-endian words of each lane's block.
func loadBlock(block Mem) (w []VecVirtual) {
	swap := apply(VPUNPCKLQDQ, broadcast(0x08090a0b0c0d0e0f), broadcast(0x0001020304050607))
	for half := range 2 {
		var rows [8]Mem
		for lane := range rows {
			rows[lane] = block.Offset(lane*messageStride + half*vectorSize)
		}
		for _, v := range transpose(rows) {
			w = append(w, apply(VPSHUFB, swap, v))
		}
	}
	return w
}

// sixteenRounds leaves every variable in the register that it started in.
func sixteenRounds(s, w []VecVirtual, k Mem, schedule bool) {
	for i := range 16 {
		if schedule {
			VPADDQ(sigma(w[(i+1)%16], 1, 8, 7, VPSRLQ), w[i], w[i])
			VPADDQ(w[(i+9)%16], w[i], w[i])
			VPADDQ(sigma(w[(i+14)%16], 19, 61, 6, VPSRLQ), w[i], w[i])
		}
		v := func(j int) VecVirtual { return s[(16+j-i)%8] }
		a, b, c, d, e, f, g, h := v(0), v(1), v(2), v(3), v(4), v(5), v(6), v(7)
		VPADDQ(apply(VPADDQ_BCST, k.Offset(8*i), w[i]), h, h)
		VPADDQ(ternary(choose, e, f, g), h, h)
		VPADDQ(sigma(e, 14, 18, 41, VPRORQ), h, h)
		VPADDQ(h, d, d)
		VPADDQ(ternary(majority, a, b, c), h, h)
		VPADDQ(sigma(a, 28, 34, 39, VPRORQ), h, h)
	}
}

func sha512Kernel() {
	table := roundConstants()
	kernel("sha512BlockIFMA", "(state *[8][8]uint64, block *byte)", func() {
		w, state := loadBlock(pointer("block")), pointer("state")
		var s []VecVirtual
		for i := range 8 {
			s = append(s, loadVector(state.Offset(i*vectorSize)))
		}
		k, end := GP64(), GP64()
		LEAQ(table, k)
		LEAQ(Mem{Base: k, Disp: 8 * (sha512Rounds - 16)}, end)
		sixteenRounds(s, w, Mem{Base: k}, false)
		Label("loop")
		ADDQ(U32(8*16), k)
		sixteenRounds(s, w, Mem{Base: k}, true)
		CMPQ(k, end)
		JNE(LabelRef("loop"))
		for i, v := range s {
			VMOVDQU64(apply(VPADDQ, state.Offset(i*vectorSize), v), state.Offset(i*vectorSize))
		}
	})
}
