package leafstore

import (
	"errors"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// On a real disk a batch's reads take their own way to the kernel.
func TestABatchOfReadsIsRightOrNamesTheDamagedSubtree(t *testing.T) {
	m, fs := newModel(8, 1500, 20, 25), disk.OS(t.TempDir())
	s := m.filled(t, fs, Options{MinMemtable: 150, PartitionLeaves: 400, BlockPages: 2, LagRounds: 2, Workers: 1, Fillers: 1})
	m.play(t, s, 1, m.last())
	var buckets []Bucket
	var want [][]proof.Leaf
	for subtree := firstSubtree; subtree <= lastSubtree; subtree++ {
		for eighth := range 8 {
			prefix := proof.Hash{byte(subtree), byte(eighth << 5)}
			leaves := slices.DeleteFunc(m.leaves(prefix[0], 0, m.last()), func(l proof.Leaf) bool { return !hasPrefix(l.ID, prefix, 11) })
			buckets, want = append(buckets, Bucket{Prefix: prefix, Bits: 11, Most: len(leaves)}), append(want, leaves)
		}
	}
	page := disk.AlignedBuffer(pageSize)
	flip := func(offset int64) {
		_, err := s.space.file.ReadAt(page, offset)
		must(t, err)
		page[100] ^= 1
		_, err = s.space.file.WriteAt(page, offset)
		must(t, err)
	}
	size, err := s.space.file.Size()
	must(t, err)
	blamed := map[uint8]bool{}
	for offset := int64(0); offset < size; offset += pageSize {
		flip(offset)
		rest := func(Bucket) bool { return true }
		err := s.Read(buckets, m.last())
		if damage, ok := errors.AsType[*DamageError](err); ok {
			blamed[damage.Subtree] = true
			rest = func(b Bucket) bool { return b.Prefix[0] != damage.Subtree }
			first := int(damage.Subtree-firstSubtree) * 8
			err = errors.Join(s.Read(buckets[:first], m.last()), s.Read(buckets[first+8:], m.last()))
		}
		must(t, err)
		for i, b := range buckets {
			if slices.SortFunc(b.Leaves, byID); rest(b) && !slices.Equal(b.Leaves, want[i]) {
				t.Fatalf("with a bit flipped at %d, bucket %d has the wrong leaves", offset, i)
			}
		}
		flip(offset)
	}
	if len(blamed) != lastSubtree-firstSubtree+1 {
		t.Fatalf("damage was found only in subtrees %v", blamed)
	}
}
