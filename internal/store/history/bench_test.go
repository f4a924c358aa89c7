package history

import (
	"math/rand/v2"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/sys/disk"
)

// BenchmarkOneDay works on a day of busy one-second rounds, on the real disk.
func BenchmarkOneDay(b *testing.B) {
	const day = 86_400
	files := disk.OS(b.TempDir())
	s, latest := open(b, files), sample().Rounds[0]
	next := func() chain.Round {
		roots := *latest.Roots
		roots[0] = chaintest.Hash(latest.Header.Round)
		latest = chain.Round{Block: latest.Child(0, latest.Cut, &roots, latest.Header.Leaves+1, nil), Certificate: sample().Latest().Certificate}
		return latest
	}
	for range day / 100 {
		batch := make([]chain.Round, 100)
		for i := range batch {
			batch[i] = next()
		}
		must(b, s.Append(batch...))
	}
	b.Logf("%d bytes a round", s.view.Load().end/day)
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			must(b, s.Close())
			s = open(b, files)
		}
	})
	b.Run("consistency", func(b *testing.B) {
		for rng := rand.New(rand.NewPCG(1, 1)); b.Loop(); {
			_, err := s.Consistency(rng.Uint64N(day), day)
			must(b, err)
		}
	})
	b.Run("append", func(b *testing.B) {
		for b.Loop() {
			must(b, s.Append(next()))
		}
	})
	must(b, s.Close())
}
