package history

import (
	"reflect"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

var splitRounds = []uint64{7, 8, 30}

// withSplits returns 60 rounds after the sample's genesis, each with new roots.
func withSplits() []chain.Round {
	c := chaintest.New("history", proof.EmptyRoots(), 0)
	for round := uint64(1); round <= 60; round++ {
		parent := c.Latest()
		roots, cut := *parent.Roots, slices.Clone(parent.Cut)
		roots[round] = chaintest.Hash(round)
		if top := &cut[len(cut)-1]; slices.Contains(splitRounds, round) {
			born := proof.ShardCut{Shard: uint16(len(cut)), First: top.First + 10, Last: top.Last}
			top.Last = born.First - 1
			cut = append(cut, born)
		}
		block := parent.Child(parent.Header.Time+1000, cut, &roots, round, nil)
		c.Rounds = append(c.Rounds, chain.Round{Block: block, Certificate: c.Keys.Sign(block.Header).Certificate})
	}
	return c.Rounds
}

// withRoots lists which of the first 40 rounds are not thin.
func withRoots(t *testing.T, s *Store, all []chain.Round) (rounds []uint64) {
	t.Helper()
	for n := uint64(1); n <= 40; n++ {
		got, err := s.Get(n)
		if must(t, err); !got.Thin() {
			rounds = append(rounds, n)
			if !reflect.DeepEqual(got, all[n]) {
				t.Fatalf("round %d came back changed", n)
			}
		}
	}
	return rounds
}

func TestASplitsRootsAreKeptForEver(t *testing.T) {
	keepRoots(t, 5)
	all, files := withSplits(), disk.NewMem()
	must(t, open(t, files).Append(all[1:]...))
	files.Crash(nil)
	if got := withRoots(t, open(t, files), all); !slices.Equal(got, splitRounds) {
		t.Fatalf("rounds %v have roots", got)
	}
}

func TestTheFirstStartPinsTheSplitsThatAnEarlierReleaseStored(t *testing.T) {
	keepRoots(t, 15)
	all, files := withSplits(), disk.NewMem()
	must(t, open(t, files).Append(all[1:16]...))
	files.Kill()
	must(t, files.Remove(SplitsFile))
	must(t, open(t, files).Append(all[16:]...))
	files.Crash(nil)
	if got := withRoots(t, open(t, files), all); !slices.Equal(got, splitRounds) {
		t.Fatalf("rounds %v have roots", got)
	}
}

func TestDamagedRootsOfASplitAreNamedAndMendedFromACopy(t *testing.T) {
	keepRoots(t, 5)
	all, files := withSplits(), disk.NewMem()
	s := open(t, files)
	must(t, s.Append(all[1:]...))
	damage := func() (found int) {
		must(t, InspectSplits(files, []chain.Block{all[7].Block, all[8].Block, all[30].Block}, func(string, error) { found++ }))
		return found
	}
	must(t, files.FlipBit(SplitsFile, (splitSlotAt(len(all[8].Cut))+100)*8))
	if got := withRoots(t, s, all); !slices.Equal(got, []uint64{7, 30}) || damage() != 1 {
		t.Fatalf("rounds %v have roots, and %d are named", got, damage())
	}
	must(t, s.Repair(all[8]))
	must(t, s.Repair(all[9])) // which has as many shards, and must not take the slot
	files.Crash(nil)
	if got := withRoots(t, open(t, files), all); !slices.Equal(got, splitRounds) || damage() != 0 {
		t.Fatalf("once mended, rounds %v have roots, and %d are named", got, damage())
	}
}
