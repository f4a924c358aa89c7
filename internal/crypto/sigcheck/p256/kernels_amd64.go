//go:build !purego

package p256

const lanes = 8

// limbs is a number as five limbs of 52 bits, lowest first.
type limbs [5]uint64

// element is one number mod p in each lane, indexed by limb, then lane. A number a
// is held as a * 2^260 mod p, and may be as large as 2.01p. The generator proves
// that each kernel keeps it so, and overflows nothing on the way.
type element [5][lanes]uint64

// point is one curve point in each lane, with x = X/Z and y = Y/Z. The point at
// infinity has Z = 0.
type point struct{ x, y, z element }

// row is one lane of a point, padded to two cache lines.
type row struct {
	x, y, z limbs
	_       uint64
}

// affine is one point that is not at infinity.
type affine struct{ x, y, minusY limbs }

// A kernel's output may be one of its inputs.

//go:noescape
func mul(out, a, b *element)

//go:noescape
func add(out, a, b *element)

//go:noescape
func sub(out, a, b *element)

// squareFour raises four elements to the power 2^times, where times is at least 1.
//
//go:noescape
func squareFour(a *[4]element, times int)

// addPoints is right for any two curve points, so it also doubles.
//
//go:noescape
func addPoints(out, p, q *point)

// addAffine subtracts q from the lanes in the mask negate, and adds it to the others.
//
//go:noescape
func addAffine(p *point, q *affine, negate uint8)

// gather sets each lane from its row.
//
//go:noescape
func gather(p *point, rows *[lanes]*row)

// scatter writes each lane to its row.
//
//go:noescape
func scatter(rows *[lanes]*row, p *point)
