package leafstore

import (
	"slices"
	"sort"

	"keelstone.example/keelstone/proof"
)

// journal is a queue of pages that hold copies of memtable leaves. It is read
// only by Open. A leaf that is flushed before it is old enough to be copied never
// enters it.
type journal struct {
	extent
	end int // the number of the next page
}

// overdue says that a partition's memtable should be journaled up to end.
type overdue struct {
	part *partition
	end  int
}

// dueForJournal finds the leaves that have been only in memory for lag rounds.
func (s *Store) dueForJournal(lag int) (due []overdue, leaves int) {
	for p := range s.partitions() {
		n := sort.Search(p.mem.len-p.journaled, func(i int) bool { return p.round-p.mem.at(p.journaled+i).Round < uint64(lag) })
		if n > 0 {
			due, leaves = append(due, overdue{p, p.journaled + n}), leaves+n
		}
	}
	return due, leaves
}

// writeJournal copies the leaves that are due, if there are at least so many.
func (s *Store) writeJournal(lag, atLeast int) error {
	due, leaves := s.dueForJournal(lag)
	if leaves < atLeast {
		return nil
	}
	var sc scratch
	defer sc.release()
	w := newLeafWriter(s.space, &sc)
	w.extent, w.next = &s.journal.extent, s.journal.end
	for _, d := range due {
		for i := d.part.journaled; i < d.end; i++ {
			if err := w.add([]proof.Leaf{*d.part.mem.at(i)}); err != nil {
				return err
			}
		}
	}
	if err := w.pack(1); err != nil {
		return err
	}
	if err := w.flush(); err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range due {
		if d.part.journaled == 0 {
			d.part.journalFrom = s.journal.end
		}
		d.part.journaled = d.end
	}
	s.journal.end = w.next
	s.allowance.spend(leaves * leafBytes)
	return nil
}

// journalStart returns the first page that some partition relies on.
func (s *Store) journalStart() int {
	start := s.journal.end
	for i := range s.subtrees {
		for _, p := range s.subtrees[i].named() {
			if p.journaled > 0 {
				start = min(start, p.journalFrom)
			}
		}
	}
	return start
}

// trimJournal cuts off the blocks that nothing relies on, and returns them.
func (s *Store) trimJournal() []uint32 {
	j := &s.journal
	n := s.journalStart()/s.space.blockPages - j.trimmed
	cut := slices.Clone(j.blocks[:n])
	j.blocks, j.trimmed = slices.Delete(j.blocks, 0, n), j.trimmed+n
	return cut
}
