package lostdata

import (
	"context"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
)

// Replicas that no longer have some rounds' spends mark a gap, and then write new
// bases. The seats keep those spends until the bases are there, so a recovery can fill the gap.
// If the archive was moved, the place that it left may have them.

// fillGaps does that for each gap that some base is not past. What it cannot read or fill is named by the rehearsal, if it matters.
func (r *Search) fillGaps(ctx context.Context, shard uint16, latest chain.Round) error {
	if r.Archive == nil {
		return nil
	}
	end, err := r.Archive.LeavesChain(shard).Tip(ctx)
	if err != nil || end.NeedsBase == 0 {
		return err
	}
	span, _ := latest.Cut.Of(shard)
	based, err := r.Archive.BasedUpTo(ctx, span.First, span.Last)
	if err != nil {
		return err
	}
	for runs := r.Archive.RunsFrom(shard, based+1); based < end.NeedsBase; {
		run, unread := runs.Next(ctx)
		if unread != nil {
			break
		}
		if run.Gap && run.Last <= latest.Header.Round {
			if err := r.fillGap(ctx, run, latest); err != nil {
				return err
			}
			r.fillFromFormers(ctx, run)
		}
		based = run.Last
	}
	return ctx.Err()
}

// fillGap goes from the gap's end, for as long as three seats agree. The marker is replaced last, so the chain is whole after each write.
func (r *Search) fillGap(ctx context.Context, gap archive.Run, latest chain.Round) error {
	last := latest
	if gap.Last < latest.Header.Round {
		var missing error
		if last, missing = r.round(ctx, gap.Last); missing != nil {
			return ctx.Err()
		}
	}
	changes, missing := r.changesAfter(ctx, gap.Shard, gap.First-1, last)
	if missing != nil {
		return ctx.Err()
	}
	left, target := gap, r.Archive.Replacing()
	for i, c := range slices.Backward(changes) {
		variants := r.fetchSlice(ctx, c)
		if len(variants) == 0 || !variants[0].sure {
			break
		}
		link := archive.Link{First: c.Round, Last: left.Last, NeedsBase: gap.NeedsBase}
		if i == 0 {
			link.First = gap.First
		}
		if _, err := target.PutRun(ctx, archive.Run{Link: link, Shard: gap.Shard, Leaves: variants[0].leaves}, variants[0].spends); err != nil {
			return err
		}
		delete(r.variants, c.Request)
		left.Last = link.First - 1
	}
	if left.Last == gap.Last {
		return nil
	}
	r.written = append(r.written, fmt.Sprintf("shard %d: filled the archive's gap in rounds %d to %d from the seats", gap.Shard, left.Last+1, gap.Last))
	if left.Last < left.First {
		return nil
	}
	_, err := target.PutRun(ctx, left, nil)
	return err
}

// fillFromFormers is for what the seats have left of a gap. They let go of whatever a former place has.
func (r *Search) fillFromFormers(ctx context.Context, gap archive.Run) {
	left := func() (gaps []archive.Run) {
		gaps, _ = r.Archive.LostGaps(ctx, gap.Shard, gap.First) // the rehearsal names what cannot be read
		return slices.DeleteFunc(gaps, func(g archive.Run) bool { return g.First > gap.Last })
	}
	if len(left()) == 0 {
		return
	}
	for former := range r.formers {
		runs := 0
		for _, g := range left() {
			if err := r.Archive.FillGap(ctx, former, g.Shard, g.First, func(archive.Link) { runs++ }); err != nil {
				r.Say(fmt.Sprintf("shard %d: a former archive does not fill the gap in rounds %d to %d: %v", g.Shard, g.First, g.Last, err))
			}
		}
		if runs > 0 {
			r.written = append(r.written, fmt.Sprintf("shard %d: put %d runs from a former archive into the gap in rounds %d to %d", gap.Shard, runs, gap.First, gap.Last))
		}
		if len(left()) == 0 {
			return
		}
	}
}
