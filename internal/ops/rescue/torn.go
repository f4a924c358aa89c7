package rescue

import (
	"context"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
)

// A store may damage what it has acknowledged, and a shard may be lost before it has read
// its last runs back. The seats keep their spends until then.

// mendRecent writes a shard's damaged runs again, from the last, for as long as three seats agree on all
// of each. It passes whole runs only if told to, as that fetches all that the seats keep. What it cannot
// read or mend is left as it is, and is named by the rehearsal if it matters.
func (r *Rescue) mendRecent(ctx context.Context, shard uint16, latest chain.Round, pastWhole bool) (mended bool, err error) {
	for upTo := latest.Header.Round; upTo > 0 && r.Archive != nil; {
		run, damaged, found := r.runUpTo(ctx, shard, upTo)
		if !found || !damaged && !pastWhole {
			break
		}
		if (damaged || len(run.Leaves) > 0) && !r.seatsHaveAll(ctx, run, latest, damaged) {
			break
		}
		if damaged {
			if err := r.fillGap(ctx, run, latest); err != nil {
				return mended, err
			}
		}
		mended, upTo = mended || damaged, run.First-1
	}
	return mended, ctx.Err()
}

// runUpTo returns the shard's last run up to a round. One with no header is taken to reach that round.
func (r *Rescue) runUpTo(ctx context.Context, shard uint16, upTo uint64) (run archive.Run, damaged, found bool) {
	runs := r.Archive.LeavesChain(shard)
	link, headless, err := runs.End(ctx, upTo)
	if err != nil || link.First == 0 || link.Last > upTo {
		return run, false, false
	}
	if !headless {
		if run, err = r.Archive.RunsFrom(shard, link.First).Next(ctx); archive.IsHole(err) {
			return archive.Run{Link: link, Shard: shard}, true, true
		}
		return run, false, err == nil
	}
	// What an earlier gap needs is handed on from run to run.
	before := link
	for headless && err == nil {
		before, headless, err = runs.End(ctx, before.First-1)
	}
	link.Last, link.NeedsBase = upTo, before.NeedsBase
	return archive.Run{Link: link, Shard: shard}, true, err == nil && (before.First > 0 || link.First == 1)
}

// seatsHaveAll reports whether a run has leaves, and three seats agree on each of its rounds. It holds them only if they are needed.
func (r *Rescue) seatsHaveAll(ctx context.Context, run archive.Run, latest chain.Round, needed bool) bool {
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
		if !needed {
			delete(r.variants, c.Request)
		}
	}
	return err == nil && len(changes) > 0
}
