package leafstore

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/internal/genesis"
	"keelstone.example/keelstone/proof"
)

// This is peak load on 200M leaves, scaled down 400 times, from the first round
// after a genesis. Pages are larger in proportion, so it writes somewhat more.
func TestWritesAreSteadyAndMemoryIsBounded(t *testing.T) {
	const leaves, perRound, rounds = 500_000, 375, 400
	m := make(model, rounds+1)
	rng := newRand(12)
	s := open(t, disk.NewMem(), Options{MinMemtable: 1, PartitionLeaves: 1 << 12, BlockPages: 4})
	must(t, s.FillFrom(0, 255, 0, genesis.Generated{Leaves: leaves}.Scan))
	var written []int64
	start := s.Stats().BytesWritten
	for round := uint64(1); round <= rounds; round++ {
		for range perRound {
			leaf := proof.Leaf{Round: round}
			order.PutUint64(leaf.ID[:], rng.Uint64())
			m[round] = append(m[round], leaf)
		}
		slices.SortFunc(m[round], byID)
		before := s.Stats().BytesWritten
		must(t, s.Append(0, 255, round, m[round]))
		must(t, s.Maintain())
		written = append(written, s.Stats().BytesWritten-before)
		inMemory := 0
		for p := range s.partitions() {
			inMemory += p.mem.len
		}
		if limit := int(s.Stats().Leaves) / 128; inMemory > limit {
			t.Fatalf("round %d leaves %d in memory, over %d", round, inMemory, limit)
		}
	}
	slices.Sort(written)
	if median, most := written[rounds/2], written[rounds-1]; most > 2*median {
		t.Errorf("a round wrote %d bytes, and the median is %d", most, median)
	}
	if each := (s.Stats().BytesWritten - start) / (perRound * rounds); each > 900 {
		t.Errorf("wrote %d bytes an insert", each)
	}
	before := s.Stats().DiskReads
	for _, leaf := range m[1] {
		_, err := s.Read(leaf.ID, 14, rounds, nil)
		must(t, err)
	}
	// Blocks of four pages make many reads cross into a second one.
	if reads := s.Stats().DiskReads - before; 10*reads > 23*perRound {
		t.Errorf("%d buckets took %d reads", perRound, reads)
	}
}

func TestALimitShrinksTheMemtableAndLosesNothing(t *testing.T) {
	const limit = 2 * chunkLeaves
	m := newModel(13, 2000, 60, 40)
	s := m.filled(t, disk.NewMem(), Options{MemtableShare: 2, MinMemtable: 1, PartitionLeaves: 1 << 12, BlockPages: 4})
	inMemory := func() (leaves int) {
		for p := range s.partitions() {
			leaves += p.mem.len
		}
		return leaves
	}
	m.play(t, s, 1, 10)
	if inMemory() <= limit {
		t.Fatalf("only %d leaves are in memory before the limit", inMemory())
	}
	s.LimitMemtable(2 * chunkBytes)
	m.play(t, s, 11, m.last())
	if inMemory() > limit {
		t.Errorf("%d leaves are in memory, over %d", inMemory(), limit)
	}
	m.checkAt(t, s, m.last())
}
