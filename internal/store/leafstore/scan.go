package leafstore

import (
	"bytes"
	"errors"
	"fmt"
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

var errStopped = errors.New("the scan was stopped")

// scanWhile visits the leaves from an ID to the end of its subtree, until visit
// returns false.
func (s *Store) scanWhile(start proof.Hash, from, to uint64, visit func(*proof.Leaf) bool) error {
	_, last := prefixRange(start[0])
	sel, first := selectPrefixes(0, last, from, to), proof.Leaf{ID: start}
	sel.low = head(&first)
	err := s.scan(sel, func(batch []proof.Leaf) error {
		for i := range batch {
			if !less(&batch[i], &first) && !visit(&batch[i]) {
				return errStopped
			}
		}
		return nil
	})
	if errors.Is(err, errStopped) {
		return nil
	}
	return err
}

// ScanFrom returns one page of a Scan: up to maxLeaves leaves, from the ID start
// on. Next is the first ID left out or, if none is, where the following subtree
// starts, which is zero after the last.
func (s *Store) ScanFrom(start proof.Hash, from, to uint64, maxLeaves int) (leaves []proof.Leaf, next proof.Hash, err error) {
	next = proof.Hash{start[0] + 1}
	err = s.scanWhile(start, from, to, func(leaf *proof.Leaf) bool {
		if len(leaves) == maxLeaves {
			next = leaf.ID
			return false
		}
		leaves = append(leaves, *leaf)
		return true
	})
	if err != nil {
		return nil, start, err
	}
	return leaves, next, nil
}

// Part names part of a page of a copy between replicas. The page is the leaves
// of whole 16-bit prefixes from Start. It exceeds PageLeaves only to finish its
// first prefix, and stops at the end of Start's subtree.
type Part struct {
	Start           uint16
	PageLeaves      int
	Skip, MaxLeaves int // of the page
}

// ScanPart returns a part's leaves of some rounds, and holds no others in memory.
// Either the page has more, or next is the prefix that follows it.
func (s *Store) ScanPart(p Part, from, to uint64) (leaves []proof.Leaf, next int, more bool, err error) {
	seen, end := 0, 0 // leaves; the page has at least the first end
	previous, firstPrefix, cut := p.Start, true, false
	err = s.scanWhile(proof.Hash{byte(p.Start >> 8), byte(p.Start)}, from, to, func(leaf *proof.Leaf) bool {
		if seen > 0 && prefixOf(leaf) != previous {
			end, next, firstPrefix = seen, int(prefixOf(leaf)), false
		} else if firstPrefix {
			end, next = seen+1, int(prefixOf(leaf))+1
		}
		if cut = seen >= p.PageLeaves && (!firstPrefix || seen-p.MaxLeaves >= p.Skip); cut {
			return false
		}
		if seen >= p.Skip && len(leaves) < p.MaxLeaves {
			leaves = append(leaves, *leaf)
		}
		seen, previous = seen+1, prefixOf(leaf)
		return true
	})
	if !cut {
		end, next = seen, int(p.Start|0xff)+1
	}
	if err == nil && (p.Skip < 0 || p.Skip > end) {
		err = fmt.Errorf("cannot skip %d leaves of a page of %d", p.Skip, end)
	}
	if err != nil {
		return nil, int(p.Start), false, err
	}
	leaves = leaves[:min(len(leaves), end-p.Skip)]
	return leaves, next, p.Skip+len(leaves) < end, nil
}
