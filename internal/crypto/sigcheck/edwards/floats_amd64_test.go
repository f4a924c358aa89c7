//go:build !purego

package edwards

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

// floatOffsets are the powers of two of the floats' units, and then of the prime.
var floatOffsets = [7]int{0, 43, 85, 128, 170, 213, 255}

// The bounds of gen/fma.go, in halves of the next float's unit.
var productHalves, elementHalves = [6]int64{1, 1, 1, 1, 1, 1}, [6]int64{2, 2, 2, 2, 2, 4}

func floatBound(i int, halves [6]int64) int64 {
	bound := halves[i] << (floatOffsets[i+1] - floatOffsets[i] - 1)
	return bound + bound>>7
}

// extremeFloats mostly draws the largest magnitudes, with signs that make whole columns agree, and low bits that any rounding would lose.
func extremeFloats(rng *rand.Rand, halves [6]int64) (f floats) {
	for lane := range lanes {
		style := rng.IntN(5)
		for i := range f {
			bound := floatBound(i, halves)
			n := []int64{bound, -bound, bound * int64(1-i%2*2), bound * (1 - 2*rng.Int64N(2)), rng.Int64N(2*bound) - bound}[style]
			f[i][lane] = math.Ldexp(float64(n-n/bound*rng.Int64N(1<<rng.IntN(20))), floatOffsets[i])
		}
	}
	return f
}

// value also checks that the floats are whole units, within their bounds.
func (f *floats) value(t *testing.T, lane int, halves [6]int64) *big.Int {
	t.Helper()
	sum := new(big.Int)
	for i := range f {
		units := math.Ldexp(f[i][lane], -floatOffsets[i])
		if units != math.Trunc(units) || math.Abs(units) > float64(floatBound(i, halves)) {
			t.Fatalf("float %d is %v units", i, units)
		}
		sum.Add(sum, new(big.Int).Lsh(big.NewInt(int64(units)), uint(floatOffsets[i])))
	}
	return mod(sum)
}

func TestFloatsAreExactAtTheirBounds(t *testing.T) {
	rng := needVectors(t)
	for range 3000 {
		in, integers := [2]floats{extremeFloats(rng, elementHalves), extremeFloats(rng, elementHalves)}, extremeElement(rng)
		var product floats
		var squares [2]floats
		var back element
		mulFMA(&product, &in[0], &in[1])
		squarePairFMA(&squares, &in, 1)
		back.setFloats(&in[0])
		converted := toFloats(&integers)
		for lane := range lanes {
			a, b := in[0].value(t, lane, elementHalves), in[1].value(t, lane, elementHalves)
			expect(t, "setFloats", &back, lane, a)
			expect(t, "set", &integers, lane, converted.value(t, lane, elementHalves))
			for want, got := range map[*big.Int]*floats{times(a, b): &product, times(a, a): &squares[0], times(b, b): &squares[1]} {
				if got.value(t, lane, productHalves).Cmp(want) != 0 {
					t.Fatalf("lane %d of a product of %v is not %x", lane, in, want)
				}
			}
		}
	}
}

// The integer formulas have their own test, and the floats must give the very same coordinates.
func TestFloatFormulasAtTheirBounds(t *testing.T) {
	rng, c := needVectors(t), newFloatCurve()
	extremePoint := func() (f floatPoint, p point) {
		f = floatPoint{extremeFloats(rng, elementHalves), extremeFloats(rng, elementHalves), extremeFloats(rng, productHalves), extremeFloats(rng, productHalves)}
		c.export(&p, &f)
		return f, p
	}
	same := func(what string, got *floatPoint, want *point) {
		for lane := range lanes {
			expect(t, what+" Y-X", &want.minus, lane, got.minus.value(t, lane, elementHalves))
			expect(t, what+" Y+X", &want.plus, lane, got.plus.value(t, lane, elementHalves))
			expect(t, what+" Z", &want.z, lane, got.z.value(t, lane, productHalves))
			expect(t, what+" T", &want.t, lane, got.t.value(t, lane, productHalves))
		}
	}
	for range 1000 {
		got, want := extremePoint()
		other, integerOther := extremePoint()
		c.add(&got, &other)
		addPoints(&want, &want, &integerOther)
		same("addPoints", &got, &want)

		got, want = extremePoint()
		doublings := 1 + rng.IntN(3)
		c.double(&got, doublings)
		double(&want, doublings)
		same("double", &got, &want)

		got, want = extremePoint()
		minus, plus, t2d := extremeElement(rng), extremeElement(rng), extremeElement(rng)
		var negated element
		sub(&negated, &zero, &t2d)
		var rows [2 * lanes]row
		var at picks
		for i := range lanes {
			rows[2*i] = row{minus: minus.lane(i), plus: plus.lane(i), t2d: t2d.lane(i)}
			rows[2*i+1] = row{minus: plus.lane(i), plus: minus.lane(i), t2d: negated.lane(i)}
			at[i] = rng.Uint32N(2 * lanes)
		}
		c.setRows(rows[:])
		c.addRows(&got, &at, &at)
		addRows(&want, &rows[0], &at, &at)
		same("addRows", &got, &want)
	}
}
