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

// checkParts copies a subtree as a peer does.
func checkParts(t *testing.T, s *Store, p Part, from, to uint64, want []proof.Leaf) {
	t.Helper()
	var page []proof.Leaf
	for end := int(p.Start|0xff) + 1; ; {
		leaves, next, more, err := s.ScanPart(p, from, to)
		if must(t, err); next <= int(p.Start) || cap(leaves) > 2*p.MaxLeaves+8 || len(leaves) > p.MaxLeaves || more && len(leaves) == 0 {
			t.Fatalf("%+v gave %d leaves, in room for %d, and goes on at %#x", p, len(leaves), cap(leaves), next)
		}
		if page = append(page, leaves...); more {
			p.Skip = len(page)
			continue
		}
		n := throughPrefix(want, uint16(next-1))
		if !slices.Equal(page, want[:n]) {
			t.Fatalf("prefixes %#x to %#x: got %d leaves, want %d", p.Start, next, len(page), n)
		}
		if n > p.PageLeaves && prefixOf(&page[0]) != prefixOf(&page[n-1]) {
			t.Fatalf("a page of several prefixes has %d leaves, over the limit of %d", n, p.PageLeaves)
		}
		if next == end {
			return
		}
		p.Start, p.Skip, want, page = uint16(next), 0, want[n:], nil
	}
}

func TestAGroundPrefixIsNeverHeldWhole(t *testing.T) {
	m := newModel(18, 12_000, 3, 300)
	s := m.filled(t, disk.NewMem(), Tiny)
	m.play(t, s, 1, m.last())
	want := m.leaves(lastSubtree, 0, m.last())
	if ground := len(want) - throughPrefix(want, 0xfffe); ground < 10*batchLeaves {
		t.Fatalf("only %d leaves are ground", ground)
	}
	must(t, s.Scan(lastSubtree, 0, m.last(), func(batch []proof.Leaf) error {
		if cap(batch) > batchLeaves {
			t.Errorf("a batch has room for %d leaves", cap(batch))
		}
		return nil
	}))
	checkPages(t, s, lastSubtree, 0, m.last(), 7, want)
	checkParts(t, s, Part{Start: lastSubtree << 8, PageLeaves: 40, MaxLeaves: 7}, 0, m.last(), want)
}

func TestAPartOutsideItsPageIsRefused(t *testing.T) {
	m := newModel(19, 300, 0, 0)
	s := m.filled(t, disk.NewMem(), Tiny)
	for _, skip := range []int{-1, 301, 1<<63 - 1, -1 << 63} {
		if leaves, _, _, err := s.ScanPart(Part{Start: lastSubtree << 8, PageLeaves: 40, Skip: skip, MaxLeaves: 7}, 0, 0); err == nil {
			t.Errorf("skipping %d gave %d leaves", skip, len(leaves))
		}
	}
}
