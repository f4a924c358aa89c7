//go:build !purego

package edwards

import (
	"encoding/binary"
	"math/bits"
)

// scalar is a number under 2^255 that matters only mod L, low word first.
type scalar [4]uint64

// coefficient is a signed 128-bit number in two's complement, low word first.
type coefficient [2]uint64

// wide is a number under 2^512, low word first.
type wide [8]uint64

// The order of the base point is L = 2^252 + c, where c has the words c0 and c1.
const (
	c0      = 0x5812631a5cf5d3ed
	c1      = 0x14def9dea2f79cd6
	topWord = 1 << 60
)

// wideZero is L * 2^192: zero mod L, and far enough from both ends of a wide's
// range for 2^60 products of either sign to be added to it.
var wideZero = wide{3: c0, 4: c1, 6: topWord}

// setCanonical reads s and reports whether it is under L.
func (s *scalar) setCanonical(b *[32]byte) bool {
	var borrow uint64
	for i, l := range (scalar{c0, c1, 0, topWord}) {
		s[i] = binary.LittleEndian.Uint64(b[8*i:])
		_, borrow = bits.Sub64(s[i], l, borrow)
	}
	return borrow == 1
}

// mulAdd returns a*b + c + d, which always fits.
func mulAdd(a, b, c, d uint64) (hi, lo uint64) {
	hi, lo = bits.Mul64(a, b)
	lo, carry := bits.Add64(lo, c, 0)
	hi, _ = bits.Add64(hi, 0, carry)
	lo, carry = bits.Add64(lo, d, 0)
	hi, _ = bits.Add64(hi, 0, carry)
	return hi, lo
}

// addProduct adds z*s to w.
func (w *wide) addProduct(z *coefficient, s *scalar) {
	var h, top, carry uint64
	h, w[0] = mulAdd(z[0], s[0], w[0], 0)
	h, w[1] = mulAdd(z[0], s[1], w[1], h)
	h, w[2] = mulAdd(z[0], s[2], w[2], h)
	top, w[3] = mulAdd(z[0], s[3], w[3], h)
	h, w[1] = mulAdd(z[1], s[0], w[1], 0)
	h, w[2] = mulAdd(z[1], s[1], w[2], h)
	h, w[3] = mulAdd(z[1], s[2], w[3], h)
	h, top = mulAdd(z[1], s[3], top, h)
	w[4], carry = bits.Add64(w[4], top, 0)
	w[5], carry = bits.Add64(w[5], h, carry)
	w[6], _ = bits.Add64(w[6], 0, carry)

	// A negative z was taken for z + 2^128.
	negative := uint64(int64(z[1]) >> 63)
	w[2], carry = bits.Sub64(w[2], s[0]&negative, 0)
	w[3], carry = bits.Sub64(w[3], s[1]&negative, carry)
	w[4], carry = bits.Sub64(w[4], s[2]&negative, carry)
	w[5], carry = bits.Sub64(w[5], s[3]&negative, carry)
	w[6], _ = bits.Sub64(w[6], 0, carry)
}

// foldWord multiplies the next word x of a number by c. It takes and returns
// the two words carried between steps, and returns the word that is finished.
func foldWord(x, carry0, carry1 uint64) (word, next0, next1 uint64) {
	next0, word = mulAdd(x, c0, carry0, 0)
	next1, next0 = mulAdd(x, c1, carry1, next0)
	return word, next0, next1
}

// reduce sets s to a number congruent to w mod L, under 2^254 + 2^127.
//
// Since 2^252 = -c, w = low(w) - a for a = c*high(w), with the parts split at bit
// 252. Likewise a = low(a) - b and b = low(b) - d, where a < 2^385, b < 2^258
// and d < 2^131. Adding 2L keeps low(w) - low(a) + low(b) - d positive.
func (s *scalar) reduce(w *wide) {
	const low = topWord - 1
	a0, x, y := foldWord(w[3]>>60|w[4]<<4, 0, 0)
	a1, x, y := foldWord(w[4]>>60|w[5]<<4, x, y)
	a2, x, y := foldWord(w[5]>>60|w[6]<<4, x, y)
	a3, x, y := foldWord(w[6]>>60|w[7]<<4, x, y)
	a4, a5, a6 := foldWord(w[7]>>60, x, y)
	b0, x, y := foldWord(a3>>60|a4<<4, 0, 0)
	b1, x, y := foldWord(a4>>60|a5<<4, x, y)
	b2, b3, b4 := foldWord(a5>>60|a6<<4, x, y)
	d0, d1, d2 := foldWord(b3>>60|b4<<4, 0, 0)

	*s = scalar{2 * c0, 2 * c1, 0, 2 * topWord}
	s.add(w[0], w[1], w[2], w[3]&low)
	s.add(b0, b1, b2, b3&low)
	s.sub(a0, a1, a2, a3&low)
	s.sub(d0, d1, d2, 0)
}

func (s *scalar) add(x0, x1, x2, x3 uint64) {
	var carry uint64
	s[0], carry = bits.Add64(s[0], x0, 0)
	s[1], carry = bits.Add64(s[1], x1, carry)
	s[2], carry = bits.Add64(s[2], x2, carry)
	s[3], _ = bits.Add64(s[3], x3, carry)
}

func (s *scalar) sub(x0, x1, x2, x3 uint64) {
	var borrow uint64
	s[0], borrow = bits.Sub64(s[0], x0, 0)
	s[1], borrow = bits.Sub64(s[1], x1, borrow)
	s[2], borrow = bits.Sub64(s[2], x2, borrow)
	s[3], _ = bits.Sub64(s[3], x3, borrow)
}

// Multipliers are cut into signed digits by Booth's rule: a digit is its own bits
// read in two's complement, plus the bit below them. No carry runs between
// digits, and a two's complement coefficient needs no further one for its sign.

const chunkBits = 16

// chunks is 128 bits of a multiplier. Each entry holds chunkBits of them, above
// the one bit that comes before.
type chunks [lanes]uint32

func (c *chunks) set(below, lo, hi uint64) {
	const mask = 1<<(chunkBits+1) - 1
	c[0], c[1], c[2], c[3] = uint32(lo<<1|below>>63)&mask, uint32(lo>>15)&mask, uint32(lo>>31)&mask, uint32(lo>>47)
	c[4], c[5], c[6], c[7] = uint32(hi<<1|lo>>63)&mask, uint32(hi>>15)&mask, uint32(hi>>31)&mask, uint32(hi>>47)
}

// split sets the chunks of the two halves of s.
func (s *scalar) split(low, high *chunks) {
	low.set(0, s[0], s[1])
	high.set(s[1], s[2], s[3])
}

// window is the place of a digit in a chunk.
type window struct{ offset, width uint }

// digit returns the window's digit, from -2^(width-1) to 2^(width-1).
func (w window) digit(chunk uint32) int32 {
	return (int32(chunk<<((31-w.offset-w.width)&31))>>((31-w.width)&31) + 1) >> 1
}
