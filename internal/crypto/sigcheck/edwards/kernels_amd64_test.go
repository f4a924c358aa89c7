//go:build !purego

package edwards

import (
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"filippo.io/edwards25519"
)

const maxLimb = 1<<52 - 1

var (
	prime    = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	order, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
)

// TestMain runs everything on each set of kernels that this processor has.
func TestMain(m *testing.M) {
	code := m.Run()
	if code == 0 && IFMA {
		fmt.Println("again with AVX2")
		IFMA = false
		code = m.Run()
	}
	os.Exit(code)
}

func needVectors(t testing.TB) *rand.Rand {
	if !Supported {
		t.Skip("this processor has no AVX2")
	}
	return rand.New(rand.NewPCG(1, 2))
}

// number joins words that are some bits apart.
func number(bits uint, words ...uint64) *big.Int {
	n := new(big.Int)
	for _, w := range slices.Backward(words) {
		n.Lsh(n, bits).Add(n, new(big.Int).SetUint64(w))
	}
	return n
}

func littleEndian(b []byte) *big.Int {
	b = slices.Clone(b)
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

func mod(n *big.Int) *big.Int      { return new(big.Int).Mod(n, prime) }
func times(a, b *big.Int) *big.Int { return mod(new(big.Int).Mul(a, b)) }
func plus(a, b *big.Int) *big.Int  { return mod(new(big.Int).Add(a, b)) }
func minus(a, b *big.Int) *big.Int { return mod(new(big.Int).Sub(a, b)) }
func over(a, b *big.Int) *big.Int  { return times(a, new(big.Int).ModInverse(b, prime)) }

func (e *element) value(lane int) *big.Int {
	l := e.lane(lane)
	return mod(number(51, l[:]...))
}

func randomBytes(rng *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	return b
}

// extremeElement draws limbs from the whole range allowed, mostly from its edges.
func extremeElement(rng *rand.Rand) (e element) {
	edges := []uint64{0, 1, 18, 19, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, maxLimb - 37, maxLimb - 1, maxLimb}
	for lane := range lanes {
		style := rng.IntN(8)
		for i := range e {
			switch {
			case style == 0:
				e[i][lane] = maxLimb
			case style == 1:
				e[i][lane] = 0
			case style == 2 || rng.IntN(4) == 0:
				e[i][lane] = rng.Uint64() & maxLimb
			default:
				e[i][lane] = edges[rng.IntN(len(edges))]
			}
		}
	}
	return e
}

func expect(t *testing.T, what string, got *element, lane int, want *big.Int) {
	t.Helper()
	if l := got.lane(lane); slices.Max(l[:]) > maxLimb || got.value(lane).Cmp(want) != 0 {
		t.Fatalf("%s, lane %d: limbs %x, want the value %x in limbs of 52 bits", what, lane, l, want)
	}
}

// squareMany squares as a square root does.
func squareMany(out, in *[2]element, times int) {
	if IFMA {
		squarePairIFMA(out, in, times)
		return
	}
	pair := [2]floats{toFloats(&in[0]), toFloats(&in[1])}
	squarePairFMA(&pair, &pair, times)
	out[0].setFloats(&pair[0])
	out[1].setFloats(&pair[1])
}

func toFloats(e *element) (f floats) {
	f.set(e)
	return f
}

func TestFieldAtLimbBounds(t *testing.T) {
	rng := needVectors(t)
	for range 5000 {
		in := [2]element{extremeElement(rng), extremeElement(rng)}
		var product, sum, difference element
		var squares [2]element
		n := 1 + rng.IntN(3)
		mul(&product, &in[0], &in[1])
		add(&sum, &in[0], &in[1])
		sub(&difference, &in[0], &in[1])
		squareMany(&squares, &in, n)
		for lane := range lanes {
			a, b := in[0].value(lane), in[1].value(lane)
			expect(t, "mul", &product, lane, times(a, b))
			expect(t, "add", &sum, lane, plus(a, b))
			expect(t, "sub", &difference, lane, minus(a, b))
			for h, x := range []*big.Int{a, b} {
				expect(t, "squarePair", &squares[h], lane, x.Exp(x, big.NewInt(1<<n), prime))
			}
		}
	}
}

func TestClassify(t *testing.T) {
	rng := needVectors(t)
	var inputs []element
	for multiple := range uint64(3) { // the numbers around 0, p and 2p
		for offset := range uint64(80) {
			l := multiple * limbMask
			if first := multiple*(limbMask-18) + offset - 40; first <= maxLimb {
				inputs = append(inputs, broadcast([5]uint64{first, l, l, l, l}))
			}
		}
	}
	for range 20000 {
		inputs = append(inputs, extremeElement(rng))
	}
	for _, e := range inputs {
		zeros, odds := classify(&e)
		for lane := range lanes {
			if v := e.value(lane); (zeros>>lane&1 == 1) != (v.Sign() == 0) || uint(odds>>lane&1) != v.Bit(0) {
				t.Fatalf("limbs %x in lane %d: zero mask %08b, odd mask %08b", e.lane(lane), lane, zeros, odds)
			}
		}
	}
}

// coordinates is X, Y, Z and T.
type coordinates struct{ x, y, z, t *big.Int }

func (p *point) coordinates(lane int) coordinates {
	m, s, two := p.minus.value(lane), p.plus.value(lane), big.NewInt(2)
	return coordinates{over(minus(s, m), two), over(plus(s, m), two), p.z.value(lane), p.t.value(lane)}
}

func expectCompleted(t *testing.T, what string, got *point, lane int, e, f, g, h *big.Int) {
	t.Helper()
	expect(t, what+" Y-X", &got.minus, lane, minus(times(g, h), times(e, f)))
	expect(t, what+" Y+X", &got.plus, lane, plus(times(g, h), times(e, f)))
	expect(t, what+" Z", &got.z, lane, times(f, g))
	expect(t, what+" T", &got.t, lane, times(e, h))
}

// The formulas are polynomials, so they can be tested at the limb bounds on
// inputs that are not on the curve.
func TestPointFormulasAtLimbBounds(t *testing.T) {
	rng := needVectors(t)
	twiceD := over(big.NewInt(-2*121665), big.NewInt(121666))
	extremePoint := func() point {
		return point{extremeElement(rng), extremeElement(rng), extremeElement(rng), extremeElement(rng)}
	}
	for range 1000 {
		p, q := extremePoint(), extremePoint()
		var rows [lanes]row
		var at picks
		for lane, i := range rng.Perm(lanes) {
			at[lane], rows[i] = uint32(i), row{minus: q.minus.lane(lane), plus: q.plus.lane(lane), t2d: q.t.lane(lane)}
		}
		sum, mixed, doubled := p, p, p
		addPoints(&sum, &sum, &q)
		addRows(&mixed, &rows[0], &at, &at)
		double(&doubled, 1)
		for lane := range lanes {
			a, b := times(p.minus.value(lane), q.minus.value(lane)), times(p.plus.value(lane), q.plus.value(lane))
			u := p.coordinates(lane)
			c, d := times(u.t, q.t.value(lane)), plus(u.z, u.z)
			expectCompleted(t, "addRows", &mixed, lane, minus(b, a), minus(d, c), plus(d, c), plus(b, a))
			c, d = times(c, twiceD), times(d, q.z.value(lane))
			expectCompleted(t, "addPoints", &sum, lane, minus(b, a), minus(d, c), plus(d, c), plus(b, a))

			twice := func(n *big.Int) *big.Int { return plus(n, n) }
			xx, yy := times(u.x, u.x), times(u.y, u.y)
			e, g, h := twice(times(u.x, u.y)), minus(yy, xx), plus(yy, xx)
			f := minus(twice(times(u.z, u.z)), g)
			expectCompleted(t, "double", &doubled, lane, twice(e), twice(f), twice(g), twice(h))
		}
	}
}

func TestDecodeAgreesWithLibrary(t *testing.T) {
	rng := needVectors(t)
	var encoded [][32]byte
	for i := range 256 { // every unreduced y, the y just under p, and the smallest, in both signs
		high := [32]byte(slices.Repeat([]byte{0xff}, 32))
		high[0] = byte(i)
		encoded = append(encoded, high, [32]byte{byte(i)}, [32]byte{0: byte(i), 31: 0x80})
		high[31] = 0x7f
		encoded = append(encoded, high)
	}
	for _, y := range smallOrderYs {
		encoded = append(encoded, y)
		y[31] |= 0x80
		encoded = append(encoded, y)
	}
	for range 3001 {
		encoded = append(encoded, [32]byte(randomBytes(rng, 32)))
	}
	rows, onCurve := make([]row, 2*len(encoded)), make([]bool, len(encoded))
	new(decoder).decode(rows, onCurve, encoded, make([][32]byte, len(encoded)))
	for i := range encoded {
		want, err := new(edwards25519.Point).SetBytes(encoded[i][:])
		if onCurve[i] != (err == nil) {
			t.Fatalf("%x: on the curve: %v, but the library says %v", encoded[i], onCurve[i], err)
		}
		small := err == nil && new(edwards25519.Point).MultByCofactor(want).Equal(edwards25519.NewIdentityPoint()) == 1
		if hasSmallOrder(&encoded[i]) != small {
			t.Fatalf("%x: small order should be %v", encoded[i], small)
		}
		if err != nil {
			continue
		}
		p, at := identity, picks{uint32(2 * i), uint32(2*i + 1)}
		addRows(&p, &rows[0], &at, &at)
		expectPoint(t, &p, 0, want)
		expectPoint(t, &p, 1, want.Negate(want))
	}
}

func expectPoint(t *testing.T, got *point, lane int, want *edwards25519.Point) {
	t.Helper()
	x, y, z, tt := want.ExtendedCoordinates()
	g := got.coordinates(lane)
	for _, pair := range [][2]*big.Int{{g.x, littleEndian(x.Bytes())}, {g.y, littleEndian(y.Bytes())}, {g.t, littleEndian(tt.Bytes())}} {
		if g.z.Sign() == 0 || times(pair[0], littleEndian(z.Bytes())).Cmp(times(pair[1], g.z)) != 0 {
			t.Fatalf("lane %d is not the point %x", lane, want.Bytes())
		}
	}
}

func TestHashAtEveryMessageSize(t *testing.T) {
	rng := needVectors(t)
	for size := range MaxMessage + 1 {
		var h hasher
		var inputs [lanes][]byte
		var got [lanes]signature
		h.pad(size)
		for lane := range inputs {
			in := randomBytes(rng, 64+size)
			h.set(lane, (*[32]byte)(in), (*[32]byte)(in[32:]), in[64:])
			inputs[lane] = in
		}
		h.challenges(got[:], size)
		for lane, in := range inputs {
			digest := sha512.Sum512(in)
			expectScalar(t, &got[lane].k, littleEndian(digest[:]))
		}
	}
}

func TestVectorsAreAligned(t *testing.T) {
	needVectors(t)
	v := NewVerifier(0)
	for i, p := range []unsafe.Pointer{
		unsafe.Pointer(&v.rows), unsafe.Pointer(&v.decoder), unsafe.Pointer(&v.hasher),
		unsafe.Pointer(&v.singles), unsafe.Pointer(&v.sums), reflect.ValueOf(v.summer).UnsafePointer(),
	} {
		if uintptr(p)%64 != 0 {
			t.Errorf("field %d straddles cache lines", i)
		}
	}
}

func BenchmarkKernels(b *testing.B) {
	needVectors(b)
	v := NewVerifier(112)
	d, p, at := &v.decoder, &v.sums, new(picks)
	for _, k := range []struct {
		name string
		run  func()
	}{
		{"mul", func() { mul(&d.x[0], &d.y[0], &d.y[1]) }},
		{"16 roots", func() { d.power.raise(&d.x, &d.uv) }},
		{"addRows", func() { addRows(&p[0], &v.rows[0], at, at) }},
		{"addPoints", func() { addPoints(&p[0], &p[0], &p[1]) }},
		{"10 doublings", func() { double(&p[0], 10) }},
		{"challenges", func() { v.hasher.challenges(v.signatures[:lanes], 112) }},
	} {
		b.Run(k.name, func(b *testing.B) {
			for b.Loop() {
				k.run()
			}
		})
	}
}
