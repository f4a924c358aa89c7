package leafstore

import (
	"errors"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/parallel"
)

const (
	// maxStepLeaves bounds the inserts whose work goes into one commit, and so
	// the space that replaced runs hold meanwhile.
	maxStepLeaves = 1 << 18
	// maxRetiredBlocks is how much replaced space may wait for a later commit.
	maxRetiredBlocks = 128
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
	rounds, inserted := s.absorbAll()
	defer roundsMaintained.Add(float64(rounds))
	s.traffic.add(rounds, inserted, s.options.LagRounds)
	steps, paid := 1+inserted/maxStepLeaves, s.traffic.pay(rounds)
	for range steps {
		if err := s.step(inserted/steps, paid/float64(steps)); err != nil {
			return err
		}
	}
	for i := range s.subtrees {
		if err := s.subtrees[i].damage; err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) step(inserted int, paid float64) error {
	lag := s.traffic.lag(s.options.LagRounds)
	err := s.carryOut(s.plan(inserted, paid, lag))
	// On a full disk, committing is what frees the replaced runs for reuse.
	if err != nil || s.retiredBlocks() >= maxRetiredBlocks || s.unsaved >= max(1, lag/4) {
		return errors.Join(err, s.writeJournal(lag, 1), s.commit())
	}
	// Leaves that come due between commits would add up to a burst.
	return s.writeJournal(lag, s.space.blockPages*minPageLeaves/4)
}

// retiredBlocks counts the space that the next commit will free. The caller holds work.
func (s *Store) retiredBlocks() (blocks int) {
	for _, r := range s.retired {
		blocks += len(r.blocks)
	}
	return blocks
}

// carryOut does a step's tasks. Damage stops only the subtree that has it.
func (s *Store) carryOut(tasks []task) error {
	errs := make([]error, len(tasks))
	err := parallel.Run(len(tasks), s.options.Workers, func(i int) error {
		errs[i] = tasks[i].do(s)
		if errors.Is(errs[i], disk.ErrCorrupt) {
			return nil
		}
		return errs[i]
	})
	s.merging, s.flushing = nil, nil
	for i, t := range tasks {
		s.allowance.spend(t.pages * pageSize)
		if errors.Is(errs[i], disk.ErrCorrupt) {
			s.subtrees[t.part.subtree()].damage = errs[i]
		}
		if t.started != nil && t.full {
			s.merging = t.started
		} else if t.started != nil {
			s.flushing = t.started
		}
	}
	if err != nil { // a full disk needs the space back
		s.abandonRewrites()
	}
	return err
}

// unfinished lists the rewrites in progress.
func (s *Store) unfinished() []*rewrite {
	return slices.DeleteFunc([]*rewrite{s.merging, s.flushing}, func(r *rewrite) bool { return r == nil })
}

func (s *Store) abandonRewrites() {
	for _, r := range s.unfinished() {
		r.close()
	}
	s.merging, s.flushing = nil, nil
}

// Flush makes every appended round and committed fill durable.
func (s *Store) Flush() error {
	s.work.Lock()
	defer s.work.Unlock()
	if s.failed != nil {
		return s.failed
	}
	s.absorbAll()
	return errors.Join(s.writeJournal(0, 1), s.commit())
}
