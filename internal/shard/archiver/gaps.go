package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/archive"
)

// carry continues a copy of the archive with a run from a place that was left, and reports whether it did. A shard that hears
// late of a move has written there after the copy was made, and has trimmed its logs. A place that began empty gets no history.
func (w *runWriter) carry(ctx context.Context, v view) (carried bool, err error) {
	if len(v.formers) == 0 {
		return false, nil
	}
	end := w.end()
	gapEnd, err := w.gapEnd(v)
	if err != nil {
		return false, err
	}
	if isCopy, err := v.archive.InUseBy(ctx, v.Shard, archive.Link{First: end.Last + 1, Last: gapEnd.Header.Round}); err != nil || !isCopy {
		return false, err
	}
	for _, former := range slices.Backward(v.formers) {
		run, spends, err := former.signedRun(ctx, v, end.Last+1)
		if err != nil { // it may have been left because it is gone. A gap is reported, and `archive set` can fill it.
			v.env.Log.Warn("cannot read the signed spends that the archive lacks from a place that it has left", "place", former.place, "error", err)
		}
		if run.Last == 0 {
			continue
		}
		last, err := v.Rounds.Get(run.Last)
		if err != nil {
			return false, err
		}
		run.NeedsBase = end.NeedsBase
		return true, w.put(ctx, v, run, spends, last)
	}
	return false, nil
}

func (s *site) signedRun(ctx context.Context, v view, first uint64) (archive.Run, []spendbatch.Spend, error) {
	a, err := s.open(ctx, v)
	if err != nil {
		return archive.Run{}, nil, err
	}
	run, spends, err := a.SignedRun(ctx, v.Shard, first, v.round.Header.Round)
	if run.Last == 0 {
		return run, nil, err
	}
	theirs, err := a.HeaderBy(ctx, run.Last)
	if err != nil {
		return archive.Run{}, nil, err
	}
	if own, err := v.Rounds.Get(theirs.Round); err != nil || theirs.Round > 0 && own.Header != theirs {
		return archive.Run{}, nil, cmp.Or(err, archive.ErrOtherHistory)
	}
	return run, spends, nil
}

// shorten writes the later rounds of a gap, if this replica's log reaches further back than that of the one which marked it.
// It returns the gap's last round then. The marker is replaced last, so the chain stays whole, and any replica can carry on.
func (v view) shorten(ctx context.Context, gap archive.Link) (last uint64, err error) {
	end, err := v.Rounds.Get(gap.Last)
	if err == nil {
		end, err = v.Rounds.First(gap.First, end, v.reaches)
	}
	if last = end.Header.Round; err != nil || last == gap.Last {
		return gap.Last, err
	}
	v.needsBase = last
	for next := last + 1; next <= gap.Last; {
		run, err := v.archive.LeavesChain(v.Shard).Link(ctx, next)
		if errors.Is(err, archive.ErrMissing) {
			if _, err = v.rewriteRun(ctx, next, gap.Last); err == nil || errors.Is(err, fs.ErrExist) {
				run, err = v.archive.LeavesChain(v.Shard).Link(ctx, next)
			}
		}
		switch {
		case errors.Is(err, errBeyondReach): // the log has been trimmed meanwhile
			return gap.Last, nil
		case archive.IsHole(err): // which the cursor mends, once the chain leads there
			next = archive.Newest
		case err != nil:
			return 0, err
		default:
			next = run.Last + 1
		}
	}
	return last, v.archive.ShortenGap(ctx, v.Shard, gap.First, last)
}

// gapCheck reports the chain's gaps before the archive is called current, as spendsSweep may be hours away from the newest.
type gapCheck struct {
	last      progress
	restUntil time.Duration
}

func (g *gapCheck) work(ctx context.Context, v view) (progress, error) {
	if v.needsBase == g.last.round && v.now < g.restUntil {
		return g.last, nil
	}
	gaps, err := v.archive.LostGaps(ctx, v.Shard, v.readSpendsFrom(ctx).round)
	if err != nil {
		return progress{}, err
	}
	g.last, g.restUntil = progress{known: true, round: v.needsBase}, v.now+sweepEvery
	if len(gaps) > 0 {
		g.last.hole = gaps[0].Loss().Error()
	}
	return g.last, nil
}

// gapVerdict is what gapCheck has found. If that keeps failing, the seats must still let go, as no recovery needs what it reads.
func (s *session) gapVerdict() (hole string, judged bool) {
	switch {
	case !s.mayHaveGaps():
		return "", true
	case s.gaps.round >= s.needsBase():
		return s.gaps.hole, true
	}
	return fmt.Sprintf("the archive has a gap or a hole up to round %d, and cannot be read there", s.needsBase()), s.gaps.rest == maxRest
}
