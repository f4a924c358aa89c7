//go:build !purego

package p256

import (
	"math/big"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/sigcheck/edwards"
	"keelstone.example/keelstone/proof"
)

func needVectors(t *testing.T) {
	if !edwards.IFMA {
		t.Skip("this processor has no AVX-512 IFMA")
	}
}

func modP(v *big.Int) *big.Int { return new(big.Int).Mod(v, params.P) }

var (
	// heldLimit is 2.01p, the most that an element may hold.
	heldLimit  = new(big.Int).Div(new(big.Int).Mul(params.P, number(201)), number(100))
	formFactor = new(big.Int).ModInverse(power(260), params.P)
)

// holding returns the limbs of v, which need not be reduced.
func holding(v *big.Int) (l limbs) {
	for i := range l {
		shifted := new(big.Int).Rsh(v, uint(limbBits*i))
		l[i] = shifted.And(shifted, number(limbMask)).Uint64()
	}
	return l
}

// meaning returns the number that a lane stands for, and checks its bounds.
func meaning(t *testing.T, e *element, lane int) *big.Int {
	t.Helper()
	l := e.lane(lane)
	if slices.Max(l[:]) > limbMask || l.number().Cmp(heldLimit) > 0 {
		t.Fatalf("%x is out of bounds", l)
	}
	return modP(new(big.Int).Mul(l.number(), formFactor))
}

// awkwardLimbs are at the multiples of p and the bounds, or have limbs that are
// all zeros or all ones, for the longest carries.
func awkwardLimbs() (all []limbs) {
	for _, v := range []*big.Int{number(1), params.P, plus(params.P, params.P), power(256), power(257), minus(heldLimit, number(1))} {
		all = append(all, holding(minus(v, number(1))), holding(v), holding(plus(v, number(1))))
	}
	for pattern := range uint64(16) {
		for _, top := range []uint64{0, 1<<48 - 1, 1 << 49} {
			all = append(all, limbs{pattern & 1 * limbMask, pattern >> 1 & 1 * limbMask, pattern >> 2 & 1 * limbMask, pattern >> 3 * limbMask, top})
		}
	}
	m := newMaker(20)
	for range 14 {
		all = append(all, holding(m.number()))
	}
	return all
}

func TestFieldAgainstBigIntegers(t *testing.T) {
	needVectors(t)
	operations := map[string]struct {
		kernel func(out, a, b *element)
		want   func(out, a, b *big.Int) *big.Int
	}{
		"add": {add, (*big.Int).Add},
		"sub": {sub, (*big.Int).Sub},
		"mul": {mul, (*big.Int).Mul},
		"fourth power": {
			func(out, a, _ *element) {
				four := [4]element{3: *a}
				squareFour(&four, 2)
				*out = four[3]
			},
			func(out, a, _ *big.Int) *big.Int { return out.Exp(a, number(4), nil) },
		},
	}
	for group := range slices.Chunk(awkwardLimbs(), lanes) {
		var a, out element
		for lane, l := range group {
			a.setLane(lane, l)
		}
		zeros, odd := a.classify()
		for lane, l := range group {
			v := meaning(t, &a, lane)
			if (zeros>>lane&1 == 1) != (v.Sign() == 0) || uint(odd>>lane&1) != v.Bit(0) {
				t.Errorf("%x in lane %d: zeros %08b, odd %08b", l, lane, zeros, odd)
			}
		}
		for _, other := range awkwardLimbs() {
			b := broadcast(other)
			for name, operation := range operations {
				operation.kernel(&out, &a, &b)
				for lane, l := range group {
					want := modP(operation.want(new(big.Int), meaning(t, &a, lane), meaning(t, &b, lane)))
					if meaning(t, &out, lane).Cmp(want) != 0 {
						t.Fatalf("%s of %x and %x", name, l, other)
					}
				}
			}
		}
	}
}

// scaled returns [log]G in every lane, with a different awkward Z in each.
func scaled(m maker, log int64) (p point) {
	x, y, z := number(0), number(1), number(0)
	if log != 0 {
		xy := timesG(number(log)).Bytes()
		x, y, z = numberOf(xy[1:33]), numberOf(xy[33:]), number(1)
	}
	scales := slices.DeleteFunc(awkwardLimbs(), func(l limbs) bool { return modP(l.number()).Sign() == 0 })
	for lane := range lanes {
		scale := scales[m.IntN(len(scales))].number()
		for e, v := range map[*element]*big.Int{&p.x: x, &p.y: y, &p.z: z} {
			held := modP(new(big.Int).Mul(v, scale))
			if lane%2 == 1 {
				held.Add(held, params.P)
			}
			e.setLane(lane, holding(held))
		}
	}
	return p
}

func expectLane(t *testing.T, p *point, lane int, log int64) {
	t.Helper()
	for _, e := range []*element{&p.x, &p.y, &p.z} {
		meaning(t, e, lane)
	}
	if !slices.Equal(p.export(lane).Bytes(), timesG(number(log)).Bytes()) {
		t.Fatalf("lane %d is not [%d]G", lane, log)
	}
}

func TestAdditionsAreComplete(t *testing.T) {
	needVectors(t)
	m := newMaker(21)
	for a := int64(-4); a <= 4; a++ {
		for b := int64(-4); b <= 4; b++ {
			p, q := scaled(m, a), scaled(m, b)
			addPoints(&q, &p, &q)
			for lane := range lanes {
				expectLane(t, &q, lane, a+b)
			}
			if b == 0 {
				continue
			}

			c := new(vector)
			c.decode([]proof.P256Key{keyOf(timesG(number(b)))}, []bool{false})
			addAffine(&p, &c.points[0], 0b1111_0000)
			for lane := range lanes / 2 {
				expectLane(t, &p, lane, a+b)
				expectLane(t, &p, lanes/2+lane, a-b)
			}
		}
	}
}

func TestThreeZerosAreNotInfinity(t *testing.T) {
	needVectors(t)
	if mask := new(point).atInfinity(); mask != 0 {
		t.Errorf("lanes %08b pass", mask)
	}
}
