package leafstore

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

var errFillOver = errors.New("the fill is already committed or aborted")

// Filler brings one subtree to a round in bulk. Until Commit, nothing that it
// writes can be seen, and a crash forgets it. It is not safe for concurrent use,
// but Fillers may run beside each other and every Store method.
type Filler struct {
	store   *Store
	subtree uint8
	round   uint64
	drops   int // of the subtree, when the fill began
	writer  runWriter
	err     error
}

// Fill starts to bring a subtree to a round. The caller adds every leaf up to
// that round that is later than the subtree's Head, or all of them if it is not
// held. Leaves of rounds that are held already are ignored.
func (s *Store) Fill(subtree uint8, round uint64) *Filler {
	s.mu.RLock()
	defer s.mu.RUnlock()
	first, last := prefixRange(subtree)
	return &Filler{
		store: s, subtree: subtree, round: round, drops: s.subtrees[subtree].drops,
		writer: runWriter{store: s, first: first, last: last},
	}
}

// Add writes the next leaves, in strict ID order. It does not keep the slice.
// An error aborts the fill, and is returned again by Commit.
func (f *Filler) Add(leaves []proof.Leaf) error {
	if f.err != nil {
		return f.err
	}
	for i := range leaves {
		if leaves[i].Round > f.round {
			return f.abort(fmt.Errorf("a leaf is of the later round %d", leaves[i].Round))
		}
	}
	f.writer.target = max(1, f.store.partitionLeaves()*3/4)
	if err := f.writer.add(leaves); err != nil {
		return f.abort(err)
	}
	return nil
}

func (f *Filler) abort(err error) error {
	if f.err == nil {
		f.err = fmt.Errorf("filling subtree %d to round %d: %w", f.subtree, f.round, err)
		f.writer.close()
	}
	return f.err
}

// Abort frees the space of a fill that is not wanted. After Commit it does nothing.
func (f *Filler) Abort() {
	if f.err == nil {
		f.err = errFillOver
		f.writer.close()
	}
}

// Commit makes the leaves readable. Like appended rounds, they are durable once Round
// says so, which the next Flush brings about: a crash before that leaves the subtree as it was.
// If it fails, the subtree still has the rounds it had, and the fill can be started again.
// Leaves are added to a held subtree only if the store's Check passes the two together.
func (f *Filler) Commit() error { return f.apply(f.checkReplacement, f.checkAddition) }

// Fillers returns how many subtrees FillFrom takes at a time.
func (s *Store) Fillers() int { return s.options.Fillers }

// FillFrom brings the subtrees first to last to a round, as Fill does, several
// at a time and with one commit. Scan visits a subtree's leaves in ID order.
func (s *Store) FillFrom(first, last uint8, round uint64, scan func(subtree uint8, visit func([]proof.Leaf) error) error) error {
	err := parallel.Run(int(last)-int(first)+1, s.options.Fillers, func(i int) error {
		f := s.Fill(first+uint8(i), round)
		if err := scan(f.subtree, f.Add); err != nil {
			return f.abort(err)
		}
		return f.apply(f.checkReplacement)
	})
	return errors.Join(err, s.Flush())
}

// apply makes the leaves readable, if they pass some checks.
func (f *Filler) apply(checks ...func([]piece) error) error {
	if f.err != nil {
		return f.err
	}
	pieces, err := f.writer.finish()
	if err != nil {
		return f.abort(err)
	}
	for _, check := range checks {
		if err := check(pieces); err != nil {
			f.store.releasePieces(pieces)
			return f.abort(err)
		}
	}
	if err := f.install(pieces); err != nil {
		return f.abort(err)
	}
	f.Abort()
	return nil
}

func (f *Filler) install(pieces []piece) error {
	s := f.store
	s.work.Lock()
	defer s.work.Unlock()
	t := &s.subtrees[f.subtree]
	if s.failed == nil && t.drops == f.drops && !t.held() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, p := range t.aside {
			s.retire(p.base, p.delta)
		}
		t.parts, t.head, t.aside = partitionsOf(pieces, f.writer.last, f.round), f.round, nil
		return nil
	}
	defer s.releasePieces(pieces)
	if s.failed != nil {
		return s.failed
	}
	if t.drops != f.drops {
		return fmt.Errorf("it was dropped meanwhile: %w", ErrNotHeld)
	}
	err := s.catchUp(t, &staged{pieces, f.writer.last, f.round})
	// Only a commit frees the runs that were replaced, for the next subtree or another try.
	if errors.Is(err, disk.ErrFull) || s.retiredBlocks() >= maxRetiredBlocks {
		return errors.Join(err, s.commit())
	}
	return err
}

// catchUp merges a fill into each partition that lacks some of its rounds.
func (s *Store) catchUp(t *subtree, fill *staged) error {
	s.abandonRewrites() // one may be of a partition that is replaced here
	s.absorb(t)
	for _, p := range slices.Clone(t.parts) {
		if p.round >= fill.round {
			continue
		}
		if n := fill.estimate(p); n > 0 {
			// A delta much larger than usual would be rewritten at every flush.
			merge := whole(job{part: p, full: n > p.base.len()/4, fill: fill, fillLeaves: n})
			if err := merge.do(s); err != nil {
				return err
			}
			continue
		}
		s.mu.Lock()
		p.absorb(fill.round, nil)
		s.mu.Unlock()
	}
	s.mu.Lock()
	t.head = max(t.head, fill.round)
	s.mu.Unlock()
	return nil
}

// staged is the runs of a fill that is being merged into a held subtree.
type staged struct {
	pieces []piece
	last   idPrefix
	round  uint64
}

// overlapping visits the runs that may have leaves for p, with their selection.
func (st *staged) overlapping(p *partition, visit func(*run, selection)) {
	for _, q := range partitionsOf(st.pieces, st.last, st.round) {
		overlaps := q.first <= p.last && p.first <= q.last
		if overlaps && q.base != nil && q.base.maxRound > p.round {
			visit(q.base, selectPrefixes(p.first, p.last, p.round+1, st.round))
		}
	}
}

// estimate returns about how many leaves there are for p. It is zero only if
// there are none.
func (st *staged) estimate(p *partition) (leaves int) {
	st.overlapping(p, func(r *run, sel selection) {
		first, end := r.pageRange(sel)
		leaves += (end - first) * r.leaves / r.pages
	})
	return leaves
}

func (st *staged) source(sp *space, sc *scratch, p *partition) source {
	var runs []source
	st.overlapping(p, func(r *run, sel selection) { runs = append(runs, r.source(sp, sc, sel)) })
	return merge(sc, runs...)
}
