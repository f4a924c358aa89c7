package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// The formulas are the complete ones of Hisil, Wong, Carter and Dawson for
// extended coordinates on -x² + y² = 1 + dx²y², under their letters A to H.

const (
	pointVectors = 4 * limbs
	pointSize    = 4 * elementSize
	rowSize      = 2 * vectorSize
)

// twiceD is 2d, for the curve's d = -121665/121666.
var twiceD = [limbs]uint64{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff}

// point is eight points, as Y-X, Y+X, Z and T.
type point struct{ minus, plus, z, t element }

func pointAt(m Mem) point {
	return point{at(m), at(m.Offset(elementSize)), at(m.Offset(2 * elementSize)), at(m.Offset(3 * elementSize))}
}

// completed is a point as x = E/G, y = H/F, in scratch memory.
type completed struct{ e, f, g, h element }

func newCompleted(m Mem) completed {
	p := pointAt(m)
	return completed{p.minus, p.plus, p.z, p.t}
}

func pointKernels() {
	kernel("addRows", "(p *[4][5][8]uint64, rows *[16]uint64, picks, next *[8]uint32)", addRows)
	kernel("addPoints", "(out, p, q *[4][5][8]uint64)", addPoints)
	kernel("double", "(p *[4][5][8]uint64, times int)", double)
	kernel("pickPoints", "(out, table *[4][5][8]uint64, picks *[8]uint32)", pickPoints)
	kernel("blendPoint", "(out, a *[4][5][8]uint64, mask uint8)", func() { blend(pointVectors) })
}

// butterfly stores a - b and a + b.
func butterfly(difference, sum, a, b element) {
	store(difference, carry(sub(a, b)))
	store(sum, carry(add(a, b)))
}

// finish stores all of c in out but T, which a doubling does not read.
func finish(out point, c completed) {
	y, x := mul(c.h, c.g), mul(c.e, c.f)
	z := mul(c.f, c.g)
	butterfly(out.minus, out.plus, y, x)
	store(out.z, carry(z))
}

func finishT(out point, c completed) { store(out.t, carry(mul(c.e, c.h))) }

// picked returns the addresses of eight entries of a table.
func picked(table, picks Mem, size int) (entries [8]Mem) {
	for lane := range entries {
		entries[lane] = pickedOne(table, picks, lane, size)
	}
	return entries
}

func pickedOne(table, picks Mem, lane, size int) Mem {
	r := GP64()
	MOVL(picks.Offset(4*lane), r.As32())
	IMUL3Q(U32(size), r, r)
	ADDQ(table.Base, r)
	return Mem{Base: r}
}

// addRows adds an affine point from a table to each lane, in 7 multiplications.
func addRows() {
	p, rows := pointAt(pointer("p")), pointer("rows")
	space := scratch(pointSize + rowSize*8)
	c, q := newCompleted(space), space.Offset(pointSize)

	entries := picked(rows, pointer("picks"), rowSize)
	for half := range 2 {
		for i, v := range transpose(entries) {
			VMOVDQU64(v, q.Offset((8*half+i)*vectorSize))
		}
		for lane := range entries {
			entries[lane] = entries[lane].Offset(vectorSize)
		}
	}
	next := pointer("next")
	for lane := range 8 {
		row := pickedOne(rows, next, lane, rowSize)
		PREFETCHT0(row)
		PREFETCHT0(row.Offset(vectorSize))
	}

	a, b := mul(p.minus, at(q)), mul(p.plus, at(q.Offset(elementSize)))
	cc := mul(p.t, at(q.Offset(2*elementSize)))
	butterfly(c.e, c.h, b, a)
	z := load(p.z)
	butterfly(c.f, c.g, add(z, z), cc)
	finish(p, c)
	finishT(p, c)
}

// addPoints adds two points in 9 multiplications.
func addPoints() {
	p, q := pointAt(pointer("p")), pointAt(pointer("q"))
	c := newCompleted(scratch(pointSize))

	k := element{max: limbMask}
	for i, l := range twiceD {
		k.limb[i] = broadcast(l)
	}
	kt := mul(k, q.t)
	a := mul(p.minus, q.minus)
	store(c.f, carry(kt))
	b := mul(p.plus, q.plus)
	cc := mul(p.t, c.f)
	butterfly(c.e, c.h, b, a)
	zz := mul(p.z, q.z)
	butterfly(c.f, c.g, add(zz, zz), cc)

	out := pointAt(pointer("out"))
	finish(out, c)
	finishT(out, c)
}

// double doubles a point some number of times. With a = (Y-X)² and b = (Y+X)²:
// b-a = 2E, b+a = -2H, 2(Y-X)(Y+X) = 2G and 4Z²-2G = -2F. The factors and signs
// scale all four coordinates alike.
func double() {
	p := pointAt(pointer("p"))
	c := newCompleted(scratch(pointSize))
	repeat("times", func() {
		a, b := square(p.minus), square(p.plus)
		g := mul(p.minus, p.plus)
		butterfly(c.e, c.h, b, a)
		zz := square(p.z)
		g = add(g, g)
		store(c.g, carry(g))
		zz = add(zz, zz)
		store(c.f, carry(sub(add(zz, zz), g)))
		finish(p, c)
	})
	finishT(p, c)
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
