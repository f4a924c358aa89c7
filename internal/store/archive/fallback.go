package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// A Reading is called each time that a subtree is read from its start, and returns what
// visits the leaves. If Check succeeds, each subtree's last reading was of the certified ones.
type Reading func(subtree uint8) (visit func([]proof.Leaf) error)

func ignore(uint8) func([]proof.Leaf) error { return func([]proof.Leaf) error { return nil } }

// Check reads every subtree, and compares its root with the certified one. Where a
// base is damaged or wrong it goes back to an older one, or to the genesis. After
// it has returned nil, every Scan can succeed. Otherwise its error names all that
// it found missing or damaged. With Want.Held, it may have nothing to read.
func (s *Source) Check(reading Reading) error {
	if s.want.allHeld() {
		return nil
	}
	return s.check(s.want.subtrees(), scanners(), reading)
}

func scanners() int { return min(parallel.Cores(), maxWorkers) }

func (s *Source) check(subtrees []uint8, workers int, reading Reading) error {
	var likeliest atomic.Int64 // the account that was last found right
	return s.settle(subtrees, workers, func(subtree uint8) error {
		var refuted [][]proof.Leaf
		first, count := int(likeliest.Load()), max(1, len(s.want.Unarchived))
		for i := range count {
			s.accounts[subtree] = (first + i) % count
			if count > 1 {
				leaves := s.want.Unarchived[s.accounts[subtree]](subtree)
				if slices.ContainsFunc(refuted, func(other []proof.Leaf) bool { return slices.Equal(other, leaves) }) {
					continue
				}
				refuted = append(refuted, leaves)
			}
			for _, s.redated[subtree] = range s.datings(subtree) {
				root, err := s.scan(subtree, reading(subtree))
				if err != nil && !errors.Is(err, errWrongRoot) {
					return err
				}
				if err == nil && root == s.want.Round.Roots[subtree] {
					likeliest.CompareAndSwap(int64(first), int64(s.accounts[subtree]))
					return nil
				}
			}
		}
		return errWrongRoot
	})
}

// findRoots reads every leaf once, to give a thin round its roots.
func (s *Source) findRoots() error {
	roots := new(proof.Roots)
	err := s.settle(s.want.subtrees(), scanners(), func(subtree uint8) (err error) {
		roots[subtree], err = s.scan(subtree, ignore(subtree))
		return err
	})
	if err != nil {
		return err
	}
	if h := s.want.Round.Header; roots.Root() != h.Root {
		return s.explain(fmt.Errorf("the newest objects in bases/, and the runs after them, do not reach the certified root of round %d", h.Round))
	}
	s.want.Round.Roots = roots
	return nil
}

// settle tries each subtree until it passes or has no other base. All that have failed
// go back together, so that the runs are read once for each step, and not for each subtree.
func (s *Source) settle(pending []uint8, workers int, try func(subtree uint8) error) error {
	var lost []uint8
	var failures []error
	for len(pending) > 0 {
		errs, wrong := make([]error, len(pending)), make([]error, len(pending))
		err := parallel.Run(len(pending), workers, func(i int) error {
			errs[i] = try(pending[i])
			_, unread := errors.AsType[badBase](errs[i])
			switch {
			case unread:
				wrong[i] = errs[i]
			case errors.Is(errs[i], errWrongRoot):
				wrong[i] = s.judgeBase(pending[i])
			case errs[i] != nil:
				return errs[i]
			}
			return s.ctx.Err()
		})
		if err != nil {
			return err
		}
		var again []uint8
		for i, subtree := range pending {
			if errs[i] == nil {
				continue
			}
			moved, err := s.changeBase(subtree, wrong[i])
			switch {
			case err != nil:
				return s.explain(err)
			case moved:
				again = append(again, subtree)
				continue
			case errors.Is(errs[i], errWrongRoot) && len(failures) == 0:
				failures = append(failures, s.mismatch(subtree))
			}
			lost = append(lost, subtree)
		}
		pending = again
		if err := s.readRuns(); err != nil {
			return err
		}
	}
	if len(lost) == 0 {
		return nil
	}
	slices.Sort(lost)
	return s.explain(append(failures, &LostError{lost})...)
}

// LostError lists the subtrees that cannot be rebuilt.
type LostError struct{ Subtrees []uint8 }

func (e *LostError) Error() string {
	first, last := e.Subtrees[0], e.Subtrees[len(e.Subtrees)-1]
	if first == last {
		return fmt.Sprintf("subtree %d cannot be rebuilt", first)
	}
	return fmt.Sprintf("%d subtrees from %d to %d cannot be rebuilt", len(e.Subtrees), first, last)
}

// errMayBeWrong is the verdict on a base whose round's roots the archive lacks.
var errMayBeWrong = errors.New("the base may be wrong")

// judgeBase is for a subtree whose root came out wrong. It returns nil if the base
// gives the root of its own round. The fault then lies after it, where no older
// base would help, and trying each of a year's bases would take days.
func (s *Source) judgeBase(subtree uint8) error {
	if s.held[subtree] || s.baseless[subtree] {
		return nil
	}
	round, _, err := s.archive.storedRound(s.ctx, s.bases[subtree]) // a false one can only make this guess wrong
	if err != nil || round.Thin() {
		return errMayBeWrong
	}
	return checkBaseRoot(s.want.Shape, subtree, round.Block, func(visit func([]proof.Leaf) error) error { return s.scanBase(subtree, visit) })
}

// changeBase gives a subtree that has failed another base, if one may help. fault is that of its present base, if any.
func (s *Source) changeBase(subtree uint8, fault error) (moved bool, err error) {
	if fault != nil && !errors.Is(fault, errMayBeWrong) {
		note(&s.damage, fault)
	}
	present := s.bases[subtree]
	switch {
	case s.archive == nil || s.baseless[subtree]:
		return false, nil
	case s.held[subtree]: // a later base may be past whatever the runs lack
		newest, _, err := s.archive.floor(s.ctx, basesOf(subtree), Newest)
		if newest <= present || fault != nil {
			return false, err
		}
		s.bases[subtree], s.held[subtree] = newest, false
		return true, nil
	case fault == nil:
		return false, nil
	}
	older, found := uint64(0), false
	if present > 0 {
		older, found, err = s.archive.floor(s.ctx, basesOf(subtree), present-1)
	}
	if err != nil || !found && s.want.Genesis == nil {
		return false, err
	}
	s.bases[subtree], s.baseless[subtree] = older, !found
	return true, nil
}

// Tip returns the chain's last run, for a recovery to carry on from. If that run's header
// is damaged, it counts as a gap of one round: whatever else it held must be found again.
func (c Chain) Tip(ctx context.Context) (Link, error) {
	link, err := c.Find(ctx, Newest)
	if _, damaged := errors.AsType[*ObjectError](err); !damaged {
		return link, err
	}
	first, _, err := c.archive.floor(ctx, c.series, Newest)
	return Link{First: first, Last: first, NeedsBase: first}, err
}
