package archive

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func TestASpillIsReadInOrderInMemoryThatDoesNotGrowWithIt(t *testing.T) {
	const pieces, each = 200, 5000 // 72 MB
	s, rng := spill{files: disk.OS(t.TempDir())}, rand.New(rand.NewPCG(1, 1))
	var again proof.Leaf
	for range pieces {
		for range each {
			binary.BigEndian.PutUint64(again.ID[1:], rng.Uint64())
			s.add(again)
		}
		must(t, s.flush())
	}
	again.Round = 7
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var last proof.Hash
	count := 0
	must(t, s.read(0, []proof.Leaf{again}, func(m *merger) error {
		return m.takeBefore(nil, func(leaf *proof.Leaf) error {
			if leaf.ID.Compare(last) <= 0 || (leaf.ID == again.ID) != (leaf.Round == again.Round) {
				t.Fatalf("leaf %d is %v", count, *leaf)
			}
			last, count = leaf.ID, count+1
			return nil
		})
	}))
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; count != pieces*each || used > 2*mergeBytes {
		t.Errorf("it gave %d leaves, and allocated %d MiB", count, used>>20)
	}
}
