package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// The formulas are the complete ones of Hisil, Wong, Carter and Dawson for
// extended coordinates on -x² + y² = 1 + dx²y², under their letters A to H.

const (
	pointVectors = 4 * limbs
	pointSize    = 4 * elementSize
	rowSize      = 2 * vectorSize

	pairOperation   = "(out, a *[2][5][8]uint64, times int)"
	binaryOperation = "(out, a, b *[5][8]uint64)"
)

// twiceD is 2d, for the curve's d = -121665/121666.
var twiceD = [limbs]uint64{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff}

// arithmetic emits one instruction set's code for numbers mod 2^255-19. E is
// one such number in each lane. Only a carry's result can be stored, at once,
// and only what is stored can be multiplied. A sum may read its terms as late as
// its own use, so they must not be overwritten before.
type arithmetic[E any] interface {
	// kernel emits a function that does body's work in all eight lanes.
	kernel(name, signature string, body func())
	// vectors loads a parameter that points to elements.
	vectors(parameter string) Mem

	elementSize() int
	at(m Mem) E        // the element at m, laid out as Go sees it
	productAt(m Mem) E // the same, for one that only ever holds a product
	spareAt(m Mem) E   // room of the same size, which only this kernel reads
	constant(value [limbs]uint64) E
	store(dst, e E)

	add(a, b E) E
	sub(a, b E) E
	mul(a, b E) E
	square(a E) E
	carry(e E) E
	// mulTwo returns a*b and c*d. One product alone leaves the multiplier idle half the time.
	mulTwo(a, b, c, d E) (ab, cd E)

	// gatherRows writes the words of addRows' picked rows as vectors, and prefetches the next rows.
	gatherRows(out Mem)
}

// curve emits the formulas in some arithmetic.
type curve[E any] struct{ arithmetic[E] }

// point is eight points, as Y-X, Y+X, Z and T.
type point[E any] struct{ minus, plus, z, t E }

// completed is a point as x = E/G, y = H/F, in scratch memory.
type completed[E any] struct{ e, f, g, h E }

func curveKernels[E any](a arithmetic[E]) {
	k := curve[E]{a}
	k.binaryKernel("mul", k.mul)
	k.kernel("addRows", "(p *[4][5][8]uint64, rows *[16]uint64, picks, next *[8]uint32)", k.addRows)
	k.kernel("addPoints", "(out, p, q *[4][5][8]uint64)", k.addPoints)
	k.kernel("double", "(p *[4][5][8]uint64, times int)", k.double)
}

// sumKernels are for the arithmetics in which Go works on single elements.
func sumKernels[E any](a arithmetic[E]) {
	k := curve[E]{a}
	k.binaryKernel("add", k.add)
	k.binaryKernel("sub", k.sub)
}

func (k curve[E]) binaryKernel(name string, operation func(a, b E) E) {
	k.kernel(name, binaryOperation, func() {
		k.store(k.at(k.vectors("out")), k.carry(operation(k.at(k.vectors("a")), k.at(k.vectors("b")))))
	})
}

func (k curve[E]) point(parameter string) point[E] {
	m, size := k.vectors(parameter), k.elementSize()
	return point[E]{k.at(m), k.at(m.Offset(size)), k.productAt(m.Offset(2 * size)), k.productAt(m.Offset(3 * size))}
}

func (k curve[E]) completed(m Mem) completed[E] {
	nth := func(i int) E { return k.spareAt(m.Offset(i * k.elementSize())) }
	return completed[E]{nth(0), nth(1), nth(2), nth(3)}
}

// butterfly stores a - b and a + b.
func (k curve[E]) butterfly(difference, sum, a, b E) {
	k.store(difference, k.carry(k.sub(a, b)))
	k.store(sum, k.carry(k.add(a, b)))
}

// finish stores all of c in out but T, which a doubling does not read.
func (k curve[E]) finish(out point[E], c completed[E]) {
	y, x := k.mul(c.h, c.g), k.mul(c.e, c.f)
	z := k.mul(c.f, c.g)
	k.butterfly(out.minus, out.plus, y, x)
	k.store(out.z, k.carry(z))
}

func (k curve[E]) finishT(out point[E], c completed[E]) { k.store(out.t, k.carry(k.mul(c.e, c.h))) }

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

func prefetchRows(rows, picks Mem, count int) {
	for lane := range count {
		row := pickedOne(rows, picks, lane, rowSize)
		PREFETCHT0(row)
		PREFETCHT0(row.Offset(vectorSize))
	}
}

// addRows adds an affine point from a table to each lane, in 7 multiplications.
func (k curve[E]) addRows() {
	size := k.elementSize()
	p, space := k.point("p"), scratch(7*size+vectorSize) // a row may have a word of padding
	c, q := k.completed(space), space.Offset(4*size)
	k.gatherRows(q)

	a, b := k.mulTwo(p.minus, k.at(q), p.plus, k.at(q.Offset(size)))
	cc := k.mul(p.t, k.at(q.Offset(2*size)))
	k.butterfly(c.e, c.h, b, a)
	k.butterfly(c.f, c.g, k.add(p.z, p.z), cc)
	y, x := k.mulTwo(c.h, c.g, c.e, c.f)
	k.butterfly(p.minus, p.plus, y, x)
	t, z := k.mulTwo(c.e, c.h, c.f, c.g)
	k.store(p.t, k.carry(t))
	k.store(p.z, k.carry(z))
}

// addPoints adds two points in 9 multiplications.
func (k curve[E]) addPoints() {
	p, q := k.point("p"), k.point("q")
	c := k.completed(scratch(4 * k.elementSize()))

	kt := k.mul(k.constant(twiceD), q.t)
	a := k.mul(p.minus, q.minus)
	k.store(c.f, k.carry(kt))
	b := k.mul(p.plus, q.plus)
	cc := k.mul(p.t, c.f)
	k.butterfly(c.e, c.h, b, a)
	zz := k.mul(p.z, q.z)
	k.butterfly(c.f, c.g, k.add(zz, zz), cc)

	out := k.point("out")
	k.finish(out, c)
	k.finishT(out, c)
}

// double doubles a point some number of times. With a = (Y-X)² and b = (Y+X)²:
// b-a = 2E, b+a = -2H, 2(Y-X)(Y+X) = 2G and 4Z²-2G = -2F. The factors and signs
// scale all four coordinates alike.
func (k curve[E]) double() {
	p := k.point("p")
	c := k.completed(scratch(4 * k.elementSize()))
	repeat("times", func() {
		a, b := k.square(p.minus), k.square(p.plus)
		g := k.mul(p.minus, p.plus)
		k.butterfly(c.e, c.h, b, a)
		zz := k.square(p.z)
		g = k.add(g, g)
		k.store(c.g, k.carry(g))
		zz = k.add(zz, zz)
		k.store(c.f, k.carry(k.sub(k.add(zz, zz), g)))
		k.finish(p, c)
	})
	k.finishT(p, c)
}
