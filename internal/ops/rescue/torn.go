package rescue

import (
	"context"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
)

// A store may damage what it has acknowledged, and a shard may be lost before it has read
// its last runs back. The seats keep their spends until then.

// mendEnd writes the damaged runs at the end of a shard's chain again, from the last, for as long as three seats
// agree on all of a run. What it cannot read or mend is left as it is, and is named by the rehearsal if it matters.
func (r *Rescue) mendEnd(ctx context.Context, shard uint16, latest chain.Round) error {
	if r.Archive == nil {
		return nil
	}
	for upTo := latest.Header.Round; upTo > 0; {
		run, damaged := r.damagedRun(ctx, shard, upTo)
		if !damaged || !r.seatsHaveAll(ctx, run, latest) {
			break
		}
		if err := r.fillGap(ctx, run, latest); err != nil {
			return err
		}
		upTo = run.First - 1
	}
	return ctx.Err()
}

// damagedRun returns the shard's last run up to a round, if that is seen to be damaged. With no header, it is taken to reach that round.
func (r *Rescue) damagedRun(ctx context.Context, shard uint16, upTo uint64) (run archive.Run, damaged bool) {
	runs := r.Archive.LeavesChain(shard)
	link, headless, err := runs.End(ctx, upTo)
	if err != nil || link.First == 0 || link.Last > upTo {
		return run, false
	}
	if !headless {
		_, err := r.Archive.RunsFrom(shard, link.First).Next(ctx)
		return archive.Run{Link: link, Shard: shard}, archive.IsHole(err)
	}
	// What an earlier gap needs is handed on from run to run.
	before := link
	for headless && err == nil {
		before, headless, err = runs.End(ctx, before.First-1)
	}
	link.Last, link.NeedsBase = upTo, before.NeedsBase
	return archive.Run{Link: link, Shard: shard}, err == nil && (before.First > 0 || link.First == 1)
}

// seatsHaveAll reports whether a run has leaves, and three seats agree on each of its rounds.
func (r *Rescue) seatsHaveAll(ctx context.Context, run archive.Run, latest chain.Round) bool {
	last, err := latest, error(nil)
	if run.Last < latest.Header.Round {
		last, err = r.round(ctx, run.Last)
	}
	var changes []change
	if err == nil {
		changes, err = r.changesAfter(ctx, run.Shard, run.First-1, last)
	}
	for _, c := range changes {
		if variants := r.fetchSlice(ctx, c); len(variants) == 0 || !variants[0].sure {
			return false
		}
	}
	return err == nil && len(changes) > 0
}
