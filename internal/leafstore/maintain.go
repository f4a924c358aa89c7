package leafstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/disk"
)

const (
	// maxStepLeaves bounds the inserts whose work goes into one commit, and so
	// the space that replaced runs hold meanwhile.
	maxStepLeaves = 1 << 18
	// maxRetiredBlocks is how much replaced space may wait for a later commit.
	maxRetiredBlocks = 128
	// heavyLeaves is the size of round from which the load counts as heavy.
	heavyLeaves = 1 << 15
)

// Maintain does the flushing and merging that the rounds appended since its
// last call have earned. Call it after each Append.
//
// It loses nothing when it fails. After disk.ErrFull, call it again when there
// is room. A *DamageError is repeated until that subtree is dropped, and the
// other subtrees are maintained meanwhile. ErrFailed is final.
func (s *Store) Maintain() error {
	s.work.Lock()
	defer s.work.Unlock()
	if s.failed != nil {
		return s.failed
	}
	defer prometheus.NewTimer(maintainTime).ObserveDuration()
	for owed := s.absorbAll(); ; owed -= maxStepLeaves {
		if err := s.step(min(owed, maxStepLeaves)); err != nil {
			return err
		}
		if owed <= maxStepLeaves {
			break
		}
	}
	for i := range s.subtrees {
		if err := s.subtrees[i].damage; err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) step(inserted int) error {
	jobs := s.plan(inserted)
	errs := make([]error, len(jobs))
	err := inParallel(s.options.Workers, len(jobs), func(i int) error {
		if errs[i] = s.rewrite(jobs[i]); errors.Is(errs[i], disk.ErrCorrupt) {
			return nil
		}
		return errs[i]
	})
	for i, damage := range errs {
		if errors.Is(damage, disk.ErrCorrupt) {
			s.subtrees[jobs[i].part.subtree()].damage = damage
		}
	}
	waiting := 0
	for _, r := range s.retired {
		waiting += len(r.blocks)
	}
	lag := s.options.LagRounds
	if inserted >= heavyLeaves {
		lag /= 4
	}
	// On a full disk, committing is what frees the replaced runs for reuse.
	if err != nil || waiting >= maxRetiredBlocks || s.unsaved >= max(1, lag/4) {
		err = errors.Join(err, s.writeJournal(uint64(lag)), s.commit())
	}
	return err
}

// Flush makes every appended round durable.
func (s *Store) Flush() error {
	s.work.Lock()
	defer s.work.Unlock()
	if s.failed != nil {
		return s.failed
	}
	s.absorbAll()
	return errors.Join(s.writeJournal(0), s.commit())
}

// inParallel runs tasks 0 to n-1, and returns the first error. With one worker
// they run in order on the calling goroutine.
func inParallel(workers, n int, task func(i int) error) error {
	if workers == 1 {
		for i := range n {
			if err := task(i); err != nil {
				return err
			}
		}
		return nil
	}
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(workers)
	for i := 0; i < n && failed.Err() == nil; i++ {
		group.Go(func() error { return task(i) })
	}
	return group.Wait()
}

// job empties a partition's memtable into a new delta or, if full, merges
// everything into a new base.
type job struct {
	part *partition
	full bool
	// A fill brings the partition to a later round with about this many leaves.
	fill       *staged
	fillLeaves int
}

// rewrite does a job, and swaps the result in. The caller holds work.
func (s *Store) rewrite(j job) error {
	p := j.part
	var sc scratch
	defer sc.release()
	all := selectPrefixes(p.first, p.last, 0, math.MaxUint64)
	src, round := merge(&sc, p.mem.source(&sc, all), p.delta.source(s.space, &sc, all)), p.round
	if j.fill != nil {
		src, round = merge(&sc, src, j.fill.source(s.space, &sc, p)), j.fill.round
	}
	w := runWriter{store: s, first: p.first, last: p.last, target: math.MaxInt}
	defer w.close()
	full := j.full || p.fresh()+j.fillLeaves > p.base.len()
	if full {
		src = merge(&sc, src, p.base.source(s.space, &sc, all))
		total := p.len() + j.fillLeaves
		w.target = total/(total/s.options.PartitionLeaves+1) + 1
	}
	if err := drain(src, w.add); errors.Is(err, errDisorder) {
		return blame(p.subtree(), fmt.Errorf("%w: %w", err, disk.ErrCorrupt))
	} else if err != nil {
		return blame(p.subtree(), err)
	}
	pieces, err := w.finish()
	if err != nil {
		return err
	}
	parts := partitionsOf(pieces, p.last, round)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.retire(p.delta)
	if full {
		s.retire(p.base)
	} else {
		parts[0].base, parts[0].delta = p.base, pieces[0].run
	}
	t := &s.subtrees[p.subtree()]
	i := t.find(p.first)
	t.parts = slices.Replace(t.parts, i, i+1, parts...)
	return nil
}
