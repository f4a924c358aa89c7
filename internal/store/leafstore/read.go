package leafstore

import (
	"fmt"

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
		v.release(s.space)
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
	v := &view{partition: *t.parts[t.find(idPrefix(sel.low>>belowPrefix))], sel: sel}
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

func (v *view) release(sp *space) {
	v.scratch.release()
	v.base.release(sp)
	v.delta.release(sp)
}
