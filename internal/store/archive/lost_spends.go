package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A recovery needs no signed spends, but a new mirror needs those of every run. A run's spends are
// written before it, so one that is listed without them has lost them.

var errLostSpends = fmt.Errorf("%w, so no new mirror can check its rounds", ErrMissing)

// A Stretch is the runs of a shard that one listing shows.
type Stretch struct {
	// Runs are the first rounds of those that have leaves, and Next that of the run after them, or Newest.
	Runs []uint64
	Next uint64
	// Lost has an error for each of Runs that has no object of spends.
	Lost []error
}

// StretchFrom lists a shard's runs from a round on, as far as they share a folder, and their spends.
func (a *Archive) StretchFrom(ctx context.Context, shard uint16, from uint64) (s Stretch, err error) {
	runs, err := a.siblings(ctx, leavesOf(shard), from, 0)
	if err != nil {
		return s, err
	}
	spends, err := a.siblings(ctx, spendsOf(shard), from, 0)
	if err != nil {
		return s, err
	}
	for _, run := range runs {
		if run.round < from || run.size <= headerSize {
			continue
		}
		s.Runs = append(s.Runs, run.round)
		if !slices.ContainsFunc(spends, func(other listed) bool { return other.round == run.round }) {
			s.Lost = append(s.Lost, &ObjectError{spendsOf(shard).name(run.round) + "-*", errLostSpends})
		}
	}
	s.Next, err = a.above(ctx, leavesOf(shard), from-from%perFolder+perFolder-1)
	return s, err
}

// spendsFromName is the object in which an operator who deletes old spends writes the first round that is kept.
// Without it, nobody could tell such a deletion from a loss.
const spendsFromName = "spends-from.txt"

// SpendsFrom returns the first round whose signed spends must be there.
func (a *Archive) SpendsFrom(ctx context.Context) (uint64, error) {
	text, err := a.read(ctx, spendsFromName, maxLabel)
	if errors.Is(err, ErrMissing) {
		return 1, nil
	}
	if err != nil {
		return 1, err
	}
	round, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 63)
	if err != nil {
		return 1, &ObjectError{spendsFromName, fmt.Errorf("%w: it must hold a round's number and nothing else", ErrDamaged)}
	}
	// Spends that are still to come cannot have been deleted, and such a number would excuse their loss.
	end, err := a.RoundsChain().Tip(ctx)
	if err != nil {
		return 1, err
	}
	if round > end.Last+1 {
		return 1, &ObjectError{spendsFromName, fmt.Errorf("%w: it names round %d, but the archive ends at round %d", ErrDamaged, round, end.Last)}
	}
	return max(1, round), nil
}

// OldestSpends returns the first round of a shard's oldest object of spends, or Newest if it has none.
func (a *Archive) OldestSpends(ctx context.Context, shard uint16) (uint64, error) {
	return a.above(ctx, spendsOf(shard), 0)
}

// CheckSpends reads the signed spends of the run that starts at a round, and checks that they are whole.
func (a *Archive) CheckSpends(ctx context.Context, shard uint16, first uint64) (size int, err error) {
	link, err := a.LeavesChain(shard).Link(ctx, first)
	if err != nil {
		if Unreachable(err) {
			return 0, err
		}
		return 0, nil // the run itself is lost, which matters only if the bases are not past it
	}
	o, err := a.get(ctx, address{spendsName(shard, first, link.Last), kindSpends, shard, first})
	if object, named := errors.AsType[*ObjectError](err); named && errors.Is(err, ErrMissing) {
		return 0, &ObjectError{object.Name, errLostSpends}
	}
	return len(o.body), err
}
