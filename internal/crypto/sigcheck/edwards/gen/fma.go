package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// A fused multiply-add gives the exact product of two wide numbers in four instructions. So a product
// mod 2^255-19 takes about 180, carries included, against 270 with AVX2's integers of 32 bits.
//
// A number is the sum of six floats. Float i is a multiple of 2^floatOffset(i), and of either sign.
// The products that belong to float k, its column, are added to a large constant, shifter(k). That rounds
// the column's sum to a multiple of the next float's unit, and so makes it the carry. What each addition
// rounded off is then found exactly, by multiplying again, and is summed apart.
//
// Nothing else is ever rounded: the bounds that each number carries through the generator show that.

const (
	floatLimbs = 6
	floatsSize = floatLimbs * vectorSize
	// floatRowSize is one point as y-x, y+x and 2dxy.
	floatRowSize = 3 * floatLimbs * 8

	// wrap turns a multiple of 2^255 into a number that is equal to it mod 2^255-19.
	wrap = 19 * 0x1p-255
	// slack covers the rounding of the bounds themselves.
	slack = 1 + 0x1p-30
)

// floatOffset is 42.5 i, rounded up.
func floatOffset(i int) int { return (85*i + 1) / 2 }

func unit(i int) float64 { return math.Ldexp(1, floatOffset(i)) }

// shifter lies in the middle of the floats that are unit(k+1) apart. It stays among them if less than reach(k) is added.
func shifter(k int) float64 { return 3 * reach(k) }
func reach(k int) float64   { return 0x1p51 * unit(k+1) }

// requireExact checks that every multiple of unit(k) up to the bound is a float.
func requireExact(k int, bound float64) {
	require(bound*slack < 0x1p53*unit(k), "a float may be rounded")
}

type floatBounds [floatLimbs]float64

// halfUnits returns bounds of so many halves of the next float's unit. A product has one, and a hair more.
func halfUnits(halves ...float64) (bounds floatBounds) {
	for i := range bounds {
		bounds[i] = halves[min(i, len(halves)-1)] * unit(i+1) / 2 * (1 + 0x1p-7)
	}
	return bounds
}

// These are the bounds on what Go hands to the kernels, and gets back.
var (
	productBounds = halfUnits(1)
	// A sum of two products fits, and so does an element of five limbs under 2^52.
	elementBounds = halfUnits(2, 2, 2, 2, 2, 4)
)

// floats is four numbers mod 2^255-19.
type floats struct {
	// limb returns a register or memory that holds float i. It may use the free registers.
	limb func(i int, free []Register) Op
	max  *floatBounds

	home  Mem  // where it is stored, if anywhere
	spare bool // its bounds are those of whatever was stored last
}

// fma is the arithmetic of FMA, with AVX2's registers and halves.
type fma struct{ halved }

var freeFloats = []Register{Y0, Y1, Y2, Y3}

func floatConstant(v float64) Mem { return vectorConstant(math.Float64bits(v)) }

func (v *fma) kernel(name, signature string, body func()) { v.eachHalf(name+"FMA", signature, body) }
func (*fma) elementSize() int                             { return floatsSize }

func storedFloats(m Mem, bounds floatBounds) floats {
	return floats{max: &bounds, home: m, limb: func(i int, _ []Register) Op { return m.Offset(i * vectorSize) }}
}

func (*fma) at(m Mem) floats        { return storedFloats(m, elementBounds) }
func (*fma) productAt(m Mem) floats { return storedFloats(m, productBounds) }

func (*fma) spareAt(m Mem) floats {
	return floats{max: new(floatBounds), home: m, spare: true, limb: func(i int, _ []Register) Op { return m.Offset(i * halfSize) }}
}

func (*fma) constant(value [limbs]uint64) floats {
	var parts floatBounds
	for bit := range 255 {
		parts[min(2*bit/85, floatLimbs-1)] += math.Ldexp(float64(value[bit/51]>>(bit%51)&1), bit)
	}
	return floats{max: &parts, limb: func(i int, _ []Register) Op { return floatConstant(parts[i]) }}
}

