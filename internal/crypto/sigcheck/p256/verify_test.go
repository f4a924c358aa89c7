package p256

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"testing"

	"filippo.io/nistec"

	"keelstone.example/keelstone/proof"
)

// curves returns a new one of each kind that this processor can run.
func curves() map[string]curve {
	all := map[string]curve{"portable": newPortable()}
	best := newCurve()
	if _, isPortable := best.(*portable); !isPortable {
		all["vector"] = best
	}
	return all
}

func eachCurve(t *testing.T, test func(*testing.T, curve)) {
	for name, c := range curves() {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

func checksOf(examples []example) []Check {
	checks := make([]Check, len(examples))
	for i := range examples {
		checks[i] = examples[i].Check
	}
	return checks
}

func expect(t *testing.T, verify func([]Check, []bool), examples []example) {
	t.Helper()
	valid := make([]bool, len(examples))
	for i := range valid {
		valid[i] = !examples[i].valid
	}
	verify(checksOf(examples), valid)
	for i, e := range examples {
		if valid[i] != e.valid {
			t.Errorf("%d of %d (%s): valid is %v for %x", i, len(examples), e.name, valid[i], encodeCheck(e.Check))
			return
		}
	}
}

func verifyEach(checks []Check, valid []bool) {
	for i, c := range checks {
		valid[i] = c.Key.Verify(c.Digest, c.Signature)
	}
}

// metered counts a curve's work, and can change its tuning.
type metered struct {
	curve
	tuned          tuning
	summed, singly int
}

func meter(c curve) *metered { return &metered{curve: c, tuned: c.tuning()} }

func (m *metered) tuning() tuning { return m.tuned }

func (m *metered) sum(t terms) *nistec.P256Point {
	m.summed += t.long - 1
	return m.curve.sum(t)
}

func (m *metered) checkSingly(equations []equation, valid []bool) {
	m.singly += len(equations)
	m.curve.checkSingly(equations, valid)
}

var edgeCases = sync.OnceValue(func() []example {
	m := newMaker(1)
	return slices.Concat(rangeCases(m), collisionCases(m), flippedBits(m))
})

func validOnly(examples []example) []example {
	return slices.DeleteFunc(slices.Clone(examples), func(e example) bool { return !e.valid })
}

func TestSingleCheckOnEdgeCases(t *testing.T) { expect(t, verifyEach, edgeCases()) }

// The standard library is a second opinion on the cases, and shows that the rule
// only ever refuses more than ECDSA does.
func TestRuleIsECDSAWithOneR(t *testing.T) {
	for _, e := range edgeCases() {
		isECDSA := false
		if e.Key.Usable() {
			key := must(ecdsa.ParseUncompressedPublicKey(elliptic.P256(), pointOf(e.Key).Bytes()))
			isECDSA = ecdsa.Verify(key, e.Digest[:], numberOf(e.Signature[:32]), numberOf(e.Signature[32:]))
		}
		normal, err := e.Key.Normalize(e.Digest, e.Signature)
		if e.name == "R.x = r + n" {
			if !isECDSA || err == nil {
				t.Errorf("%s: ECDSA says %v, and Normalize %v", e.name, isECDSA, err)
			}
		} else if isECDSA != (err == nil) || isECDSA != e.Key.Verify(e.Digest, normal) || e.valid != (isECDSA && normal == e.Signature) {
			t.Errorf("%s: valid is %v, ECDSA says %v, and Normalize %x, %v", e.name, e.valid, isECDSA, normal, err)
		}
	}
}

func TestBatchesOnEdgeCases(t *testing.T) {
	eachCurve(t, func(t *testing.T, c curve) {
		v := newVerifier(c)
		for _, size := range []int{7, 100, len(edgeCases())} {
			for batch := range slices.Chunk(edgeCases(), size) {
				expect(t, v.verify, batch)
			}
		}
	})
}

// Single checks would quietly correct a sum that failed wrongly.
func TestSumsAloneAcceptValidEdgeCases(t *testing.T) {
	eachCurve(t, func(t *testing.T, c curve) {
		m := meter(c)
		m.tuned = tuning{sumFrom: 1}
		v, valid := newVerifier(m), validOnly(edgeCases())
		for _, size := range []int{5, 150, len(valid)} {
			for batch := range slices.Chunk(valid, size) {
				expect(t, v.verify, batch)
			}
		}
		expect(t, v.verify, slices.Repeat(valid[:1], 300))
		if m.singly > 0 {
			t.Errorf("%d were checked singly", m.singly)
		}
	})
}

// Random coefficients keep a sum from meeting most collisions, so this gives the
// curves terms of its own choice.
func TestSumsOfEqualAndOppositePoints(t *testing.T) {
	m := newMaker(2)
	d := m.number()
	logs := []*big.Int{number(1), number(-1), number(2), number(256), d, negated(d), product(d, number(2))}
	var encoded []proof.P256Key
	for _, log := range logs {
		encoded = append(encoded, keyOf(timesG(log)))
	}
	multipliers := append(awkwardNumbers(), number(0), m.number(), m.number())

	eachCurve(t, func(t *testing.T, c curve) {
		c.decode(encoded, make([]bool, len(encoded)))
		for _, size := range slices.Repeat([]int{1, 2, 3, 8, 30, 100, 200, 400, 1500}, 4) {
			few := []*big.Int{multipliers[m.IntN(len(multipliers))], multipliers[m.IntN(len(multipliers))]}
			var all []term
			want := number(0)
			for range size {
				k, point := few[m.IntN(len(few))], m.IntN(len(logs))
				all = append(all, term{newMultiplier(scalarOf(k)), point})
				want = plus(want, product(k, logs[point]))
			}
			if got := c.sum(terms{all, size}); !slices.Equal(got.Bytes(), timesG(want).Bytes()) {
				t.Fatalf("%d terms times %x: wrong sum", size, few)
			}
			all = append(all, term{newMultiplier(scalarOf(negated(want))), 0})
			if c.sum(terms{all, size + 1}).IsInfinity() == 0 {
				t.Fatalf("%d terms times %x, less their sum, are not zero", size, few)
			}
		}
	})
}

func TestErrorsThatCancelAreRefused(t *testing.T) {
	m := newMaker(3)
	batch := m.honest(100)
	// The two have one s, so moving one digest up and the other down moves their
	// equations by opposite points.
	e := m.number()
	c := signed(m.number(), m.number(), e)
	for _, step := range []int64{1, -1} {
		c.Digest = proof.Hash(bytesOf(plus(e, number(step))))
		batch = append(batch, example{c, "one of a cancelling pair", false})
	}
	eachCurve(t, func(t *testing.T, c curve) {
		unprobed := meter(c)
		unprobed.tuned.dearSums = false
		expect(t, newVerifier(unprobed).verify, batch)
	})
}

func TestCoefficientsAreFreshAndFull(t *testing.T) {
	v, checks := newVerifier(newCurve()), checksOf(newMaker(4).honest(100))
	seen := map[scalar]bool{}
	var union scalar
	for range 2 {
		for _, e := range v.prepare(checks) {
			seen[e.coefficient] = true
			for i, word := range e.coefficient {
				union[i] |= word
			}
		}
	}
	if len(seen) != 200 || union != scalarOf(minus(power(127), number(1))) {
		t.Errorf("%d distinct of 200, with the bits %x", len(seen), union)
	}
}

// The soundness of a sum, and the completeness of additions, hold only on the curve.
func TestOnlyCurvePointsReachEquations(t *testing.T) {
	eachCurve(t, func(t *testing.T, c curve) {
		v := newVerifier(c)
		for batch := range slices.Chunk(checksOf(edgeCases()), maxBatch) {
			v.prepare(batch)
			for i, encoded := range v.encoded[:1+2*len(batch)] {
				if v.onCurve[i] != encoded.Usable() {
					t.Fatalf("%v: on the curve is %v", encoded, v.onCurve[i])
				}
			}
			for _, e := range v.prepare(batch) {
				if !v.onCurve[e.key] || !v.onCurve[e.r] {
					t.Fatalf("%x has an equation", encodeCheck(batch[e.index]))
				}
			}
		}
	})
}

func TestOneForgeryAtEveryPlace(t *testing.T) {
	honest := newMaker(5).honest(70)
	eachCurve(t, func(t *testing.T, c curve) {
		eager := meter(c)
		eager.tuned = tuning{sumFrom: 8}
		v := newVerifier(eager)
		for i := range honest {
			batch := slices.Clone(honest)
			batch[i] = forged(batch[i])
			expect(t, v.verify, batch)
		}
	})
}

// A wrong sum for a half would only send it to be checked singly.
func TestHalvesHaveTheirOwnSums(t *testing.T) {
	batch := newMaker(13).honest(21)
	batch[2], batch[17] = forged(batch[2]), forged(batch[17])
	eachCurve(t, func(t *testing.T, c curve) {
		v := newVerifier(c)
		equations := v.prepare(checksOf(batch))
		for i, half := range v.halve(part{equations, v.sum(equations)}) {
			if half.sum.Equal(v.sum(half.equations)) == 0 {
				t.Errorf("half %d has the wrong sum", i)
			}
		}
	})
}

func TestForgeriesCostBoundedWork(t *testing.T) {
	const size = 1024
	honest := newMaker(6).honest(size)
	for _, test := range []struct {
		name           string
		isForged       func(i int) bool
		summed, singly int
	}{
		{"none", func(int) bool { return false }, size, maxProbe},
		{"a tenth", func(i int) bool { return i%10 == 3 }, 2 * size, size},
		{"a hundredth", func(i int) bool { return i%100 == 3 }, 2 * size, size},
		{"the last tenth", func(i int) bool { return i > size*9/10 }, 2 * size, size},
		{"all", func(int) bool { return true }, size, size},
	} {
		batch := slices.Clone(honest)
		for i := range batch {
			if test.isForged(i) {
				batch[i] = forged(batch[i])
			}
		}
		eachCurve(t, func(t *testing.T, c curve) {
			m := meter(c)
			expect(t, newVerifier(m).verify, batch)
			if m.summed > test.summed || m.singly > test.singly {
				t.Errorf("%s forged: %d summed and %d checked singly", test.name, m.summed, m.singly)
			}
		})
	}
}

func TestDearSumsAreNotWastedOnForgeries(t *testing.T) {
	batch := newMaker(12).honest(256)
	for i := range batch {
		batch[i] = forged(batch[i])
	}
	m := meter(newPortable())
	expect(t, newVerifier(m).verify, batch)
	if m.summed > 0 {
		t.Errorf("%d were summed", m.summed)
	}
}

func TestVerifyTakesAnyNumberConcurrently(t *testing.T) {
	examples := slices.Repeat(newMaker(7).honest(50), 90)
	for _, i := range []int{8, 1024, maxBatch, 2 * maxBatch} {
		examples[i] = forged(examples[i])
	}
	var group sync.WaitGroup
	for _, size := range []int{0, 1, 8, 9, 15, 16, 17, 33, 64, maxBatch, maxBatch + 1, 2*maxBatch + 1} {
		group.Go(func() { expect(t, Verify, examples[:size]) })
	}
	group.Wait()
}

func TestScalarsAgainstBigIntegers(t *testing.T) {
	m := newMaker(8)
	numbers := append(awkwardNumbers(), number(0), m.number(), m.number())
	for _, a := range numbers {
		for _, b := range numbers {
			sum, other := scalarOf(a), scalarOf(b)
			var quotient scalar
			quotient.mul(&sum, &other)
			sum.add(&other)
			if sum != scalarOf(modN(plus(a, b))) || quotient != scalarOf(over(product(a, b), power(256))) {
				t.Fatalf("%x and %x: sum %x, product %x", a, b, sum, quotient)
			}
		}
	}
}

// FuzzVerify reads its input as steps that each add checks to a batch. Most bytes
// would only be refused for their form, so steps build on the edge cases, and on
// keys and multipliers small enough to collide.
func FuzzVerify(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 1, 0, 9, 40, 2, 1, 1, 255, 3, 0, 77, 1, 4, 2, 2, 9}, uint8(0))
	f.Add([]byte{1, 5, 200, 63, 1, 6, 0, 63, 3, 9, 100, 128}, uint8(9))
	f.Add(append([]byte{5, 0, 0, 0}, encodeCheck(newMaker(9).honest(1)[0].Check)...), uint8(2))
	cases, valid, awkward := checksOf(edgeCases()), checksOf(validOnly(edgeCases())), awkwardNumbers()
	all := curves()
	v := newVerifier(nil)

	f.Fuzz(func(t *testing.T, steps []byte, sumFrom uint8) {
		checks := []Check{valid[0]}
		for len(steps) >= 4 && len(checks) < 150 {
			kind, a, b, c := steps[0]%6, int(steps[1]), int(steps[2]), int(steps[3])
			steps = steps[4:]
			smallA, smallB, smallC := number(int64(int8(a)|1)), number(int64(int8(b))), number(int64(int8(c)|1))
			switch {
			case kind == 0:
				checks = append(checks, cases[(a<<8|b)%len(cases)])
			case kind == 1:
				checks = append(checks, valid[(a<<8|b)%(len(valid)-64):][:c%64]...)
			case kind == 2:
				u2 := awkward[c%len(awkward)]
				checks = append(checks, withMultipliers(timesG(smallA), product(smallB, u2), u2).Check)
			case kind == 3:
				changed := encodeCheck(checks[a%len(checks)])
				changed[b%checkSize] ^= byte(c)
				checks = append(checks, decodeCheck(changed))
			case kind == 4:
				checks = append(checks, signed(smallA, smallC, modN(smallB)))
			case len(steps) >= checkSize:
				checks = append(checks, decodeCheck(steps))
				steps = steps[checkSize:]
			}
		}

		want, got := make([]bool, len(checks)), make([]bool, len(checks))
		verifyEach(checks, want)
		for name, c := range all {
			v.curve = &metered{curve: c, tuned: tuning{sumFrom: 1 + int(sumFrom/2), dearSums: sumFrom%2 == 1}}
			v.verify(checks, got)
			if !slices.Equal(got, want) {
				t.Errorf("%s says %v, and single checks %v", name, got, want)
			}
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	honest := newMaker(10).honest(maxBatch)
	run := func(name string, verify func([]Check, []bool), size, forgeries int) {
		batch := slices.Clone(honest[:size])
		for _, i := range newMaker(11).Perm(size)[:forgeries] {
			batch[i] = forged(batch[i])
		}
		checks, valid := checksOf(batch), make([]bool, size)
		b.Run(fmt.Sprintf("%s/size=%d/forged=%d", name, size, forgeries), func(b *testing.B) {
			for b.Loop() {
				verify(checks, valid)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*size), "µs/check")
		})
	}

	// The library is given its key already decompressed.
	key := must(ecdsa.ParseUncompressedPublicKey(elliptic.P256(), pointOf(honest[0].Key).Bytes()))
	r, s := numberOf(honest[0].Signature[:32]), numberOf(honest[0].Signature[32:])
	run("ecdsa", func(checks []Check, valid []bool) { valid[0] = ecdsa.Verify(key, checks[0].Digest[:], r, s) }, 1, 0)
	run("single", verifyEach, 64, 0)
	for name, c := range curves() {
		v := newVerifier(c)
		for _, size := range []int{1, 8, 16, 32, 64, 128, 256, 512, 1024, 2048} {
			run(name, v.verify, size, 0)
		}
		for _, forgeries := range []int{1, 4, 16, 102, 1024} {
			run(name, v.verify, 1024, forgeries)
		}
		run(name, v.verify, 256, 26)
		run(name, v.verify, 64, 6)
	}
}
