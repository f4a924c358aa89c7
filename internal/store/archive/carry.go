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
	// The copy must gain on replicas that write a run in about as many requests, so each is read while the one before is written.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead reading
	var tip uint64 // the round after the last run that this call has added at the chain's end
	for next := max(from, min(end.Last, max(spends.Last, kept-1))+1); next <= to; {
		if ahead.from != next {
			ahead = a.startReading(ctx, original, shard, next)
		}
		read := <-ahead.done
		if ahead = (reading{}); read.unlabelled != nil {
			return read.unlabelled
		}
		run, err := read.run, read.err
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
		if run.Last < to {
			ahead = a.startReading(ctx, original, shard, run.Last+1)
		}
		last, added, err := a.adopt(ctx, run, read.spends, next == tip)
		if err != nil {
			return err
		}
		if added && next > end.Last {
			tip = last + 1
		}
		carried(last)
		next = last + 1
	}
	return nil
}

// reading is a run that is on its way from the original.
type reading struct {
	from uint64
	done chan readRun
}

type readRun struct {
	run             Run
	spends          []spendbatch.Spend
	err, unlabelled error // of the original, and of the copy
}

// startReading also checks that the copy is still there to take the run.
func (a *Archive) startReading(ctx context.Context, original *Archive, shard uint16, from uint64) reading {
	done := make(chan readRun, 1)
	go func() {
		run, spends, err := original.restOfRun(ctx, shard, from)
		done <- readRun{run, spends, err, a.CheckLabel(ctx)}
	}()
	return reading{from, done}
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
// atTip says that the chain ended just before it, so that any other writer's run would have the same name.
func (a *Archive) adopt(ctx context.Context, run Run, spends []spendbatch.Spend, atTip bool) (last uint64, added bool, err error) {
	chain := a.LeavesChain(run.Shard)
	if !atTip {
		own, _, err := chain.End(ctx, run.First)
		if err != nil || own.Last >= run.First && (own.First != run.First || own.Last != run.Last) {
			return own.Last, false, err
		}
	}
	if _, err = a.PutRun(ctx, run, spends); errors.Is(err, fs.ErrExist) {
		own, _, err := chain.End(ctx, run.First)
		return max(own.Last, run.First), false, err
	}
	return run.Last, true, err
}
