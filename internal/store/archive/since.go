package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// maxOutages is how many reads in a row may fail before the bucket counts as down.
// One alone may be a file on a bad sector.
const maxOutages = 3

// readRuns spills the leaves that each subtree has gained since its base, but for those that are there already.
func (s *Source) readRuns() error {
	// A split only ever gives away the top of a range. So whichever shard owned a
	// subtree in the past now starts at or below it.
	for _, shard := range s.want.Round.Cut {
		if s.archive == nil || shard.First > s.want.Last {
			break
		}
		if err := s.readChain(shard); err != nil {
			return err
		}
	}
	for subtree, base := range s.bases {
		s.unread[subtree] = min(s.unread[subtree], base)
	}
	return s.spill.flush()
}

// readChain is readRuns for one shard. It reads on past a run that is missing or
// damaged, since only the roots can tell whether that one was needed.
func (s *Source) readChain(shard proof.ShardCut) error {
	from, to := uint64(Newest), uint64(0)
	for _, subtree := range s.want.subtrees() {
		if subtree >= shard.First && s.bases[subtree] < s.unread[subtree] {
			from, to = min(from, s.bases[subtree]+1), max(to, s.unread[subtree])
		}
	}
	if from > to || shard.Last < s.want.First && !s.ownedAt(shard.Shard, from-1) {
		return nil
	}
	next, err := s.archive.firstRun(s.ctx, shard.Shard, from)
	if Unreachable(err) {
		return err
	}
	runs, outages := s.archive.RunsFrom(shard.Shard, next), 0
	for next <= to {
		run, fault := runs.Next(s.ctx)
		outages++
		if !Unreachable(fault) {
			outages = 0
		}
		switch {
		case s.ctx.Err() != nil || outages == maxOutages:
			return errors.Join(s.ctx.Err(), fault)
		case fault == nil && !run.Gap:
			s.add(run.Leaves, next)
			next = run.Last + 1
		default:
			next, err = s.bridge(shard.Shard, next, run, fault)
			if err != nil {
				return err
			}
			runs = s.archive.RunsFrom(shard.Shard, next)
		}
		if err := s.spill.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
}

// add spills those leaves from a round on that are wanted, and that the bases and the spill lack.
func (s *Source) add(leaves []proof.Leaf, from uint64) {
	for _, leaf := range leaves {
		subtree := leaf.ID[0]
		inRange := s.want.First <= subtree && subtree <= s.want.Last
		if inRange && max(from, s.bases[subtree]+1) <= leaf.Round && leaf.Round <= s.unread[subtree] {
			s.spill.add(leaf)
		}
	}
}

// bridge is for a round that a shard's chain does not give, because of a fault or
// else a gap. It takes what the spends have of it, and returns the round to go on from.
func (s *Source) bridge(shard uint16, round uint64, gap Run, fault error) (next uint64, err error) {
	ended := errors.Is(fault, ErrNotYet)
	if fault != nil && !ended {
		note(&s.damage, fault)
	}
	run, err := s.archive.runFromSpends(s.ctx, shard, round)
	switch {
	case Unreachable(err):
		return 0, err
	case err != nil:
		note(&s.lacks, err)
	case run.Last >= round:
		s.add(run.Leaves, round)
		return run.Last + 1, nil
	}
	switch {
	case ended:
		const what = "%w, so shard %d is archived only up to round %d, which is no loss if it has been idle since"
		note(&s.lacks, &ObjectError{leavesOf(shard).name(round), fmt.Errorf(what, ErrNotYet, shard, round-1)})
		return Newest, nil
	case fault == nil:
		note(&s.lacks, &ObjectError{gap.Name(), fmt.Errorf("it marks a gap, so rounds %d to %d need a later base, and %w", gap.First, gap.Last, ErrNotYet)})
		return gap.Last + 1, nil
	}
	nextRun, err := s.archive.above(s.ctx, leavesOf(shard), round)
	if err != nil {
		return 0, err
	}
	nextSpends, err := s.archive.above(s.ctx, spendsOf(shard), round)
	return min(nextRun, nextSpends), err
}

// runFromSpends rebuilds the run that holds a round from its signed spends. If there are
// none, the run ends before that round.
//
// Spends do not name their rounds, but their IDs rise within each. This takes the rising
// stretches for the run's last rounds. That is right for a run that was written as its
// one busy round closed, and for one of a busy shard. A wrong guess fails the roots.
func (a *Archive) runFromSpends(ctx context.Context, shard uint16, round uint64) (Run, error) {
	first, found, err := a.floor(ctx, spendsOf(shard), round)
	if !found {
		return Run{}, err
	}
	names, err := a.siblings(ctx, spendsOf(shard), first, 0)
	run := Run{Link: Link{First: first}, Shard: shard}
	for _, name := range names { // writers that raced may each have left one
		if name.round == first {
			run.Last = max(run.Last, name.last)
		}
	}
	if err != nil || run.Last < round {
		return Run{}, err
	}
	o, err := a.get(ctx, address{run.SpendsName(), kindSpends, shard, first})
	if err != nil {
		return Run{}, err
	}
	for _, spend := range spendbatch.Batch(o.body).All() {
		run.Leaves = append(run.Leaves, proof.Leaf{ID: spend.StateID(), Payload: spend.Payload()})
	}
	number := run.Last
	for i := range slices.Backward(run.Leaves) {
		run.Leaves[i].Round = number
		if i > 0 && byID(run.Leaves[i-1], run.Leaves[i]) > 0 {
			number--
		}
	}
	return run, nil
}

// ownedAt reports whether a shard's range may have reached the wanted subtrees
// after a round. The cut is not verified: a wrong one can only make a root fail.
func (s *Source) ownedAt(shard uint16, number uint64) bool {
	round, _, err := s.archive.storedRound(s.ctx, max(1, number))
	then, born := round.Cut.Of(shard)
	return err != nil || !born || then.Last >= s.want.First
}

// firstRun returns from, or the first round of a shard's chain if it was born later.
// With an error it returns from.
func (a *Archive) firstRun(ctx context.Context, shard uint16, from uint64) (uint64, error) {
	leaves := a.LeavesChain(shard)
	link, err := leaves.Find(ctx, from)
	if err != nil || link.First > 0 {
		return from, err
	}
	// Each run names the last round that its chain lacks. Those lead back to the birth.
	first := from
	for limit := uint64(Newest); ; {
		link, err := leaves.Find(ctx, limit)
		if err != nil {
			return from, err
		}
		if link.First == 0 {
			return first, nil
		}
		first = max(from, min(link.First, link.NeedsBase+1))
		limit = first - 1
	}
}
