package leafstore

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func FuzzPage(f *testing.F) {
	for _, round := range []uint64{0, 1, 1 << 20, 1<<64 - 1} {
		leaves := newModel(round, 200, 0, 0).leaves(255, 0, 0)
		leaves = leaves[len(leaves)-int(20+round%50):]
		leaves[3].Round = round
		page := make([]byte, pageSize)
		n := encodePage(page, leaves)
		if got, err := decodePage(nil, page, everything); err != nil || !slices.Equal(got, leaves[:n]) {
			f.Fatalf("a page with round %d does not survive: %v", round, err)
		}
		f.Add(page)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		page := make([]byte, pageSize)
		copy(page, data)
		leaves, err := decodePage(nil, page, everything)
		if err != nil {
			return
		}
		var again []proof.Leaf
		for len(again) < len(leaves) {
			encodePage(page, leaves[len(again):])
			again, err = decodePage(again, page, everything)
			must(t, err)
		}
		if len(leaves) > maxPageLeaves || !slices.Equal(again, leaves) {
			t.Fatalf("%d leaves changed when encoded again", len(leaves))
		}
	})
}

// Whatever the manifest says, the store opens or refuses, and can be scanned.
func FuzzManifest(f *testing.F) {
	m, original := newModel(11, 300, 8, 15), disk.NewMem()
	s := m.filled(f, original, Tiny)
	m.play(f, s, 1, m.last())
	must(f, s.Flush())
	f.Add(s.appendManifest(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fs := original.Clone()
		cell, _, err := disk.OpenCell(fs, manifestName, len(encoded))
		must(t, err)
		must(t, cell.Store(encoded))
		s, err := Open(fs, Tiny)
		if err != nil {
			return
		}
		defer s.Close()
		for i := range 256 {
			head, _ := s.Head(uint8(i))
			if leaves, _ := scanAll(s, uint8(i), 0, head); slices.ContainsFunc(leaves, func(l proof.Leaf) bool { return l.ID[0] != uint8(i) }) {
				t.Fatalf("subtree %d returned another's leaf", i)
			}
		}
	})
}
