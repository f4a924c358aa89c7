//go:build !purego

package sigcheck

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"keelstone.example/keelstone/internal/crypto/sigcheck/edwards"
	"keelstone.example/keelstone/proof"
)

func asMessage(spend proof.Spend) Signed {
	key := proof.PublicKey(spend[proof.SpendOwnerOffset:])
	return Signed{key, proof.AppendSpendMessage(nil, network, spend.StateID(), spend.Payload()), proof.Signature(spend[proof.SpendSignatureOffset:])}
}

func withTables(t testing.TB, signed []Signed) *regulars {
	if !edwards.Supported {
		t.Skip("tables need AVX2")
	}
	r := &regulars{signers: map[proof.PublicKey]signer{}}
	for _, s := range signed {
		if !r.signers[s.Key].earned {
			r.signers[s.Key] = signer{earned: true}
			r.build(s.Key)
		}
	}
	return r
}

func TestATableChangesNoVerdict(t *testing.T) {
	m := newMaker(10)
	valid, invalid := m.edgeCases()
	var all []Signed
	for _, spend := range slices.Concat(valid, invalid) {
		all = append(all, asMessage(spend))
	}
	const lengths = 512
	key := m.point(3)
	for length := range lengths {
		s := m.signMessage(key, m.point(length%len(torsion)), length)
		flipped := s
		flipped.Signature[length/8] ^= 1 << (length % 8)
		all = append(all, s, flipped)
	}
	m.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	r := withTables(t, all)
	onEachPath(t, func(t *testing.T) {
		for _, size := range []int{1, 3, 8, 9, 17, maxTabled} {
			passed := 0
			for batch := range slices.Chunk(all, size) {
				got := make([]bool, len(batch))
				r.check(batch, got, func([]Signed, []bool) {}) // a key with no table can sign nothing
				for i, s := range batch {
					if got[i] != s.Key.Verify(s.Message, s.Signature) {
						t.Fatalf("in a batch of %d, the verdict on %x is %t", size, s, got[i])
					}
					if got[i] {
						passed++
					}
				}
			}
			if passed != len(valid)+lengths {
				t.Errorf("%d are valid, not %d", passed, len(valid)+lengths)
			}
		}
	})
}

func TestOnlyAKeyThatSignsOftenHasATable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, r := newMaker(11), withTables(t, nil)
		sound, other := m.signMessage(m.point(0), m.point(0), 60), m.point(0).encoded
		hasTableAfter := func(s Signed, times int) bool {
			for range times {
				r.check([]Signed{s}, make([]bool, 1), checkMessages)
			}
			synctest.Wait()
			return r.signers[s.Key].table != nil
		}
		if hasTableAfter(Signed{sound.Key, nil, sound.Signature}, regularAfter) || hasTableAfter(sound, regularAfter-1) {
			t.Error("it has a table too soon")
		}
		if !hasTableAfter(sound, 1) {
			t.Error("it has no table")
		}
		for range 2 * regularsPeriod {
			r.mu.Lock()
			r.count(other)
			r.mu.Unlock()
		}
		if hasTableAfter(sound, 1) || r.tables != 1 {
			t.Errorf("it has kept its table through a period of silence, or %d are counted", r.tables)
		}
	})
}

func BenchmarkOneSigner(b *testing.B) {
	m := newMaker(12)
	key, all := m.point(0), make([]Signed, 1024)
	for i := range all {
		all[i] = m.signMessage(key, m.point(0), 120)
	}
	r, valid := withTables(b, all), make([]bool, len(all))
	for _, size := range []int{1, 4, 16, maxTabled} {
		run := func(name string, check func([]Signed, []bool)) {
			b.Run(fmt.Sprint(size, "/", name), func(b *testing.B) {
				for i := 0; i < b.N; i += size {
					check(all[i%len(all):][:size], valid)
				}
			})
		}
		run("batch", checkMessages)
		run("table", func(s []Signed, valid []bool) { r.check(s, valid, checkMessages) })
	}
}
