package leafstore

import (
	"bytes"
	"errors"
	"slices"

	"keelstone.example/keelstone/proof"
)

// Scan visits a subtree's leaves of the rounds from to to, inclusive, in ID
// order. Batches are small however the IDs are crowded, and each is valid only
// during the call. An error from visit ends the scan, and is returned as it is.
func (s *Store) Scan(subtree uint8, from, to uint64, visit func([]proof.Leaf) error) error {
	first, last := prefixRange(subtree)
	return s.scan(selectPrefixes(first, last, from, to), visit)
}

func (s *Store) scan(sel selection, visit func([]proof.Leaf) error) error {
	return s.eachView(sel, func(v *view) error {
		for src := v.source(s.space); src != nil; {
			batch, err := src.next()
			if err != nil || len(batch) == 0 {
				return s.blameRead(v.subtree(), err)
			}
			if err := visit(batch); err != nil {
				return err
			}
		}
		return nil
	})
}

func (v *view) source(sp *space) source {
	var recent source
	if len(v.recent) > 0 {
		slices.SortFunc(v.recent, func(a, b proof.Leaf) int { return bytes.Compare(a.ID[:], b.ID[:]) })
		recent = &sliceSource{v.recent}
	}
	sc := &v.scratch
	return merge(sc, recent, v.mem.source(sc, v.sel), v.delta.source(sp, sc, v.sel), v.base.source(sp, sc, v.sel))
}

// ScanRange is Scan for the IDs from start up to end, which is left out. An end in another subtree stands for the end of start's.
func (s *Store) ScanRange(start, end proof.Hash, from, to uint64, visit func([]proof.Leaf) error) error {
	_, last := prefixRange(start[0])
	sel, bounded := selectPrefixes(0, last, from, to), end[0] == start[0]
	sel.low = order.Uint64(start[:])
	if bounded {
		sel.high = max(order.Uint64(end[:]), sel.low)
	}
	return s.scan(sel, func(batch []proof.Leaf) error { // a selection compares only 64 bits
		for len(batch) > 0 && bytes.Compare(batch[0].ID[:], start[:]) < 0 {
			batch = batch[1:]
		}
		for bounded && len(batch) > 0 && bytes.Compare(batch[len(batch)-1].ID[:], end[:]) >= 0 {
			batch = batch[:len(batch)-1]
		}
		return visit(batch)
	})
}

var errPageFull = errors.New("the page is full")

// ScanFrom returns one page of a Scan: up to maxLeaves leaves, from the ID start
// on. Next is the first ID left out or, if none is, where the following subtree
// starts, which is zero after the last.
//
// The cursor is a whole ID because IDs can be ground to share any short prefix.
// A page then still has a bounded size, and seeks to its start.
func (s *Store) ScanFrom(start proof.Hash, from, to uint64, maxLeaves int) (leaves []proof.Leaf, next proof.Hash, err error) {
	next = proof.Hash{start[0] + 1}
	err = s.ScanRange(start, next, from, to, func(batch []proof.Leaf) error {
		fit := min(len(batch), maxLeaves-len(leaves))
		leaves = append(leaves, batch[:fit]...)
		if fit < len(batch) {
			next = batch[fit].ID
			return errPageFull
		}
		return nil
	})
	if err != nil && !errors.Is(err, errPageFull) {
		return nil, start, err
	}
	return leaves, next, nil
}
