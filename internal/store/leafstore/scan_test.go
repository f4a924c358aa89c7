package leafstore

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func checkPages(t *testing.T, s *Store, subtree uint8, from, to uint64, maxLeaves int, want []proof.Leaf) {
	t.Helper()
	for start := (proof.Hash{subtree}); start[0] == subtree; {
		page, next, err := s.ScanFrom(start, from, to, maxLeaves)
		must(t, err)
		n, wantNext := min(maxLeaves, len(want)), proof.Hash{subtree + 1}
		if n < len(want) {
			wantNext = want[n].ID
		}
		if !slices.Equal(page, want[:n]) || next != wantNext {
			t.Fatalf("from %v: got %d leaves up to %v, want %d up to %v", start, len(page), next, n, wantNext)
		}
		start, want = next, want[n:]
	}
}

func TestAGroundPrefixIsNeverHeldWhole(t *testing.T) {
	m := newModel(18, 18_000, 3, 300)
	s := m.filled(t, disk.NewMem(), Tiny)
	m.play(t, s, 1, m.last())
	want := m.leaves(lastSubtree, 0, m.last())
	if ground := len(want) - throughPrefix(want, 0xfffffe); ground < 10*batchLeaves {
		t.Fatalf("only %d leaves are ground", ground)
	}
	must(t, s.Scan(lastSubtree, 0, m.last(), func(batch []proof.Leaf) error {
		if cap(batch) > batchLeaves {
			t.Errorf("a batch has room for %d leaves", cap(batch))
		}
		return nil
	}))
	checkPages(t, s, lastSubtree, 0, m.last(), 7, want)
}
