package sigcheck

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"

	"keelstone.example/keelstone/proof"
)

// vectorPaths runs a test with each set of vector kernels that this processor has.
var vectorPaths = func(*testing.T, func(*testing.T)) {}

// onEachPath runs test with each checker that this processor has.
func onEachPath(t *testing.T, test func(t *testing.T)) {
	vectorPaths(t, test)
	defer func(was checker) { check = was }(check)
	check = checkWithLibrary
	t.Run("library", test)
}

var verdicts sync.Map

// reference is the verdict that Spends must give.
func reference(s *proof.Spend) bool {
	if known, ok := verdicts.Load(*s); ok {
		return known.(bool)
	}
	valid := s.Verify(network) == nil
	verdicts.Store(*s, valid)
	return valid
}

// expectReference checks one batch, and returns how many spends were valid.
func expectReference(t testing.TB, spends []proof.Spend) (valid int) {
	t.Helper()
	ids, ok := make([]proof.Hash, len(spends)), slices.Repeat([]bool{true}, len(spends))
	Spends(network, flatten(spends), ids, ok)
	for i := range spends {
		if s := &spends[i]; ok[i] != reference(s) || s.CheckFormat() == nil && ids[i] != s.StateID() {
			t.Errorf("spend %d of %d, %x: got %v with ID %v, want %v with ID %v", i, len(spends), s[:], ok[i], ids[i], reference(s), s.StateID())
			break
		}
		if ok[i] {
			valid++
		}
	}
	return valid
}

func expectValid(t testing.TB, spends []proof.Spend, want int) {
	t.Helper()
	if got := expectReference(t, spends); got != want {
		t.Errorf("%d of %d spends are valid, want %d", got, len(spends), want)
	}
}

func TestOrdinarySigner(t *testing.T) {
	m := newMaker(0)
	seed := m.hash()
	key := ed25519.NewKeyFromSeed(seed[:])
	var spends []proof.Spend
	for range 20 {
		spends = append(spends, proof.SignSpend(network, key, m.hash(), m.hash()), proof.SignSpend(m.hash(), key, m.hash(), m.hash()))
	}
	onEachPath(t, func(t *testing.T) { expectValid(t, spends, 20) })
}

func TestEdgeCases(t *testing.T) {
	m := newMaker(1)
	valid, invalid := m.edgeCases()
	ordinary := m.honest(20, 0.2)
	onEachPath(t, func(t *testing.T) {
		expectValid(t, valid, len(valid))
		expectValid(t, invalid, 0)
		all := slices.Concat(valid, invalid)
		m.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		expectValid(t, all, len(valid))
		for i, s := range all {
			expectReference(t, all[i:i+1])
			expectReference(t, slices.Insert(slices.Clone(ordinary), i%len(ordinary), s))
		}
	})
}

func TestEveryBitMatters(t *testing.T) {
	original := newMaker(2).honest(1, 0)[0]
	var spends []proof.Spend
	for bit := range 8 * proof.SpendSize {
		s := original
		s[bit/8] ^= 1 << (bit % 8)
		spends = append(spends, s, original)
	}
	onEachPath(t, func(t *testing.T) { expectValid(t, spends, len(spends)/2) })
}

func TestSizesAndForgedShares(t *testing.T) {
	m := newMaker(3)
	pool := m.honest(4100, 0.2)
	sizes := []int{63, 64, 65, 159, 160, 161, 257, 318, 319, 320, 1000, 2047, 2048, 2049, 4100}
	for n := range 35 {
		sizes = append(sizes, n)
	}
	onEachPath(t, func(t *testing.T) {
		for _, n := range sizes {
			for _, bad := range []int{0, 1, 2, 5, n / 10, n} {
				spends := slices.Clone(pool[:n])
				for _, i := range m.Perm(n)[:min(bad, n)] {
					spends[i] = forged(spends[i])
				}
				expectValid(t, spends, max(0, n-bad))
			}
		}
	})
}

