package p256

import (
	"crypto/elliptic"
	"encoding/binary"
	"math/big"
	"math/bits"
)

// scalar is a 256-bit number, low word first. Unless said otherwise it is under
// n, the order of the group.
type scalar [4]uint64

var (
	params = elliptic.P256().Params()
	order  = scalarOf(params.N)
	// montgomerySquare is 2^512 mod n. Multiplying by it undoes a later mul's division.
	montgomerySquare = scalarOf(new(big.Int).Exp(big.NewInt(2), big.NewInt(512), params.N))
)

// minusInverseOrder is -1/n mod 2^64.
const minusInverseOrder = 0xccd1c8aaee00bc4f

// readScalar reads 32 big-endian bytes, and does not reduce them.
func readScalar(b []byte) scalar {
	be := binary.BigEndian
	return scalar{be.Uint64(b[24:]), be.Uint64(b[16:]), be.Uint64(b[8:]), be.Uint64(b)}
}

func scalarOf(v *big.Int) scalar { return readScalar(v.FillBytes(make([]byte, 32))) }

func (k *scalar) bytes() (b [32]byte) {
	for i, word := range k {
		binary.BigEndian.PutUint64(b[24-8*i:], word)
	}
	return b
}

// subtract sets k to a - b mod 2^256, and returns the borrow.
func (k *scalar) subtract(a, b *scalar) (borrow uint64) {
	k[0], borrow = bits.Sub64(a[0], b[0], 0)
	k[1], borrow = bits.Sub64(a[1], b[1], borrow)
	k[2], borrow = bits.Sub64(a[2], b[2], borrow)
	k[3], borrow = bits.Sub64(a[3], b[3], borrow)
	return borrow
}

func (k *scalar) less(limit *scalar) bool { return new(scalar).subtract(k, limit) == 1 }

// inRange reports whether k is from 1 to n-1.
func (k *scalar) inRange() bool { return *k != scalar{} && k.less(&order) }

// reduce sets k to k + top*2^256 mod n. That number is under 2n.
func (k *scalar) reduce(top uint64) {
	var reduced scalar
	if reduced.subtract(k, &order) == top {
		*k = reduced
	}
}

// add adds a to k mod n.
func (k *scalar) add(a *scalar) {
	var carry uint64
	for i := range k {
		k[i], carry = bits.Add64(k[i], a[i], carry)
	}
	k.reduce(carry)
}

// mul sets k to a*b / 2^256 mod n, by Montgomery's method.
func (k *scalar) mul(a, b *scalar) {
	var t0, t1, t2, t3, t4, t5, carry uint64
	for _, word := range b {
		t0, t1, t2, t3, t4, t5 = addMultiple(t0, t1, t2, t3, t4, a, word)
		_, t0, t1, t2, t3, carry = addMultiple(t0, t1, t2, t3, t4, &order, t0*minusInverseOrder)
		t4 = t5 + carry
	}
	*k = scalar{t0, t1, t2, t3}
	k.reduce(t4)
}

// addMultiple adds a*word to a number of five words. The words are passed one by
// one so that they stay in registers.
func addMultiple(t0, t1, t2, t3, t4 uint64, a *scalar, word uint64) (s0, s1, s2, s3, s4, s5 uint64) {
	h0, l0 := bits.Mul64(a[0], word)
	h1, l1 := bits.Mul64(a[1], word)
	h2, l2 := bits.Mul64(a[2], word)
	h3, l3 := bits.Mul64(a[3], word)
	l1, carry := bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)

	s0, carry = bits.Add64(t0, l0, 0)
	s1, carry = bits.Add64(t1, l1, carry)
	s2, carry = bits.Add64(t2, l2, carry)
	s3, carry = bits.Add64(t3, l3, carry)
	s4, s5 = bits.Add64(t4, h3, carry)
	return s0, s1, s2, s3, s4, s5
}

// invert sets k, which is not zero, to 2^256 / k mod n: what mul divides by k with.
func (k *scalar) invert() {
	b := k.bytes()
	v := new(big.Int).SetBytes(b[:])
	v.ModInverse(v, params.N).Lsh(v, 256)
	*k = scalarOf(v.Mod(v, params.N))
}

// word returns the 64 bits of k from a given bit up. Bits past 255 are zero.
func (k *scalar) word(from int) (word uint64) {
	i, shift := from/64, uint(from%64)
	if i < len(k) {
		word = k[i] >> shift
	}
	if i+1 < len(k) {
		word |= k[i+1] << (64 - shift)
	}
	return word
}
