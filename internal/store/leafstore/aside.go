package leafstore

import (
	"math"
	"slices"

	"keelstone.example/keelstone/proof"
)

// Leaves that fail to read may be sound, and may be the only copy. So their subtree is
// set aside, not dropped: it is not held, but the manifest goes on naming its pages, and
// the next Open tries them again. Only a fill that passes the store's check replaces it.

// Check says why the leaves that scan visits are not a subtree's at a round, or returns nil.
type Check func(subtree uint8, round uint64, scan func(visit func([]proof.Leaf) error) error) error

// CheckReplacements sets what a fill must pass to replace a subtree that is set
// aside, and for Filler.Commit to add to one that is held. Call it before any fill. Without it every fill passes.
func (s *Store) CheckReplacements(check Check) { s.check = check }

// SetAside stops holding a subtree, and keeps its pages. It writes nothing. Until the first
// commit after Open, it also keeps the rounds that Open could not read from the journal.
func (s *Store) SetAside(index uint8) {
	s.work.Lock()
	defer s.work.Unlock()
	s.abandonRewrites()
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &s.subtrees[index]
	if !t.held() {
		return
	}
	kept := t.beforeSetback
	if kept == nil {
		kept = asStored(t.parts)
	}
	*t = subtree{drops: t.drops + 1, aside: kept}
}

// lacksAnIndex reports whether a run that is set aside has blocks that only its unread index
// names. Any block that seemed free at Open may be one of them, so none of those is reused.
func (s *Store) lacksAnIndex() bool {
	for i := range s.subtrees {
		if slices.ContainsFunc(runsOf(s.subtrees[i].aside), func(r *run) bool { return r.trimmed > 0 }) {
			return true
		}
	}
	return false
}

// asStored returns copies of partitions as a manifest would give them back.
func asStored(parts []*partition) (stored []*partition) {
	for _, p := range parts {
		frozen := *p
		frozen.mem, frozen.round = memtable{}, p.onDisk()
		stored = append(stored, &frozen)
	}
	return stored
}

// Aside returns the round of a subtree that is set aside, or false if it is not.
func (s *Store) Aside(subtree uint8) (round uint64, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return lowestRound(s.subtrees[subtree].aside)
}

// SetBackFrom returns the round that a subtree would have, had Open been able to read all
// the journal. It reports false if that cost it nothing. The next commit forgets those
// rounds, so first either find them elsewhere or call SetAside.
func (s *Store) SetBackFrom(subtree uint8) (round uint64, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return lowestRound(s.subtrees[subtree].beforeSetback)
}

func lowestRound(parts []*partition) (round uint64, ok bool) {
	if len(parts) == 0 {
		return 0, false
	}
	round = math.MaxUint64
	for _, p := range parts {
		round = min(round, p.round)
	}
	return round, true
}

// Verify reads every page of a subtree's runs. Nothing may write to the store meanwhile.
func (s *Store) Verify(subtree uint8) error {
	for _, r := range runsOf(s.subtrees[subtree].parts) {
		if err := s.scanRun(subtree, r, func([]proof.Leaf) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// AsideReads reports whether some subtree that is set aside has no page that fails to read now.
func (s *Store) AsideReads() bool {
	s.work.Lock()
	defer s.work.Unlock()
	var sc scratch
	defer sc.release()
	buf := sc.pages(s.space.blockPages)
	reads := func(e *extent, page, end int) bool {
		for page < end {
			pages, err := s.space.read(e, page, end, buf)
			if err != nil {
				return false
			}
			page += len(pages) / pageSize
		}
		return true
	}
	for i := range s.subtrees {
		all, journalFrom := s.subtrees[i].aside != nil, s.journal.end
		for _, r := range runsOf(s.subtrees[i].aside) {
			trial := &run{extent: r.extent, pages: r.pages, listed: r.listed} // r owns only the blocks that it has now
			all = all && (r.trimmed == 0 || trial.loadIndex(s.space) == nil) && reads(&trial.extent, 0, r.totalPages())
		}
		for _, p := range s.subtrees[i].aside {
			if p.journaled > 0 {
				journalFrom = min(journalFrom, p.journalFrom)
			}
		}
		if all && reads(&s.journal.extent, journalFrom, s.journal.end) {
			return true
		}
	}
	return false
}

func (s *Store) scanRun(subtree uint8, r *run, visit func([]proof.Leaf) error) error {
	if r == nil {
		return nil
	}
	var sc scratch
	defer sc.release()
	first, last := prefixRange(subtree)
	return blame(subtree, drain(r.source(s.space, &sc, selectPrefixes(first, last, 0, math.MaxUint64)), visit))
}

// checkReplacement reads a fill back from the disk, if it would replace a subtree that is set aside.
func (f *Filler) checkReplacement(pieces []piece) error {
	s := f.store
	if _, aside := s.Aside(f.subtree); !aside || s.check == nil {
		return nil
	}
	return s.check(f.subtree, f.round, func(visit func([]proof.Leaf) error) error {
		for _, p := range pieces {
			if err := s.scanRun(f.subtree, p.run, visit); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkAddition reads a held subtree as it would be with a fill. Once they are merged, nothing can part them.
func (f *Filler) checkAddition(pieces []piece) error {
	s := f.store
	head, held := s.Head(f.subtree)
	if !held || head >= f.round || s.check == nil {
		return nil
	}
	fill := &staged{pieces, f.writer.last, f.round}
	first, last := prefixRange(f.subtree)
	return s.check(f.subtree, f.round, func(visit func([]proof.Leaf) error) error {
		return s.eachView(selectPrefixes(first, last, 0, head), func(v *view) error {
			added := fill.source(s.space, &v.scratch, &partition{first: v.first, last: v.last, round: head})
			return s.blameRead(f.subtree, drain(merge(&v.scratch, v.source(s.space), added), visit))
		})
	})
}