func (*fma) store(dst, e floats) {
	for i := range floatLimbs {
		require(dst.spare || e.max[i] <= dst.max[i], "a stored float may pass its bound")
		VMOVDQU(inRegister(e.limb(i, freeFloats), freeFloats[0]), dst.limb(i, nil))
	}
	if dst.spare {
		*dst.max = *e.max
	}
}

func (*fma) add(a, b floats) floats { return combineFloats(VADDPD, a, b) }
func (*fma) sub(a, b floats) floats { return combineFloats(VSUBPD, a, b) }

func combineFloats(instruction func(...Op), a, b floats) floats {
	var bounds floatBounds
	for i := range bounds {
		bounds[i] = a.max[i] + b.max[i]
		requireExact(i, bounds[i])
	}
	return floats{max: &bounds, limb: func(i int, free []Register) Op {
		x := inRegister(a.limb(i, free), free[0])
		instruction(b.limb(i, free[1:]), x, free[0])
		return free[0]
	}}
}

// carry does nothing: products come carried, and a sum of a few can be multiplied as it is.
func (*fma) carry(e floats) floats { return e }

func (v *fma) mulTwo(a, b, c, d floats) (ab, cd floats) { return v.mul(a, b), v.mul(c, d) }

func (v *fma) mul(a, b floats) floats {
	c, wrapped := newFloatColumns(), v.wrapped(b, 1)
	for i := range floatLimbs {
		moveTo(floatFactor, a.limb(i, nil))
		for j := range floatLimbs {
			c.addProduct(i, j, a.max[i], b, wrapped)
		}
	}
	return c.finish(v.spareAt(scratch(floatsSize / 2)))
}

func (v *fma) square(a floats) floats { return v.squareInto(v.spareAt(scratch(floatsSize/2)), a) }

func (v *fma) squareInto(out, a floats) floats {
	c, wrapped := newFloatColumns(), v.wrapped(a, floatLimbs/2)
	for i := range floatLimbs {
		moveTo(floatFactor, a.limb(i, nil))
		c.addProduct(i, i, a.max[i], a, wrapped)
		if i+1 < floatLimbs {
			VADDPD(floatFactor, floatFactor, floatFactor)
		}
		for j := i + 1; j < floatLimbs; j++ {
			c.addProduct(i, j, 2*a.max[i], a, wrapped)
		}
	}
	return c.finish(out)
}

// wrapped returns b's floats from the given one up, each times wrap.
func (v *fma) wrapped(b floats, from int) floats {
	out := v.spareAt(scratch(floatsSize / 2))
	VMOVDQU(floatConstant(wrap), floatFactor)
	for j := from; j < floatLimbs; j++ {
		requireExact(j, 19*b.max[j])
		out.max[j] = wrap * b.max[j]
		VMULPD(b.limb(j, nil), floatFactor, Y0)
		VMOVDQU(Y0, out.limb(j, nil))
	}
	return out
}

var floatFactor = Y15

// floatColumns is a product that is being summed. Column k is high[k] - shifter(k) + low[k].
type floatColumns struct {
	high, low       [floatLimbs]Register
	highMax, lowMax floatBounds // the first is without the shifter
	free            Register
}

func newFloatColumns() *floatColumns {
	return &floatColumns{high: [...]Register{Y0, Y1, Y2, Y3, Y4, Y5}, low: [...]Register{Y6, Y7, Y8, Y9, Y10, Y11}, free: Y12}
}

// addProduct adds floatFactor, which is a multiple of unit(i), times float j of b.
func (c *floatColumns) addProduct(i, j int, factorMax float64, b, wrapped floats) {
	k := (i + j) % floatLimbs
	if i+j >= floatLimbs {
		b = wrapped
	}
	other := b.limb(j, nil)
	if c.lowMax[k] == 0 {
		VMOVDQU(other, c.high[k])
		VFMADD213PD(floatConstant(shifter(k)), floatFactor, c.high[k])
		VSUBPD(floatConstant(shifter(k)), c.high[k], c.low[k])
		VFMSUB231PD(other, floatFactor, c.low[k])
	} else {
		before, after := c.high[k], c.free
		VMOVDQU(other, after)
		VFMADD213PD(before, floatFactor, after)
		VSUBPD(before, after, before)
		VFMSUB231PD(other, floatFactor, before)
		VADDPD(before, c.low[k], c.low[k])
		c.high[k], c.free = after, before
	}
	c.highMax[k] += factorMax*b.max[j] + unit(k+1)/2
	c.lowMax[k] += unit(k+1) / 2
	require(c.highMax[k]*slack < reach(k), "a column may leave its shifter's range")
}

