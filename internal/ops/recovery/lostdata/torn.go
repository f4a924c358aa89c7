package lostdata

import (
	"context"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
)

// A store may damage what it has acknowledged, and a shard may be lost before it has read
// its last runs back. The seats keep their spends until then.

// recentRuns is how many whole runs are read back before the seats are asked whether they still have the next.
const recentRuns = 64

// mendRecent writes a shard's damaged and missing runs again, from the last, for as long as three seats agree on all
// of each. No rehearsal would miss their signed spends. What it cannot read or mend is left as it is,
// and is named by the rehearsal if it matters.
func (r *Search) mendRecent(ctx context.Context, shard uint16, latest chain.Round) error {
	after := archive.Link{First: latest.Header.Round + 1} // stands for the chain's end
	for unasked := 0; after.First > 1 && r.Archive != nil; unasked++ {
		run, damaged, found := r.runBefore(ctx, shard, after, latest, after.Last > 0)
		asks := damaged || unasked >= recentRuns && len(run.Leaves) > 0
		if !found || asks && !r.seatsHaveAll(ctx, run, latest, damaged) {
			break
		}
		if asks {
			unasked = 0
		}
		if damaged {
			if err := r.fillGap(ctx, run, latest); err != nil {
				return err
			}
		}
		after = run.Link
	}
	return ctx.Err()
}

// runBefore returns the shard's last run before another. One with no header is taken to reach that one.
// If the other is written, so that the chain must lead up to it, any rounds between the two count as a damaged run.
func (r *Search) runBefore(ctx context.Context, shard uint16, after archive.Link, latest chain.Round, written bool) (run archive.Run, damaged, found bool) {
	runs, upTo := r.Archive.LeavesChain(shard), after.First-1
	link, headless, err := runs.End(ctx, upTo)
	if held := max(link.Last, after.NeedsBase); err == nil && written && !headless && held < upTo {
		return archive.Run{Link: archive.Link{First: held + 1, Last: upTo, NeedsBase: after.NeedsBase}, Shard: shard}, true, true
	}
	if err != nil || link.First == 0 || link.Last > upTo {
		return run, false, false
	}
	if !headless {
		if run, err = r.Archive.RunsFrom(shard, link.First).Next(ctx); err == nil {
			_, err = r.Archive.Spends(ctx, run)
		}
		if archive.IsHole(err) {
			return archive.Run{Link: link, Shard: shard}, true, true
		}
		return run, false, err == nil
	}
	// What an earlier gap needs is handed on from run to run.
	before, first := link, link.First
	for headless && err == nil {
		first = before.First
		before, headless, err = runs.End(ctx, before.First-1)
	}
	if err == nil && before.First == 0 {
		before.NeedsBase, err = r.birthOf(ctx, shard, latest)
	}
	link.Last, link.NeedsBase = upTo, before.NeedsBase
	return archive.Run{Link: link, Shard: shard}, true, err == nil && (before.First > 0 || first == before.NeedsBase+1)
}

// seatsHaveAll reports whether three seats agree on each of a run's rounds. It holds them only if they are needed.
func (r *Search) seatsHaveAll(ctx context.Context, run archive.Run, latest chain.Round, needed bool) bool {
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
	return err == nil
}
