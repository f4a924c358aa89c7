package main

import (
	"crypto/elliptic"
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// Points are added by the formula of Renes, Costello and Batina (2016) for
// y² = x³ - 3x + b in projective coordinates. It is complete: it holds for equal
// points, opposite points and the point at infinity, so no lane needs a case of
// its own, and a doubling is an addition.

const projectiveVectors = 3 * limbs

// projective is eight points, with x = X/Z and y = Y/Z.
type projective struct{ x, y, z residue }

func projectiveAt(m Mem) projective {
	return projective{residueAt(m), residueAt(m.Offset(elementSize)), residueAt(m.Offset(2 * elementSize))}
}

func p256PointKernels() {
	kernel("addPoints", "(out, p, q *[3][5][8]uint64)", addProjective)
	kernel("addAffine", "(p *[3][5][8]uint64, q *[3][5]uint64, negate uint8)", addAffine)
	kernel("gather", "(p *[3][5][8]uint64, rows *[8]*[16]uint64)", gather)
	kernel("scatter", "(rows *[8]*[16]uint64, p *[3][5][8]uint64)", scatter)
}

// workspace is stack space for the residues that do not fit in registers.
type workspace struct {
	next Mem
	left int
}

func newWorkspace(residues int) *workspace {
	return &workspace{scratch(residues * elementSize), residues}
}

// keep moves a from registers to the workspace.
func (w *workspace) keep(a residue) residue {
	if w.left == 0 {
		panic("the workspace is full")
	}
	a = a.spill(w.next)
	w.next, w.left = w.next.Offset(elementSize), w.left-1
	return a
}

// curveB returns the curve's b in registers.
func curveB() residue {
	curve := elliptic.P256().Params()
	v := new(big.Int).Lsh(curve.B, limbs*residueBits)
	v.Mod(v, curve.P)
	b := residue{high: 1, size: residueMask, carried: true}
	for i := range limbs {
		b.limb[i] = broadcast(new(big.Int).And(v, big.NewInt(residueMask)).Uint64())
		v.Rsh(v, residueBits)
	}
	return b
}

// pairings is the first half of an addition: xx is X1*X2, xy is X1*Y2 + X2*Y1,
// and so on. The three cross terms are carried.
type pairings struct{ xx, yy, zz, xy, yz, xz residue }

// cross returns a1*b2 + a2*b1 in one multiplication, given a1*a2 and b1*b2.
func (w *workspace) cross(a1, b1, a2, b2, aa, bb residue) residue {
	second := w.keep(a2.plus(b2).carry())
	return w.keep(a1.plus(b1).carry().times(second).minus(aa).minus(bb).reduce())
}

// addProjective adds two points in 14 multiplications.
func addProjective() {
	p, q := projectiveAt(pointer("p")), projectiveAt(pointer("q"))
	w := newWorkspace(16)
	var s pairings
	s.zz = w.keep(p.z.times(q.z).carry())
	s.xx = w.keep(p.x.times(q.x))
	s.yy = w.keep(p.y.times(q.y))
	s.xz = w.cross(p.x, p.z, q.x, q.z, s.xx, s.zz)
	s.yz = w.cross(p.y, p.z, q.y, q.z, s.yy, s.zz)
	s.xy = w.cross(p.x, p.y, q.x, q.y, s.xx, s.yy)
	w.finishAddition(pointer("out"), s)
}

// addAffine adds one point, given as x, y and -y, to every lane in 13
// multiplications. The lanes in the mask get its opposite.
func addAffine() {
	out, q, negate := pointer("p"), pointer("q"), K()
	KMOVB(Load(Param("negate"), GP32()), negate)
	p, w := projectiveAt(out), newWorkspace(15)

	x, y := p.x, p.y // for their bounds
	for i := range limbs {
		x.limb[i], y.limb[i] = ZMM(), ZMM()
		VPBROADCASTQ(q.Offset(8*i), x.limb[i])
		VPBROADCASTQ(q.Offset(8*(limbs+i)), y.limb[i])
		VPBROADCASTQ(q.Offset(8*(2*limbs+i)), negate, y.limb[i])
	}
	x, y = w.keep(x), w.keep(y)

	s := pairings{zz: p.z}
	s.xz = w.keep(x.times(p.z).plus(p.x).carry())
	s.xx = w.keep(x.times(p.x))
	s.yy = w.keep(y.times(p.y))
	s.yz = w.keep(y.times(p.z).plus(p.y).carry())
	s.xy = w.cross(p.x, p.y, x, y, s.xx, s.yy)
	w.finishAddition(out, s)
}

// finishAddition is the second half. With
//
//	u = 3(xz - b*zz)    v = 3(b*xz - 3zz - xx)    t = 3(xx - zz)
//
// the sum is X = (yy+u)xy - v*yz, Y = (yy+u)(yy-u) + t*v, Z = (yy-u)yz + t*xy.
// It has read all of s.zz before it writes to out.
func (w *workspace) finishAddition(out Mem, s pairings) {
	u := s.xz.minus(curveB().times(s.zz)).tripled()
	sum := w.keep(s.yy.plus(u).reduce())
	difference := w.keep(s.yy.minus(u).reduce())
	t := w.keep(s.xx.minus(s.zz).tripled().reduce())

	bxz, rest := curveB().times(s.xz), s.zz.tripled().plus(s.xx)
	v := w.keep(bxz.minus(rest).tripled().reduce())
	minusV := w.keep(rest.minus(bxz).tripled().reduce())

	sumOfProducts(factors{sum, difference}, factors{t, v}).carry().output(out.Offset(elementSize))
	sumOfProducts(factors{difference, s.yz}, factors{t, s.xy}).carry().output(out.Offset(2 * elementSize))
	sumOfProducts(factors{sum, s.xy}, factors{minusV, s.yz}).carry().output(out)
}

// A row is one lane's point on its own: 15 limbs, padded to two vectors.

func rowPointers() (rows [8]Mem) {
	table := pointer("rows")
	for lane := range rows {
		r := GP64()
		MOVQ(table.Offset(8*lane), r)
		rows[lane] = Mem{Base: r}
	}
	return rows
}

// gather reads each lane from its row.
func gather() {
	p, rows := pointer("p"), rowPointers()
	for first := 0; first < projectiveVectors; first += 8 {
		var halves [8]Mem
		for lane := range halves {
			halves[lane] = rows[lane].Offset(8 * first)
		}
		for i, v := range transpose(halves) {
			if first+i < projectiveVectors {
				VMOVDQU64(v, p.Offset((first+i)*vectorSize))
			}
		}
	}
}

// scatter writes each lane to its row. The padding gets a copy of the last limb.
func scatter() {
	p, rows := pointer("p"), rowPointers()
	for first := 0; first < projectiveVectors; first += 8 {
		var vectors [8]Mem
		for i := range vectors {
			vectors[i] = p.Offset(min(first+i, projectiveVectors-1) * vectorSize)
		}
		for lane, v := range transpose(vectors) {
			VMOVDQU64(v, rows[lane].Offset(8*first))
		}
	}
}
