package leafstore

import (
	"fmt"
	"math"
	"slices"

	"keelstone.example/keelstone/proof"
)

// view is a reader's snapshot of one partition, whose runs it keeps alive.
type view struct {
	partition
	recent  []proof.Leaf // selected from rounds that are not yet in the memtable
	sel     selection    // narrowed to the partition
	scratch scratch
}

// eachView visits the partitions that a selection in one subtree touches. Each
// is viewed in its turn, which gives one consistent answer because the leaves
// of a past round never change.
func (s *Store) eachView(sel selection, visit func(*view) error) error {
	for {
		v, err := s.view(sel)
		if err != nil {
			return err
		}
		err = visit(v)
		v.scratch.release()
		v.base.release(s.space)
		v.delta.release(s.space)
		if err != nil || v.sel.high == sel.high {
			return err
		}
		sel.low = v.sel.high + 1
	}
}

// view snapshots the partition in which a selection starts.
func (s *Store) view(sel selection) (*view, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	t := &s.subtrees[sel.low>>56]
	if !t.held() || sel.to > t.head {
		return nil, fmt.Errorf("reading subtree %d at round %d: %w", sel.low>>56, sel.to, ErrNotHeld)
	}
	v := &view{partition: *t.parts[t.find(uint16(sel.low>>48))], sel: sel}
	v.sel.high = min(sel.high, selectPrefixes(v.first, v.last, 0, 0).high)
	v.base.retain()
	v.delta.retain()
	for _, pending := range t.pending {
		if pending.round > v.round && sel.from <= pending.round && pending.round <= sel.to {
			leaves := pending.leaves[:upTo(pending.leaves, v.sel.high)]
			if sel.low > 0 {
				leaves = leaves[upTo(leaves, sel.low-1):]
			}
			v.recent = append(v.recent, leaves...)
		}
	}
	return v, nil
}

// Read appends to dst, in any order, the leaves with a round up to upTo whose
// IDs start with the first bits of prefix. Bits is from 8 to 256.
func (s *Store) Read(prefix proof.Hash, bits int, upTo uint64, dst []proof.Leaf) ([]proof.Leaf, error) {
	if bits < 8 || bits > 8*hashSize {
		return dst, fmt.Errorf("cannot read a prefix of %d bits", bits)
	}
	bucketReads.Inc()
	free := uint64(math.MaxUint64) >> bits
	sel := selection{low: order.Uint64(prefix[:]) &^ free, high: order.Uint64(prefix[:]) | free, to: upTo}
	start := len(dst)
	err := s.eachView(sel, func(v *view) error {
		dst = append(dst, v.recent...)
		v.mem.each(v.sel, func(_ int, leaf *proof.Leaf) { dst = append(dst, *leaf) })
		for _, r := range [...]*run{v.delta, v.base} {
			if err := drain(r.source(s.space, &v.scratch, v.sel), func(batch []proof.Leaf) error {
				dst = append(dst, batch...)
				return nil
			}); err != nil {
				return s.blameRead(prefix[0], err)
			}
		}
		return nil
	})
	if err != nil {
		return dst[:start], err
	}
	if bits > 64 {
		kept := slices.DeleteFunc(dst[start:], func(l proof.Leaf) bool { return !l.ID.SharesPrefix(&prefix, bits) })
		dst = dst[:start+len(kept)]
	}
	return dst, nil
}