// finish carries the columns, and stores them in out.
func (c *floatColumns) finish(out floats) floats {
	for k, high := range c.high {
		VSUBPD(floatConstant(shifter(k)), high, high)
	}
	c.passCarries()
	for k, low := range c.low {
		require(c.lowMax[k]*slack < reach(k), "a carry may leave its shifter's range")
		VADDPD(floatConstant(shifter(k)), low, c.high[k])
		VSUBPD(floatConstant(shifter(k)), c.high[k], c.high[k])
		VSUBPD(c.high[k], low, low)
		c.highMax[k], c.lowMax[k] = c.lowMax[k]+unit(k+1)/2, unit(k+1)/2
	}
	c.passCarries()
	for k, low := range c.low {
		require(c.lowMax[k] <= productBounds[k], "a product may pass its bound")
		VMOVDQU(low, out.limb(k, nil))
	}
	*out.max = c.lowMax
	return out
}

// passCarries adds each high to the next low. It multiplies even by one, as the adders have more work than the multipliers.
func (c *floatColumns) passCarries() {
	for k, high := range c.high {
		next, times := (k+1)%floatLimbs, 1.0
		if next == 0 {
			times = wrap
		}
		VFMADD231PD(floatConstant(times), high, c.low[next])
		c.lowMax[next] += times * c.highMax[k]
		requireExact(next, c.lowMax[next])
	}
}

// squarePair takes the two numbers by turns, so that one's products overlap the other's carry.
func (v *fma) squarePair() {
	var pair [2]floats
	for i := range pair {
		pair[i] = v.spareAt(scratch(floatsSize / 2))
		v.store(pair[i], v.at(v.vectors("a").Offset(i*floatsSize)))
	}
	repeat("times", func() { // the first squares have the widest factors
		for _, x := range pair {
			v.squareInto(x, x)
		}
	})
	for i, x := range pair {
		v.store(v.at(v.vectors("out").Offset(i*floatsSize)), x)
	}
}

// gatherRows takes pick 2i for row i, and 2i+1 for its negative: y-x and y+x change places, and 2dxy its sign.
func (v *fma) gatherRows(out Mem) {
	const third = floatRowSize / 3
	rows, picks := pointer("rows"), v.halfOfPicks("picks")
	signs := Y3
	VPMOVZXDQ(picks, signs)
	VPSLLQ(U8(63), signs, signs)
	for part := range 3 {
		var entries [4]Mem
		for lane := range entries {
			// A row is two picks long, so a pick that is odd points to the row's middle.
			entries[lane] = pickedOne(rows, picks, lane, floatRowSize/2)
			odd := GP64()
			MOVL(picks.Offset(4*lane), odd.As32())
			ANDL(U8(1), odd.As32())
			IMUL3Q(I32([]int{third, -third, 0}[part]-floatRowSize/2), odd, odd)
			ADDQ(odd, entries[lane].Base)
			entries[lane] = entries[lane].Offset(part * third)
		}
		transposeFour(entries, floatLimbs, func(word int) {
			if part == 2 {
				VPXOR(signs, term, term)
			}
			VMOVDQU(term, out.Offset(part*floatsSize+word*vectorSize))
		})
	}
	next := v.halfOfPicks("next")
	for lane := range 4 {
		row := GP64()
		MOVL(next.Offset(4*lane), row.As32())
		SHRL(U8(1), row.As32())
		IMUL3Q(U32(floatRowSize), row, row)
		for line := 0; line < floatRowSize; line += vectorSize {
			PREFETCHT0(rows.Idx(row, 1).Offset(line))
		}
	}
}
