package leafstore

import (
	"bytes"
	"math/bits"
	"slices"
	"unsafe"

	"keelstone.example/keelstone/proof"
)

const (
	chunkLeaves = 64
	chunkBytes  = int64(unsafe.Sizeof(chunk{})) + 2*chunkLeaves // with its keys
)

// memtable is a partition's newest leaves, in round order. It only grows, and
// nothing in it changes, so a copy of the struct is a snapshot.
//
// It has no index. It holds a few thousand leaves, and passing over their
// two-byte keys, which lie together, costs far less than the disk reads that go with it.
type memtable struct {
	chunks []*chunk
	keys   []uint16
	len    int
	shift  int // from a head to its key
}

type chunk [chunkLeaves]proof.Leaf

// keyShift makes keys as fine as they can be with no two places in a range sharing one.
func keyShift(first, last idPrefix) int { return belowPrefix + bits.Len32(uint32(last-first)) - 16 }

func (m *memtable) keyOf(head uint64) uint16 { return uint16(head >> m.shift) }

func (m *memtable) add(leaf *proof.Leaf) {
	i := m.len % chunkLeaves
	if i == 0 {
		m.chunks = append(m.chunks, new(chunk))
	}
	m.chunks[len(m.chunks)-1][i] = *leaf
	m.keys = append(m.keys, m.keyOf(head(leaf)))
	m.len++
}

func (m *memtable) at(i int) *proof.Leaf { return &m.chunks[i/chunkLeaves][i%chunkLeaves] }

// each visits the selected leaves. The selection lies in the memtable's subtree.
func (m *memtable) each(sel selection, visit func(i int, leaf *proof.Leaf)) {
	low := m.keyOf(sel.low)
	span := m.keyOf(sel.high) - low
	for i, key := range m.keys {
		if key-low > span {
			continue
		}
		if leaf := m.at(i); sel.has(head(leaf), leaf.Round) {
			visit(i, leaf)
		}
	}
}

// source yields the selected leaves in ID order.
func (m *memtable) source(sc *scratch, sel selection) source {
	if m.len == 0 {
		return nil
	}
	// Sorting integers, each a fence above an index, settles all but rare ties.
	sorted := make([]uint64, 0, m.len)
	m.each(sel, func(i int, leaf *proof.Leaf) { sorted = append(sorted, uint64(fenceOf(head(leaf)))<<32|uint64(i)) })
	slices.Sort(sorted)
	for start, end := 0, 1; start < len(sorted); start, end = end, end+1 {
		for end < len(sorted) && sorted[end]>>32 == sorted[start]>>32 {
			end++
		}
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], func(a, b uint64) int {
				return bytes.Compare(m.at(int(uint32(a))).ID[:], m.at(int(uint32(b))).ID[:])
			})
		}
	}
	return &memtableSource{*m, sorted, sc.batch()}
}

type memtableSource struct {
	memtable
	sorted []uint64
	out    []proof.Leaf
}

func (s *memtableSource) next() ([]proof.Leaf, error) {
	out := s.out[:min(cap(s.out), len(s.sorted))]
	for i := range out {
		out[i] = *s.at(int(uint32(s.sorted[i])))
	}
	s.sorted = s.sorted[len(out):]
	return out, nil
}
