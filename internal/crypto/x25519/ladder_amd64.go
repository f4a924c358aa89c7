//go:build !purego

package x25519

import (
	"crypto/ecdh"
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
type ladder struct{ x1, x2, z2, x3, z3, a24 element }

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
	for group := range slices.Chunk(points, lanes) {
		if edwards.IFMA || len(group) >= minAVX2Group {
			multiply(&scalar, group)
		} else {
			exchangeSingly(key, group)
		}
	}
}

func multiply(scalar *Point, points []Point) {
	var l ladder
	for lane := range points {
		l.x1.setBytes(lane, &points[lane])
		l.x2[0][lane], l.z3[0][lane], l.a24[0][lane] = 1, 1, 121665
	}
	l.x3 = l.x1
	var previous uint64
	for t := 254; t >= 0; t-- {
		bit := uint64(scalar[t/8] >> (t % 8) & 1)
		ladderStep(&l, -(bit ^ previous))
		previous = bit
	}
	// The lowest bit of a clamped scalar is zero, so no swap is left over.
	invert(&l.z2)
	mul(&l.x2, &l.x2, &l.z2)
	for lane := range points {
		l.x2.bytes(lane, &points[lane])
	}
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
