package archive

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// spillBytes bounds the leaves that wait in memory.
const spillBytes = 64 << 20

// spill turns leaves that come by round into leaves by subtree, through one file
// for each. The files are not synced, since every leaf is checked against a root later.
type spill struct {
	files   disk.FS
	waiting [proof.Subtrees][]byte
	bytes   int // in waiting
	sizes   [proof.Subtrees]int64
}

func spillName(subtree uint8) string { return fmt.Sprint("subtree-", subtree) }

func (s *spill) add(leaf proof.Leaf) {
	s.waiting[leaf.ID[0]] = leaf.Append(s.waiting[leaf.ID[0]])
	s.bytes += proof.LeafSize
}

func (s *spill) flushIfFull() error {
	if s.bytes < spillBytes {
		return nil
	}
	return s.flush()
}

func (s *spill) flush() error {
	for subtree, data := range s.waiting {
		if len(data) == 0 {
			continue
		}
		open := s.files.Open
		if s.sizes[subtree] == 0 {
			open = s.files.Create
		}
		file, err := open(spillName(uint8(subtree)))
		if err != nil {
			return err
		}
		_, err = file.WriteAt(data, s.sizes[subtree])
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		s.sizes[subtree] += int64(len(data))
		s.waiting[subtree] = nil
	}
	s.bytes = 0
	return nil
}

// sorted returns a subtree's flushed leaves in ID order.
func (s *spill) sorted(subtree uint8) ([]proof.Leaf, error) {
	if s.sizes[subtree] == 0 {
		return nil, nil
	}
	file, err := s.files.Open(spillName(subtree))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := disk.ReadAll(file)
	if err != nil {
		return nil, err
	}
	leaves, err := parseLeaves(data)
	slices.SortFunc(leaves, func(a, b proof.Leaf) int { return a.ID.Compare(b.ID) })
	return leaves, err
}
