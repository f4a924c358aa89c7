package leafstore

import (
	"cmp"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

// These are 200M leaves and 4 billion, scaled down 500 times
// with their partitions. Rounds are scaled down less, or a page would be most of one.
func TestWritesStayLevelToFourBillionLeaves(t *testing.T) {
	const rounds, scale, size = 1000, 500, 400
	var first int64
	for _, leaves := range []int{200e6, 750e6, 4e9} {
		l := load{10, leaves / scale, 1 << 13, func(int) int { return size }}
		_, written := l.play(t, rounds)
		checkLargest(t, written, 2)
		first = cmp.Or(first, l.bytesAnInsert(written, 0, rounds))
		for from := 0; from < rounds; from += rounds / 4 {
			if each := l.bytesAnInsert(written, from, from+rounds/4); 100*each > 110*first {
				t.Errorf("at %d leaves an insert wrote %d bytes after round %d, and at the first size %d", leaves, each, from, first)
			}
		}
	}
}

// A bound on the memtable, or a manifest that named each block, would not show in a scaled store.
func TestAStoreOfFourBillionLeavesHasItsShareOfMemoryAndASmallManifest(t *testing.T) {
	const leaves, subtrees, rounds = 4_000_000_000, 10, 160_000_000
	s, rng := open(t, disk.NewMem(), Options{}), newRand(1)
	if small, large := s.memtableBudget(leaves/20), s.memtableBudget(leaves); large != 20*small {
		t.Errorf("twenty times the leaves have a memtable of %d, against %d", large, small)
	}
	perBlock := int(s.space.blockBytes()) / leafBytes
	s.space.used = make([]bool, leaves/perBlock)
	scattered := func(size int) *run {
		r := &run{leaves: size, pages: size * leafBytes / pageSize, minRound: rounds, maxRound: rounds, listed: size / perBlock}
		for r.owner = rounds; len(r.blocks) <= r.listed; {
			r.blocks = append(r.blocks, uint32(rng.IntN(len(s.space.used))))
		}
		return r
	}
	s.journal.blocks = scattered(3 * s.memtableBudget(leaves)).blocks
	size := s.partitionLeaves() * 2 / 3
	for i := range leaves / size {
		p := &partition{base: scattered(size), delta: scattered(size / 10), round: rounds, flushed: rounds, journaled: size / 128, journalFrom: rounds}
		s.subtrees[i%subtrees].parts = append(s.subtrees[i%subtrees].parts, p)
	}
	if written := disk.CellCopies * len(s.appendManifest(nil)); written > 2e6 {
		t.Errorf("a commit writes %d bytes of manifest", written)
	}
}
