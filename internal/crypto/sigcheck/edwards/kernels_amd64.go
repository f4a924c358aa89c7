//go:build !purego

package edwards

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

// Supported reports whether this processor and system can run a Verifier.
var Supported = IFMA || cpu.X86.HasAVX2 && cpu.X86.HasFMA

// IFMA reports whether they have the quicker kernels.
var IFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512DQ &&
	cpu.X86.HasAVX512BW && cpu.X86.HasAVX512IFMA

const (
	lanes    = 8
	allLanes = 1<<lanes - 1
)

// element is one number mod 2^255-19 in each lane, indexed by limb, then lane.
type element [5][lanes]uint64

// point is one curve point in each lane. With x = X/Z, y = Y/Z and xy = T/Z, it
// holds Y-X, Y+X, Z and T.
type point struct{ minus, plus, z, t element }

// row is one point as y-x, y+x and 2dxy, padded to two cache lines.
type row struct {
	minus, plus, t2d [5]uint64
	_                uint64
}

// picks is one table index for each lane. The kernels do not check its bounds.
type picks [lanes]uint32

// A kernel's output may be one of its inputs, and times is at least 1.

func mul(out, a, b *element) {
	if IFMA {
		mulIFMA(out, a, b)
	} else {
		mulAVX2(out, a, b)
	}
}

func add(out, a, b *element) {
	if IFMA {
		addIFMA(out, a, b)
	} else {
		addAVX2(out, a, b)
	}
}

func sub(out, a, b *element) {
	if IFMA {
		subIFMA(out, a, b)
	} else {
		subAVX2(out, a, b)
	}
}

// addRows adds rows[picks[lane]] to each lane, and prefetches the next rows.
func addRows(p *point, rows *row, picks, next *picks) {
	if IFMA {
		addRowsIFMA(p, rows, picks, next)
	} else {
		addRowsAVX2(p, rows, picks, next)
	}
}

func addPoints(out, p, q *point) {
	if IFMA {
		addPointsIFMA(out, p, q)
	} else {
		addPointsAVX2(out, p, q)
	}
}

// double multiplies p by 2^times.
func double(p *point, times int) {
	if IFMA {
		doubleIFMA(p, times)
	} else {
		doubleAVX2(p, times)
	}
}

// classify returns masks of the lanes whose least residue is zero, and is odd.
func classify(a *element) (zero, odd uint8) {
	if IFMA {
		return classifyIFMA(a)
	}
	for lane := range lanes {
		l0, l1, l2, l3, l4 := a.leastResidue(lane)
		if l0|l1|l2|l3|l4 == 0 {
			zero |= 1 << lane
		}
		odd |= uint8(l0&1) << lane
	}
	return zero, odd
}

// blend copies the lanes in mask.
func blend(out, a *element, mask uint8) {
	if IFMA {
		blendIFMA(out, a, mask)
		return
	}
	for ; mask != 0; mask &= mask - 1 {
		lane := bits.TrailingZeros8(mask)
		out.moveLane(lane, a, lane)
	}
}

// copyPointLane copies one lane of a to the same lane of out.
func copyPointLane(out, a *point, lane int) {
	if IFMA {
		blendPointIFMA(out, a, 1<<lane)
	} else {
		out.moveLane(lane, a, lane)
	}
}

// pickPoints sets each lane to that lane of table[picks[lane]].
func pickPoints(out *point, table []point, picks *picks) {
	if IFMA {
		pickPointsIFMA(out, &table[0], picks)
		return
	}
	for lane, pick := range picks {
		out.moveLane(lane, &table[pick], lane)
	}
}

// sha512Block absorbs one block in each lane. Lanes are hashStride bytes apart.
func sha512Block(state *[8][lanes]uint64, block *byte) {
	if IFMA {
		sha512BlockIFMA(state, block)
	} else {
		sha512BlockAVX2(state, block)
	}
}
