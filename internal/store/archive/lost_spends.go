package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A recovery needs no signed spends, but a new mirror needs those of every run. A run's spends are
// written before it, so one that is listed without them has lost them.

var errLostSpends = fmt.Errorf("%w, so no new mirror can check its rounds", ErrMissing)

func lostSpends(shard uint16, first uint64, why error) error {
	return &ObjectError{spendsOf(shard).name(first) + "-*", why}
}

// A Stretch is the runs of a shard that one listing shows.
type Stretch struct {
	// Runs are the first rounds of those that have leaves or spends, and Next that of the run after them, or Newest.
	Runs []uint64
	Next uint64
	// Lost has an error for each of Runs that has no object of spends. See also Vanished.
	Lost []error

	shard uint16
	bare  []Link   // the rounds before and between Runs
	empty []uint64 // the first rounds of idle runs and gap markers
}

// StretchFrom lists a shard's runs from a round on, as far as they share a folder, and their spends.
func (a *Archive) StretchFrom(ctx context.Context, shard uint16, from uint64) (Stretch, error) {
	// Each listing is of what was written before the last one's objects.
	next, err := a.nextRunOrSpends(ctx, shard, folderAfter(from)-1)
	if err != nil {
		return Stretch{}, err
	}
	return a.stretch(ctx, shard, from, next)
}

// RunsInFolder returns StretchFrom's Runs, in a quarter of the requests.
func (a *Archive) RunsInFolder(ctx context.Context, shard uint16, from uint64) ([]uint64, error) {
	s, err := a.stretch(ctx, shard, from, folderAfter(from))
	return s.Runs, err
}

func (a *Archive) stretch(ctx context.Context, shard uint16, from, next uint64) (s Stretch, err error) {
	s.shard, s.Next = shard, next
	runs, err := a.siblings(ctx, leavesOf(shard), from, 0)
	if err != nil {
		return s, err
	}
	spends, err := a.siblings(ctx, spendsOf(shard), from, 0)
	if err != nil {
		return s, err
	}
	hasLeaves, spendsEnd := map[uint64]bool{}, map[uint64]uint64{}
	for _, run := range runs {
		if run.size > headerSize {
			hasLeaves[run.round], spendsEnd[run.round] = true, 0
		} else if run.round >= from {
			s.empty = append(s.empty, run.round)
		}
	}
	for _, name := range spends {
		spendsEnd[name.round] = max(spendsEnd[name.round], name.last)
	}
	starts, due := append(slices.Sorted(maps.Keys(spendsEnd)), s.Next), from
	for i, first := range starts {
		if due < first && first != Newest {
			s.bare = append(s.bare, Link{First: due, Last: first - 1})
		}
		if first == s.Next {
			break
		}
		if first >= due || first >= from && hasLeaves[first] { // other spends are left from a run that was never finished
			s.Runs = append(s.Runs, first)
		}
		if due = max(due, spendsEnd[first]+1); first >= from && spendsEnd[first] == 0 {
			s.Lost, due = append(s.Lost, lostSpends(shard, first, errLostSpends)), max(due, starts[i+1])
		}
	}
	if last := len(runs) - 1; s.Next == Newest && last >= 0 && due < runs[last].round { // the chain ends with an idle run
		s.bare = append(s.bare, Link{First: due, Last: runs[last].round - 1})
	}
	return s, nil
}

// nextRunOrSpends returns the lowest round over another that names a shard's run or its spends, or Newest.
func (a *Archive) nextRunOrSpends(ctx context.Context, shard uint16, round uint64) (uint64, error) {
	run, err := a.above(ctx, leavesOf(shard), round)
	if err != nil {
		return 0, err
	}
	spends, err := a.above(ctx, spendsOf(shard), round)
	return min(run, spends), err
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

// StartOfRun returns the first round of a shard's run that holds a round, or that round if none does.
// Spends are deleted a run at a time, so those from a round on include all of its run's.
func (a *Archive) StartOfRun(ctx context.Context, shard uint16, round uint64) (uint64, error) {
	if round == 1 {
		return round, nil
	}
	link, err := a.holderOf(ctx, shard, round)
	if link.Last < round {
		return round, err
	}
	return link.First, err
}

// SpendsAfter returns the first round of a shard's first object of spends that starts after a round, or Newest if none does.
func (a *Archive) SpendsAfter(ctx context.Context, shard uint16, round uint64) (uint64, error) {
	return a.above(ctx, spendsOf(shard), round)
}

// CheckSpends reads the signed spends of the run that starts at a round, and checks that they are whole.
func (a *Archive) CheckSpends(ctx context.Context, shard uint16, first uint64) (size int, err error) {
	run, unread := a.getStart(ctx, a.LeavesChain(shard).address(first), headerSize)
	link := Link{First: first, Last: run.Last}
	if IsHole(unread) { // which matters only if the bases are not past the run
		link, err = a.spendsAt(ctx, shard, first)
	} else if run.BodySize == 0 {
		return 0, unread
	}
	switch {
	case err != nil:
		return 0, err
	case link.First != first && errors.Is(unread, ErrMissing): // another run may hold its rounds by now: see Vanished
		return 0, nil
	case link.First != first:
		return 0, lostSpends(shard, first, errLostSpends)
	}
	o, err := a.get(ctx, address{spendsName(shard, first, link.Last), kindSpends, shard, first})
	if object, named := errors.AsType[*ObjectError](err); named && errors.Is(err, ErrMissing) {
		return 0, &ObjectError{object.Name, errLostSpends}
	}
	return len(o.body), err
}
