package leafstore

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
)

// job empties a partition's memtable into a new delta or, if full, merges
// everything into a new base.
type job struct {
	part *partition
	full bool
	// A fill brings the partition to a later round with about this many leaves.
	fill       *staged
	fillLeaves int
}

// rewrite is a job in progress, which may be spread over many rounds. It writes
// the partition as it was at the start. Until it ends nothing that it has written
// can be seen, and a crash forgets it. Whoever uses it holds work.
type rewrite struct {
	job
	store   *Store
	scratch scratch
	in      input
	out     runWriter
	left    int // about how many leaves are still to be written

	round      uint64 // that the new runs reach
	taken      int    // leading leaves of the memtable that they hold
	journalEnd int    // no later leaf is on a page of the journal before this
}

func (s *Store) startRewrite(j job) *rewrite {
	p := j.part
	j.full = j.full || p.fresh()+j.fillLeaves > p.base.len()
	r := &rewrite{job: j, store: s, left: p.fresh() + j.fillLeaves, round: p.round, taken: p.mem.len, journalEnd: s.journal.end}
	r.out = runWriter{store: s, first: p.first, last: p.last, target: math.MaxInt}
	sc, all := &r.scratch, selectPrefixes(p.first, p.last, 0, math.MaxUint64)
	src := merge(sc, p.mem.source(sc, all), p.delta.source(s.space, sc, all))
	if j.fill != nil {
		src, r.round = merge(sc, src, j.fill.source(s.space, sc, p)), j.fill.round
	}
	if j.full {
		src = merge(sc, src, p.base.source(s.space, sc, all))
		r.left += p.base.len()
		r.out.target = r.left/(r.left/s.partitionLeaves()+1) + 1
	}
	r.in.source = src
	return r
}

func (r *rewrite) isOf(p *partition) bool { return r != nil && r.part == p }

// task is as much of a job as is done in one go.
type task struct {
	job
	limit   int      // leaves to write at most
	started *rewrite // while the job is in progress
	pages   int      // written by do
}

func whole(j job) task { return task{job: j, limit: math.MaxInt} }

func (t *task) do(s *Store) error {
	if t.started == nil {
		t.started = s.startRewrite(t.job)
	}
	writer := &t.started.out.out
	before := writer.sealed
	done, err := t.started.advance(t.limit)
	t.pages = writer.sealed - before
	if done || err != nil {
		t.started.close()
		t.started = nil
	}
	return err
}

// advance writes up to limit leaves and, if that is all of them, swaps the
// result in. After an error the rewrite can only be closed.
func (r *rewrite) advance(limit int) (done bool, err error) {
	for {
		if err := r.in.refill(); err != nil {
			return false, blame(r.part.subtree(), err)
		}
		if len(r.in.unread) == 0 {
			return true, r.finish()
		}
		if limit == 0 {
			return false, nil
		}
		n := min(limit, len(r.in.unread))
		if err := r.out.add(r.in.unread[:n]); errors.Is(err, errDisorder) {
			return false, blame(r.part.subtree(), fmt.Errorf("%w: %w", err, disk.ErrCorrupt))
		} else if err != nil {
			return false, err
		}
		r.in.unread, r.left, limit = r.in.unread[n:], r.left-n, limit-n
	}
}

func (r *rewrite) finish() error {
	pieces, err := r.out.finish()
	if err != nil {
		return err
	}
	s, p := r.store, r.part
	parts := partitionsOf(pieces, p.last, r.round)
	r.carryOver(parts)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.retire(p.delta)
	if r.full {
		s.retire(p.base)
	} else {
		parts[0].base, parts[0].delta = p.base, pieces[0].run
	}
	t := &s.subtrees[p.subtree()]
	i := t.find(p.first)
	t.parts = slices.Replace(t.parts, i, i+1, parts...)
	return nil
}

// carryOver gives the new partitions the rounds that came during the rewrite.
// Those that are in the journal stay durable there.
func (r *rewrite) carryOver(parts []*partition) {
	p, children := r.part, subtree{parts: parts}
	for i := r.taken; i < p.mem.len; i++ {
		leaf := p.mem.at(i)
		child := parts[children.find(prefixOf(leaf))]
		child.remember(leaf)
		if i < p.journaled {
			child.journaled, child.journalFrom = child.mem.len, max(p.journalFrom, r.journalEnd)
		}
	}
	for _, child := range parts {
		child.round = max(r.round, p.round)
	}
}

// close frees the buffers, and whatever was written but not swapped in.
func (r *rewrite) close() {
	r.out.close()
	r.scratch.release()
}
