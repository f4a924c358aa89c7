package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	oldest := slices.Min(s.bases[s.want.First : int(s.want.Last)+1]) // whose one cut rules out most subtrees
	for _, subtree := range s.want.subtrees() {
		if s.bases[subtree] < s.unread[subtree] && s.mayOwn(shard, subtree, oldest) && s.mayOwn(shard, subtree, s.bases[subtree]) {
			from, to = min(from, s.bases[subtree]+1), max(to, s.unread[subtree])
		}
	}
	if from > to {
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
	run, _, open, err := s.archive.rebuild(s.ctx, shard, round)
	switch {
	case Unreachable(err):
		return 0, err
	case err != nil:
		note(&s.lacks, err)
	case run.Last >= round:
		s.add(run.Leaves, round)
		s.noteDoubts(run.Leaves)
		s.noteChoices(run.Leaves, open)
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
	return s.archive.nextRunOrSpends(s.ctx, shard, round)
}

// mayOwn reports whether a shard may have had a subtree at any time after a round. A split only ever
// gives away the top of a range. The cut is not verified: a wrong one can only make a root fail.
func (s *Source) mayOwn(shard proof.ShardCut, subtree uint8, after uint64) bool {
	if subtree <= shard.Last {
		return subtree >= shard.First
	}
	cut, known := s.cuts[after]
	if !known {
		round, _, _ := s.archive.storedRound(s.ctx, max(1, after)) // without it, the shard's chain is read
		cut, s.cuts[after] = round.Cut, round.Cut
	}
	return cut.Check() != nil || cut.Owner(subtree).First <= shard.First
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
