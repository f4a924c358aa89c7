//go:build !purego

package ifma

import "golang.org/x/sys/cpu"

// Supported reports whether this processor and system can run a Verifier.
var Supported = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512DQ &&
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

//go:noescape
func mul(out, a, b *element)

//go:noescape
func add(out, a, b *element)

//go:noescape
func sub(out, a, b *element)

// squarePair raises both elements to the power 2^times.
//
//go:noescape
func squarePair(out, a *[2]element, times int)

// classify returns masks of the lanes whose least residue is zero, and is odd.
//
//go:noescape
func classify(a *element) (zero, odd uint8)

// blend copies the lanes in mask.
//
//go:noescape
func blend(out, a *element, mask uint8)

// blendPoint copies the lanes in mask.
//
//go:noescape
func blendPoint(out, a *point, mask uint8)

// addRows adds rows[picks[lane]] to each lane, and prefetches the next rows.
//
//go:noescape
func addRows(p *point, rows *row, picks, next *picks)

//go:noescape
func addPoints(out, p, q *point)

// double multiplies p by 2^times.
//
//go:noescape
func double(p *point, times int)

// pickPoints sets each lane to that lane of table[picks[lane]].
//
//go:noescape
func pickPoints(out, table *point, picks *picks)

// sha512Block absorbs one block in each lane. Lanes are hashStride bytes apart.
//
//go:noescape
func sha512Block(state *[8][lanes]uint64, block *byte)
