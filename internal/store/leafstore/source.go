package leafstore

import (
	"bytes"
	"encoding/binary"
	"math"

	"keelstone.example/keelstone/proof"
)

var order = binary.BigEndian

// selection picks leaves by the first 64 bits of the ID and by round. All
// bounds are inclusive.
type selection struct{ low, high, from, to uint64 }

var everything = selection{high: math.MaxUint64, to: math.MaxUint64}

func selectPrefixes(first, last idPrefix, from, to uint64) selection {
	return selection{uint64(first) << belowPrefix, uint64(last)<<belowPrefix | (1<<belowPrefix - 1), from, to}
}

func (sel selection) has(head, round uint64) bool {
	return sel.low <= head && head <= sel.high && sel.from <= round && round <= sel.to
}

func less(a, b *proof.Leaf) bool {
	if x, y := head(a), head(b); x != y {
		return x < y
	}
	return bytes.Compare(a.ID[8:], b.ID[8:]) < 0
}

// A source yields leaves in ID order. Each batch is valid until the next call,
// and an empty one is the end.
type source interface {
	next() ([]proof.Leaf, error)
}

func drain(src source, visit func([]proof.Leaf) error) error {
	for src != nil {
		batch, err := src.next()
		if err != nil || len(batch) == 0 {
			return err
		}
		if err := visit(batch); err != nil {
			return err
		}
	}
	return nil
}

// merge joins sources, of which any may be nil. The last one's leaves are
// copied least, so it should be the largest.
func merge(sc *scratch, sources ...source) (merged source) {
	for _, src := range sources {
		if merged == nil {
			merged = src
		} else if src != nil {
			merged = &merger{a: input{source: merged}, b: input{source: src}, out: sc.batch()}
		}
	}
	return merged
}

type merger struct {
	a, b input
	out  []proof.Leaf
}

type input struct {
	source source // nil once it has ended
	unread []proof.Leaf
}

func (in *input) refill() (err error) {
	if len(in.unread) == 0 && in.source != nil {
		in.unread, err = in.source.next()
		if len(in.unread) == 0 {
			in.source = nil
		}
	}
	return err
}

func (m *merger) next() ([]proof.Leaf, error) {
	if err := m.a.refill(); err != nil {
		return nil, err
	}
	if err := m.b.refill(); err != nil {
		return nil, err
	}
	a, b := m.a.unread, m.b.unread
	if len(a) == 0 || len(b) == 0 {
		m.a.unread, m.b.unread = nil, nil
		if len(a) == 0 {
			return b, nil
		}
		return a, nil
	}
	out := m.out[:cap(m.out)]
	i, j := 0, 0
	for i < len(a) && j < len(b) && i+j < len(out) {
		if less(&a[i], &b[j]) {
			out[i+j] = a[i]
			i++
		} else {
			out[i+j] = b[j]
			j++
		}
	}
	m.a.unread, m.b.unread = a[i:], b[j:]
	return out[:i+j], nil
}

// sliceSource is a source of leaves that are already sorted.
type sliceSource struct{ leaves []proof.Leaf }

func (s *sliceSource) next() ([]proof.Leaf, error) {
	leaves := s.leaves
	s.leaves = nil
	return leaves, nil
}