func TestForgeriesAtEveryPlace(t *testing.T) {
	pool := newMaker(4).honest(140, 0.2)
	onEachPath(t, func(t *testing.T) {
		for i := range pool {
			spends := slices.Clone(pool)
			spends[i] = forged(spends[i])
			expectValid(t, spends, len(pool)-1)
		}
	})
}

// With equal coefficients, the errors in these pairs would cancel.
func TestErrorsThatCancel(t *testing.T) {
	m := newMaker(5)
	onEachPath(t, func(t *testing.T) {
		for _, busyShare := range []float64{0, 1} {
			for _, gap := range []int{1, 2, 8, 16, 64} {
				spends, delta := m.honest(100, busyShare), m.scalar()
				spends[0] = shifted(spends[0], delta)
				spends[gap] = shifted(spends[gap], edwards25519.NewScalar().Negate(delta))
				expectValid(t, spends, 98)
			}
		}
	})
}

func TestOneSpendRepeated(t *testing.T) {
	s := newMaker(6).honest(1, 0)[0]
	onEachPath(t, func(t *testing.T) {
		expectValid(t, slices.Repeat([]proof.Spend{s}, 2048), 2048)
		expectValid(t, slices.Repeat([]proof.Spend{forged(s)}, 2048), 0)
	})
}

func TestConcurrentCalls(t *testing.T) {
	onEachPath(t, func(t *testing.T) {
		var group sync.WaitGroup
		for seed := range byte(6) {
			group.Go(func() {
				m := newMaker(10 + seed)
				spends := m.honest(150, 0.2)
				for bad := range 8 {
					expectValid(t, spends, len(spends)-bad)
					spends[17*bad] = forged(spends[17*bad])
				}
			})
		}
		group.Wait()
	})
}

func TestMisusePanics(t *testing.T) {
	for _, c := range []struct{ bytes, ids, verdicts int }{{proof.SpendSize + 1, 2, 2}, {proof.SpendSize, 0, 1}, {proof.SpendSize, 1, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("no panic")
				}
			}()
			Spends(network, make([]byte, c.bytes), make([]proof.Hash, c.ids, 2), make([]bool, c.verdicts, 2))
		})
	}
}

// FuzzSpends builds a batch from a script, since random bytes are never a valid
// spend. Each four bytes pick a prepared spend, and may damage or repeat it. The
// raw bytes are spends too.
func FuzzSpends(f *testing.F) {
	m := newMaker(7)
	valid, invalid := m.edgeCases()
	pool := slices.Concat(m.honest(64, 0.3), valid)
	f.Add([]byte{0, 0, 0, 0}, []byte{})
	f.Add([]byte{1, 1, 70, 1, 2, 2, 200, 0, 3, 3, 9, 9, 4, 4, 77, 0}, flatten(invalid[:2]))
	f.Add([]byte{0, 2, 255, 0, 100, 2, 255, 0}, flatten(valid[64:66]))
	f.Fuzz(func(t *testing.T, script, raw []byte) {
		defer verdicts.Clear()
		var spends []proof.Spend
		for ; len(script) >= 4 && len(spends) < 512; script = script[4:] {
			pick, at, value := int(script[0]), int(script[2]), script[3]
			s := pool[pick%len(pool)]
			switch script[1] % 8 {
			case 1:
				s[at%len(s)] ^= value
			case 2:
				spends = append(spends, pool[pick%len(pool):min(pick+at, len(pool))]...)
			case 3:
				s = invalid[(pick<<8|at)%len(invalid)]
			case 4: // another spend's key, R or s
				field := []int{proof.SpendOwnerOffset, proof.SpendSignatureOffset, scalarOffset}[value%3]
				copy(s[field:field+32], pool[at%len(pool)][field:])
			}
			spends = append(spends, s)
		}
		for ; len(raw) >= proof.SpendSize; raw = raw[proof.SpendSize:] {
			spends = append(spends, proof.Spend(raw))
		}
		for i := range spends {
			if spends[i][0] == proof.SpendVersion2 { // it would be longer, and leave the batch cut short
				spends[i][0]++
			}
		}
		onEachPath(t, func(t *testing.T) { expectReference(t, spends) })
	})
}
