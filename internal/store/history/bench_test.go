package history

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

var (
	benchRounds  = flag.Uint64("rounds", 86_400, "the length of BenchmarkHistory's chain; a year is 31536000")
	benchShards  = flag.Int("shards", 12, "the shards in its cuts")
	benchEntries = flag.Float64("entries", 634, "the entries that all shards log in a round; by default one for each of 20 billion spends a year")
)

// busyChild returns a round that adds a leaf. Its votes are copies, and signed nothing.
func busyChild(parent chain.Round, withRoots bool) chain.Round {
	r := parent
	r.Frontier, r.Roots, r.Certificate = proof.ExtendHistory(parent.Frontier, parent.Header), nil, sample().Latest().Certificate
	h := &r.Header
	h.Round, h.Leaves, h.Previous, h.History = h.Round+1, h.Leaves+1, parent.Header.Hash(), proof.HistoryRoot(r.Frontier)
	r.Cut = chaintest.Move(parent.Cut, *benchEntries/float64(len(parent.Cut)), rand.New(rand.NewPCG(h.Round, 1)))
	h.Root, h.Cut = h.Previous, r.Cut.Hash()
	if withRoots {
		r.Roots = &proof.Roots{h.Previous}
		h.Root = r.Roots.Root()
	}
	return r
}

func busyHistory(t testing.TB, files disk.FS, shards int, length uint64) *Store {
	s, err := Open(files, chain.Genesis(chaintest.Hash("bench"), 0, proof.EvenCut(shards), proof.EmptyRoots(), 0))
	must(t, err)
	appendBusy(t, s, length)
	return s
}

// appendBusy adds rounds until there are so many.
func appendBusy(t testing.TB, s *Store, length uint64) {
	for latest := s.Latest(); latest.Header.Round < length; {
		batch := make([]chain.Round, min(4096, length-latest.Header.Round))
		for i := range batch {
			latest = busyChild(latest, latest.Header.Round+KeptRoots >= length)
			batch[i] = latest
		}
		must(t, s.Append(batch...))
	}
}

// BenchmarkHistory works on a chain in which every round is busy, on the real disk.
func BenchmarkHistory(b *testing.B) {
	length, files := *benchRounds, disk.OS(b.TempDir())
	s := busyHistory(b, files, *benchShards, length)
	genesis := s.genesis.Block
	b.Logf("a record takes %d bytes", s.view.Load().end/int64(length))
	uncached := func() (bytes int64) {
		for _, f := range []disk.File{s.rounds, s.index, s.roots} {
			size, err := f.Size()
			must(b, err)
			must(b, f.Sync())
			f.DropCache()
			bytes += size
		}
		return bytes
	}
	b.Logf("%d rounds take %d bytes", length, uncached())

	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			uncached()
			must(b, s.Close())
			var err error
			s, err = Open(files, genesis)
			must(b, err)
		}
	})
	b.Run("consistency", func(b *testing.B) {
		for rng := rand.New(rand.NewPCG(1, 1)); b.Loop(); {
			_, err := s.Consistency(rng.Uint64N(length), length)
			must(b, err)
		}
	})
	b.Run("inspect", func(b *testing.B) { // what a backup does, but for the signatures
		for b.Loop() {
			_, err := Inspect(files, genesis, math.MaxUint64, func(chain.Round) error { return nil }, func(_ string, problem error) { b.Error(problem) })
			must(b, err)
		}
	})
	b.Run("copy", func(b *testing.B) { // what a rebuild does, but for the signatures and the network
		for b.Loop() {
			copied, err := Open(disk.OS(b.TempDir()), genesis)
			must(b, err)
			start, count := time.Now(), min(length, 1_000_000)
			for next := uint64(1); next <= count; {
				var batch []chain.Round
				for ; len(batch) < 128 && next <= count; next++ {
					round, err := s.Get(next)
					must(b, err)
					batch = append(batch, round)
				}
				must(b, copied.Append(batch...))
			}
			b.ReportMetric(float64(time.Since(start))/float64(count), "ns/round")
			must(b, copied.Close())
		}
	})
	b.Run("append", func(b *testing.B) {
		for b.Loop() {
			must(b, s.Append(busyChild(s.Latest(), true)))
		}
	})
	must(b, s.Close())
}
