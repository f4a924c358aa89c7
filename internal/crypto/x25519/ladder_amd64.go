//go:build !purego

package x25519

import (
	"crypto/ecdh"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"keelstone.example/keelstone/internal/crypto/sigcheck/edwards"
)

func init() {
	if edwards.Supported {
		exchange = exchangeInLanes
	}
}

const (
	lanes    = Lanes
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// element is one number mod 2^255-19 in each lane, indexed by limb, then lane.
// Limbs are 51 bits apart, and under 2^52.
type element [5][lanes]uint64

// ladder has the variables of RFC 7748, section 5, in the order that ladderStep expects.
type ladder struct{ x1, x2, z2, x3, z3 element }

func mul(out, a, b *element) {
	if edwards.IFMA {
		mulIFMA(out, a, b)
	} else {
		mulAVX2(out, a, b)
	}
}

//go:noescape
func mulIFMA(out, a, b *element)

//go:noescape
func mulAVX2(out, a, b *element)

func square(out, a *element) {
	if edwards.IFMA {
		squareIFMA(out, a)
	} else {
		squareAVX2(out, a)
	}
}

//go:noescape
func squareIFMA(out, a *element)

//go:noescape
func squareAVX2(out, a *element)

// ladderStep first swaps the two points if swap is all ones. Otherwise swap is zero.
func ladderStep(l *ladder, swap uint64) {
	if edwards.IFMA {
		ladderStepIFMA(l, swap)
	} else {
		ladderStepAVX2(l, swap)
	}
}

//go:noescape
func ladderStepIFMA(l *ladder, swap uint64)

//go:noescape
func ladderStepAVX2(l *ladder, swap uint64)

// minAVX2Group is the fewest points for which AVX2's lanes beat the library.
const minAVX2Group = 4

func exchangeInLanes(key *ecdh.PrivateKey, points []Point) {
	scalar := Point(key.Bytes())
	scalar[0] &= 248
	scalar[31] = scalar[31]&127 | 64
	if last := len(points) - len(points)%lanes; !edwards.IFMA && len(points)-last < minAVX2Group {
		exchangeSingly(key, points[last:])
		points = points[:last]
	}
	for some := range slices.Chunk(points, maxGroups*lanes) {
		multiply(&scalar, some)
	}
}

// maxGroups share one inversion, which is a tenth of the work for one.
const maxGroups = 8

// multiply divides by Montgomery's trick: each x is first multiplied by the earlier groups' z, and then by the inverse of those and its own.
func multiply(scalar *Point, points []Point) {
	var xs, zs [maxGroups]element
	product, groups := one, (len(points)+lanes-1)/lanes
	group := func(g int) []Point { return points[g*lanes : min((g+1)*lanes, len(points))] }
	for g := range groups {
		xs[g], zs[g] = climb(scalar, group(g))
		mul(&xs[g], &xs[g], &product)
		mul(&product, &product, &zs[g])
	}
	invert(&product)
	for g := groups - 1; g >= 0; g-- {
		mul(&xs[g], &xs[g], &product)
		mul(&product, &product, &zs[g])
		for lane := range group(g) {
			xs[g].bytes(lane, &group(g)[lane])
		}
	}
}

var one = element{{1, 1, 1, 1, 1, 1, 1, 1}}

// climb returns a group's multiples as fractions. No z is zero, as that would spoil the same lane of every other group.
func climb(scalar *Point, points []Point) (x, z element) {
	l := ladder{x2: one, z3: one}
	for lane := range points {
		l.x1.setBytes(lane, &points[lane])
	}
	l.x3 = l.x1
	var previous uint64
	for t := 254; t >= 0; t-- {
		bit := uint64(scalar[t/8] >> (t % 8) & 1)
		ladderStep(&l, -(bit ^ previous))
		previous = bit
	}
	// The lowest bit of a clamped scalar is zero, so no swap is left over.
	for lane := range lanes {
		var residue Point
		l.z2.bytes(lane, &residue)
		// Only a point of small order gives zero, whatever the key. So this branch tells nothing of that.
		if subtle.ConstantTimeCompare(residue[:], new(Point)[:]) == 1 {
			l.x2.setBytes(lane, &Point{})
			l.z2.setBytes(lane, &Point{1})
		}
	}
	return l.x2, l.z2
}

// invert raises z to the power p-2, which is 250 one bits and then 01011.
func invert(z *element) {
	ones2 := shiftMul(*z, 1, z)
	ones4 := shiftMul(ones2, 2, &ones2)
	ones5 := shiftMul(ones4, 1, z)
	ones10 := shiftMul(ones5, 5, &ones5)
	ones20 := shiftMul(ones10, 10, &ones10)
	ones50 := shiftMul(shiftMul(ones20, 20, &ones20), 10, &ones10)
	ones100 := shiftMul(ones50, 50, &ones50)
	ones250 := shiftMul(shiftMul(ones100, 100, &ones100), 50, &ones50)
	*z = shiftMul(shiftMul(ones250, 2, z), 3, &ones2)
}

// shiftMul returns a^(2^shift) * b.
func shiftMul(a element, shift int, b *element) element {
	for range shift {
		square(&a, &a)
	}
	mul(&a, &a, b)
	return a
}

// setBytes reads a lane from the low 255 bits of b, reduced or not.
func (e *element) setBytes(lane int, b *Point) {
	for i := range e {
		at := min(i*limbBits/8, len(b)-8)
		e[i][lane] = binary.LittleEndian.Uint64(b[at:]) >> (i*limbBits - 8*at) & limbMask
	}
}

// bytes writes a lane's least residue.
func (e *element) bytes(lane int, b *Point) {
	l := [5]uint64{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
	// 2^255 is 19, so what passes the top is folded in at the bottom. Twice is enough.
	over := carry(&l, 0)
	over = carry(&l, 19*over)
	carry(&l, 19*over)
	// What is left is p or more exactly when adding 19 passes the top, and that sum is then the residue.
	trial := l
	over = carry(&trial, 19)
	carry(&l, 19*over)
	for i := range 4 {
		binary.LittleEndian.PutUint64(b[8*i:], l[i]>>(13*i)|l[i+1]<<(limbBits-13*i))
	}
}

// carry adds to l, leaves each limb under 2^51, and returns what passed 2^255.
func carry(l *[5]uint64, add uint64) uint64 {
	for i := range l {
		sum := l[i] + add
		l[i], add = sum&limbMask, sum>>limbBits
	}
	return add
}
