package archive

import (
	"bufio"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

const (
	// spillLeaves bounds the leaves that wait in memory, to 64 MiB.
	spillLeaves = 64 << 20 / proof.LeafSize
	// mergeBytes is shared among the read buffers of one subtree's pieces. A shard of four billion leaves has up to 1,100.
	mergeBytes, minPieceRead = 8 << 20, 32 << 10
)

// spill is an external sort. It takes leaves that come by round, and gives back each
// subtree's in ID order. Every flush adds one sorted piece to a subtree's file, and
// reading merges the pieces, so memory does not grow with the number of leaves.
// The files are not synced, since every leaf is checked against a root later.
type spill struct {
	files   disk.FS
	waiting [proof.Subtrees][]proof.Leaf
	count   int                     // in waiting
	ends    [proof.Subtrees][]int64 // where each piece ends in its file
}

func spillName(subtree uint8) string { return fmt.Sprint("subtree-", subtree) }

func byID(a, b proof.Leaf) int { return a.ID.Compare(b.ID) }

// ByIDThenRound puts a state's first leaf before any other that is said to be its own.
func ByIDThenRound(a, b proof.Leaf) int {
	if order := byID(a, b); order != 0 {
		return order
	}
	return cmp.Compare(a.Round, b.Round)
}

func (s *spill) add(leaf proof.Leaf) {
	s.waiting[leaf.ID[0]] = append(s.waiting[leaf.ID[0]], leaf)
	s.count++
}

func (s *spill) flushIfFull() error {
	if s.count < spillLeaves {
		return nil
	}
	return s.flush()
}

func (s *spill) flush() error {
	var pieces [proof.Subtrees][]byte
	_ = parallel.Run(proof.Subtrees, parallel.Cores(), func(subtree int) error { // it has no errors
		pieces[subtree], s.waiting[subtree] = sortedPiece(s.waiting[subtree]), nil
		return nil
	})
	for subtree, data := range pieces {
		if len(data) == 0 {
			continue
		}
		if err := s.addPiece(uint8(subtree), data); err != nil {
			return err
		}
	}
	s.count = 0
	return nil
}

// keyOf nearly always orders two leaves of one subtree.
func keyOf(id *proof.Hash) uint64 { return binary.BigEndian.Uint64(id[1:]) }

// sortedPiece encodes one subtree's leaves in order. It sorts numbers, each half a key and a place, and moves each leaf once.
func sortedPiece(leaves []proof.Leaf) []byte {
	order := make([]uint64, len(leaves))
	for i := range leaves {
		order[i] = keyOf(&leaves[i].ID)>>32<<32 | uint64(i)
	}
	slices.Sort(order)
	data := make([]byte, 0, len(leaves)*proof.LeafSize)
	for len(order) > 0 {
		tied := 1
		for tied < len(order) && order[tied]>>32 == order[0]>>32 {
			tied++
		}
		if tied > 1 {
			slices.SortFunc(order[:tied], func(a, b uint64) int { return ByIDThenRound(leaves[uint32(a)], leaves[uint32(b)]) })
		}
		for _, place := range order[:tied] {
			data = leaves[uint32(place)].Append(data)
		}
		order = order[tied:]
	}
	return data
}

func (s *spill) addPiece(subtree uint8, data []byte) error {
	open, start := s.files.Create, int64(0)
	if ends := s.ends[subtree]; len(ends) > 0 {
		open, start = s.files.Open, ends[len(ends)-1]
	}
	file, err := open(spillName(subtree))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, start)
	s.ends[subtree] = append(s.ends[subtree], start+int64(len(data)))
	return errors.Join(err, file.Close())
}

// read lets use take a subtree's flushed leaves in ID order, with some more that are in that order.
// A state comes only once: from those if they have it, as they may repeat a run that was half written, and otherwise with its first round.
func (s *spill) read(subtree uint8, more []proof.Leaf, use func(*merger) error) error {
	sources := []func(*proof.Leaf) error{func(leaf *proof.Leaf) error {
		if len(more) == 0 {
			return io.EOF
		}
		*leaf, more = more[0], more[1:]
		return nil
	}}
	if ends := s.ends[subtree]; len(ends) > 0 {
		file, err := s.files.Open(spillName(subtree))
		if err != nil {
			return err
		}
		defer file.Close()
		start, record := int64(0), make([]byte, proof.LeafSize)
		for _, end := range ends {
			piece := bufio.NewReaderSize(io.NewSectionReader(file, start, end-start), min(int(end-start), max(minPieceRead, mergeBytes/len(ends))))
			sources = append(sources, func(leaf *proof.Leaf) error {
				_, err := io.ReadFull(piece, record)
				*leaf = proof.DecodeLeaf(record)
				return err
			})
			start = end
		}
	}
	m := new(merger)
	for rank, next := range sources {
		c := &cursor{next: next, rank: min(rank, 1)}
		switch err := next(&c.leaf); {
		case err == nil:
			heap.Push(m, keyed{keyOf(&c.leaf.ID), c})
		case !errors.Is(err, io.EOF):
			return err
		}
	}
	return use(m)
}

// cursor is the next leaf of a sorted sequence. next gives io.EOF at its end.
type cursor struct {
	leaf proof.Leaf
	next func(*proof.Leaf) error
	rank int // the lower goes first, if two have one ID
}

// keyed is a cursor with its leaf's key, so that most comparisons stay within the heap's own memory.
type keyed struct {
	key uint64
	*cursor
}

func (a keyed) compare(b keyed) int {
	return cmp.Or(a.leaf.ID.Compare(b.leaf.ID), a.rank-b.rank, cmp.Compare(a.leaf.Round, b.leaf.Round))
}

// merger is a heap of cursors, with the lowest ID on top.
type merger struct {
	heap  []keyed
	begun bool
	last  proof.Hash // the ID that was last taken
}

func (m *merger) Len() int      { return len(m.heap) }
func (m *merger) Swap(i, j int) { m.heap[i], m.heap[j] = m.heap[j], m.heap[i] }
func (m *merger) Push(c any)    { m.heap = append(m.heap, c.(keyed)) }

func (m *merger) Less(i, j int) bool {
	a, b := m.heap[i], m.heap[j]
	return a.key < b.key || a.key == b.key && a.compare(b) < 0
}

func (m *merger) Pop() any {
	m.heap = m.heap[:len(m.heap)-1]
	return nil
}

// takeBefore gives take the leaves whose IDs are below limit, or all that are left if that is nil.
func (m *merger) takeBefore(limit *proof.Hash, take func(*proof.Leaf) error) error {
	for len(m.heap) > 0 && (limit == nil || m.heap[0].key <= keyOf(limit) && m.heap[0].leaf.ID.Compare(*limit) < 0) {
		c := &m.heap[0]
		if !m.begun || c.leaf.ID != m.last {
			if err := take(&c.leaf); err != nil {
				return err
			}
		}
		m.begun, m.last = true, c.leaf.ID
		switch err := c.next(&c.leaf); {
		case err == nil:
			c.key = keyOf(&c.leaf.ID)
			heap.Fix(m, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(m)
		default:
			return err
		}
	}
	return nil
}
