package leafstore

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// load is one of the measured loads, scaled down.
type load struct {
	subtrees, leaves, partition int
	size                        func(round int) int
}

// play runs from the first round after a genesis. It returns what each round
// wrote, and checks the memory after it.
func (l load) play(t *testing.T, rounds int) (s *Store, written []int64) {
	rng, last := newRand(12), uint8(l.subtrees-1)
	s = open(t, disk.NewMem(), Options{MinMemtable: 1, PartitionLeaves: l.partition, BlockPages: 4})
	must(t, s.FillFrom(0, last, 0, genesis.Generated{Leaves: uint64(l.leaves * 256 / l.subtrees)}.Scan))
	for round := 1; round <= rounds; round++ {
		leaves := make([]proof.Leaf, l.size(round))
		for i := range leaves {
			order.PutUint64(leaves[i].ID[:], rng.Uint64())
			leaves[i].ID[0], leaves[i].Round = byte(rng.IntN(l.subtrees)), uint64(round)
		}
		slices.SortFunc(leaves, byID)
		before := s.Stats().BytesWritten
		must(t, s.Append(0, last, uint64(round), leaves))
		must(t, s.Maintain())
		written = append(written, s.Stats().BytesWritten-before)
		if limit := int(s.Stats().Leaves) / 128; inMemory(s) > limit {
			t.Fatalf("round %d leaves %d in memory, over %d", round, inMemory(s), limit)
		}
	}
	return s, written
}

func inMemory(s *Store) (leaves int) {
	for p := range s.partitions() {
		leaves += p.mem.len
	}
	return leaves
}

func checkLargest(t *testing.T, written []int64, timesMedian float64) {
	t.Helper()
	sorted := slices.Sorted(slices.Values(written))
	if median, most := sorted[len(sorted)/2], sorted[len(sorted)-1]; float64(most) > timesMedian*float64(median) {
		t.Errorf("a round wrote %d bytes, and the median is %d", most, median)
	}
}

// bytesAnInsert is over the rounds after from, up to to.
func (l load) bytesAnInsert(written []int64, from, to int) int64 {
	var bytes, inserts int64
	for i := from; i < to; i++ {
		bytes, inserts = bytes+written[i], inserts+int64(l.size(i+1))
	}
	return bytes / inserts
}

// This is peak load on 200M leaves, scaled down 400 times. Pages are larger in
// proportion, so it writes somewhat more.
func TestWritesAreSteadyAndMemoryIsBounded(t *testing.T) {
	const rounds, buckets = 400, 375
	l := load{256, 500_000, 1 << 12, func(int) int { return 375 }}
	s, written := l.play(t, rounds)
	checkLargest(t, written, 1.5)
	if each := l.bytesAnInsert(written, 0, rounds); each > 900 {
		t.Errorf("wrote %d bytes an insert", each)
	}
	rng, before := newRand(1), s.Stats().DiskReads
	for range buckets {
		err := readUnder(s, proof.Hash{byte(rng.Uint32()), byte(rng.Uint32())}, 14, rounds)
		must(t, err)
	}
	// Blocks of four pages make many reads cross into a second one.
	if reads := s.Stats().DiskReads - before; 10*reads > 23*buckets {
		t.Errorf("%d buckets took %d reads", buckets, reads)
	}
}

// As on one of twelve shards at peak, a partition is 16 rounds' inserts, and its
// merge is more than a round's writing. The run outlasts the first cycle of merges.
func TestWritesAreFlatFromTheFirstMinute(t *testing.T) {
	const rounds, minute = 360, 60
	for name, size := range map[string]func(round int) int{
		"even":   func(int) int { return 3000 },
		"uneven": func(round int) int { return 1500 + round*7%11*300 },
	} {
		t.Run(name, func(t *testing.T) {
			l := load{2, 4_000_000, 1 << 16, size}
			_, written := l.play(t, rounds)
			checkLargest(t, written, 1.5)
			var each []int64
			for from := 0; from < rounds; from += minute {
				each = append(each, l.bytesAnInsert(written, from, from+minute))
			}
			if most := slices.Max(each); most > 800 || 100*most > 105*slices.Min(each) {
				t.Errorf("the minutes wrote %d bytes an insert", each)
			}
		})
	}
}

func TestLeavesComeDueForTheJournalAsFastAsOthersArrive(t *testing.T) {
	const longest = 32
	var tr traffic
	for _, c := range []struct{ size, lag int }{{10, 32}, {12_500, 21}, {30_000, 9}, {42_000, 7}, {150_000, 2}} {
		for range longest {
			waiting := tr.latest(tr.lag(longest))
			tr.add(1, c.size, longest)
			if due := waiting + c.size - tr.latest(tr.lag(longest)); due > 2*c.size {
				t.Fatalf("a round of %d brought %d leaves due", c.size, due)
			}
		}
		if lag := tr.lag(longest); lag != c.lag {
			t.Errorf("rounds of %d are journaled after %d, want %d", c.size, lag, c.lag)
		}
	}
}

func TestIDsGroundToAPartitionThatIsBeingMergedDoNotFillMemory(t *testing.T) {
	requireGroundIDsFit(t, 2)
	requireGroundIDsFit(t, 3) // no cut between partitions parts these
}

func requireGroundIDsFit(t *testing.T, sharedBytes int) {
	const budget, perRound = 400, 20
	m, rng := newModel(17, 60_000, 300, 0), newRand(17)
	for round := uint64(1); round <= m.last(); round++ {
		for range perRound {
			m[round] = append(m[round], proof.Leaf{ID: proof.Hash{0xff, 0xff, 0xff}, Round: round})
			order.PutUint64(m[round][len(m[round])-1].ID[sharedBytes:], rng.Uint64())
		}
		slices.SortFunc(m[round], byID)
	}
	s := m.filled(t, disk.NewMem(), Options{MinMemtable: budget, MemtableShare: 1000, BlockPages: 4})
	for round := uint64(1); round <= m.last(); round++ {
		m.play(t, s, round, round)
		if inMemory(s) > budget {
			t.Fatalf("round %d leaves %d in memory", round, inMemory(s))
		}
	}
	m.checkAt(t, s, m.last())
}

func TestALimitShrinksTheMemtableAndLosesNothing(t *testing.T) {
	const limit = 2 * chunkLeaves
	m := newModel(13, 2000, 60, 40)
	s := m.filled(t, disk.NewMem(), Options{MemtableShare: 2, MinMemtable: 1, PartitionLeaves: 1 << 12, BlockPages: 4})
	m.play(t, s, 1, 10)
	if inMemory(s) <= limit {
		t.Fatalf("only %d leaves are in memory before the limit", inMemory(s))
	}
	s.LimitMemtable(2 * chunkBytes)
	m.play(t, s, 11, m.last())
	if inMemory(s) > limit {
		t.Errorf("%d leaves are in memory, over %d", inMemory(s), limit)
	}
	m.checkAt(t, s, m.last())
}
