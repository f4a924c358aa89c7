package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// CarryOver gives a copy of an archive the runs of a shard that the original has gained since, with their signed
// spends, between two rounds. What the original lacks stays a hole, but what it cannot give is an error, as that may pass.
// carried is told each run's last round.
func (a *Archive) CarryOver(ctx context.Context, original *Archive, shard uint16, from, to uint64, carried func(round uint64)) error {
	end, err := a.LeavesChain(shard).Tip(ctx)
	if err != nil {
		return err
	}
	spends, err := a.spendsAt(ctx, shard, Newest) // which may have been copied before the runs
	if err != nil {
		return err
	}
	kept, err := a.SpendsFrom(ctx)
	if !Unreachable(err) {
		kept, err = a.StartOfRun(ctx, shard, kept)
	}
	if err != nil {
		return err
	}
	for next := max(from, min(end.Last, max(spends.Last, kept-1))+1); next <= to; {
		run, signed, err := original.restOfRun(ctx, shard, next)
		if isAbsent(err) {
			if next, err = original.above(ctx, leavesOf(shard), next); err == nil {
				continue
			}
		}
		if err != nil || run.Last > to {
			return err
		}
		if next > end.Last {
			run.NeedsBase = max(run.NeedsBase, end.NeedsBase)
		}
		last, err := a.adopt(ctx, run, signed)
		if err != nil {
			return err
		}
		carried(last)
		next = last + 1
	}
	return nil
}

func isAbsent(err error) bool { return IsHole(err) && !errors.Is(err, ErrDamaged) }

// restOfRun returns the run that holds a round, from that round on. It has no spends if they are lost.
func (a *Archive) restOfRun(ctx context.Context, shard uint16, round uint64) (run Run, spends []spendbatch.Spend, err error) {
	stored, err := a.LeavesChain(shard).Read(ctx, round)
	if run = stored.Run; errors.Is(err, ErrMissing) {
		run, err = a.RunsFrom(shard, round).Next(ctx)
	}
	if err != nil {
		return Run{}, nil, err
	}
	batch, err := a.Spends(ctx, run)
	if err != nil && !isAbsent(err) {
		return Run{}, nil, err
	}
	for _, spend := range batch.All() {
		spends = append(spends, spend)
	}
	run.First, run.Leaves = round, slices.DeleteFunc(run.Leaves, func(leaf proof.Leaf) bool { return leaf.Round < round })
	return run, spends[max(0, len(spends)-len(run.Leaves)):], nil
}

// adopt writes a run unless the chain divides its rounds otherwise, and returns the last round of the run that is there.
func (a *Archive) adopt(ctx context.Context, run Run, spends []spendbatch.Spend) (last uint64, err error) {
	chain := a.LeavesChain(run.Shard)
	own, _, err := chain.End(ctx, run.First)
	if err != nil || own.Last >= run.First && (own.First != run.First || own.Last != run.Last) {
		return own.Last, err
	}
	if _, err = a.PutRun(ctx, run, spends); errors.Is(err, fs.ErrExist) {
		own, _, err = chain.End(ctx, run.First)
		return max(own.Last, run.First), err
	}
	return run.Last, err
}
