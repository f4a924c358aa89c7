//go:build !purego

package edwards

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// extremeWords mostly draws words that make carries and digits as large as they get.
func extremeWords(rng *rand.Rand, words []uint64) {
	edges := []uint64{0, 1, 1<<64 - 1, 1 << 63, 1<<63 - 1, topWord, topWord - 1, c0, c1, 0x7f807f807f807f80, 0x807f807f807f807f}
	same := edges[rng.IntN(len(edges))]
	for i, style := 0, rng.IntN(4); i < len(words); i++ {
		words[i] = []uint64{same, rng.Uint64(), edges[rng.IntN(len(edges))], edges[rng.IntN(3)]}[style]
	}
}

func (z *coefficient) value() *big.Int {
	n := number(64, z[:]...)
	return n.Sub(n, number(64, 0, 0, z[1]>>63))
}

func expectScalar(t *testing.T, got *scalar, want *big.Int) {
	t.Helper()
	n := number(64, got[:]...)
	if n.BitLen() > 255 || n.Sub(n, want).Mod(n, order).Sign() != 0 {
		t.Fatalf("got %x, want %x mod L in 255 bits", *got, want)
	}
}

func TestScalarArithmetic(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	sum, want := wideZero, new(big.Int)
	for i := range 200_000 {
		var w wide
		var s, got scalar
		var z coefficient
		extremeWords(rng, w[:])
		got.reduce(&w)
		expectScalar(t, &got, number(64, w[:]...))

		if i%MaxBatch == 0 {
			sum, want = wideZero, new(big.Int)
		}
		extremeWords(rng, s[:])
		extremeWords(rng, z[:])
		s[3] &= 1<<63 - 1
		sum.addProduct(&z, &s)
		got.reduce(&sum)
		expectScalar(t, &got, want.Add(want, new(big.Int).Mul(z.value(), number(64, s[:]...))))
	}
}

func toBytes(n *big.Int) []byte {
	b := n.FillBytes(make([]byte, 32))
	slices.Reverse(b)
	return b
}

func TestOnlyScalarsUnderLAreCanonical(t *testing.T) {
	for bit := range uint(256) {
		step := new(big.Int).Lsh(big.NewInt(1), bit)
		for _, n := range []*big.Int{order, step, new(big.Int).Add(order, step), new(big.Int).Sub(order, step)} {
			if n.Sign() >= 0 && new(scalar).setCanonical((*[32]byte)(toBytes(n))) != (n.Cmp(order) < 0) {
				t.Fatalf("wrong verdict on %x", n)
			}
		}
	}
}

func libraryScalar(n *big.Int) *edwards25519.Scalar {
	s, _ := new(edwards25519.Scalar).SetCanonicalBytes(toBytes(new(big.Int).Mod(n, order)))
	return s
}

func TestMultiscalarAgreesWithLibrary(t *testing.T) {
	rng := needVectors(t)
	points, encoded := make([]*edwards25519.Point, 300), make([][32]byte, 300)
	for i := range points {
		points[i] = new(edwards25519.Point).ScalarBaseMult(libraryScalar(littleEndian(randomBytes(rng, 32))))
		encoded[i] = [32]byte(points[i].Bytes())
	}
	v := NewVerifier(0)
	v.decoder.decode(v.rows[:], v.onCurve[:], encoded, v.xs[:])
	v.summer.setRows(v.rows[:2*len(points)])

	sizes := []int{0, 1, 2, 3, 17, wideFrom/2 - 1, wideFrom / 2, wideFrom - 1, wideFrom, 777, MaxBatch}
	for _, n := range slices.Repeat(sizes, 4) {
		var scalars []*edwards25519.Scalar
		var used []*edwards25519.Point
		var w wide
		var z coefficient
		allAlike := rng.IntN(3) == 0 // every term falls in one bucket
		v.multiscalar.reset()
		for i := range n {
			if i == 0 || !allAlike {
				extremeWords(rng, w[:])
				extremeWords(rng, z[:])
			}
			a, b := rng.IntN(len(points)), rng.IntN(len(points))
			v.multiscalar.addShort(uint32(2*a), &z)
			v.multiscalar.addWide(uint32(2*b), &w)
			scalars = append(scalars, libraryScalar(z.value()), libraryScalar(number(64, w[:]...)))
			used = append(used, points[a], points[b])
		}
		var got point
		v.summer.total(&got, &v.multiscalar)
		expectPoint(t, &got, 0, edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars, used))
	}
}
