package archiver

import (
	"context"
	"errors"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

const (
	// runLeaves is the size at which a run takes no further round.
	runLeaves = 1 << 17
	// gapAfter is how long a chain must stand still before a replica that cannot
	// continue it gives rounds up. Every follower has had its turn by then.
	gapAfter = 20 * time.Second
)

// runWriter archives the shard's leaves and spends.
//
// An idle round needs no object of its own, since readers can tell from the
// roots that it added nothing. The next run that is written covers it.
type runWriter struct {
	pen
	birth *chain.Round // the first round that names the shard, once found
	// done is the last round that lacks nothing: the chain's last, or an idle one after it.
	done chain.Round
	// asked is the round that former places were last found to lack. They are asked for it once more, before it is given up.
	asked uint64
}

func (w *runWriter) work(ctx context.Context, v view) (progress, error) {
	w.gathered = v.gathering() > 0
	err := w.locate(ctx, v)
	if err == nil && w.role != watching && !w.gathers(v) {
		err = w.write(ctx, v)
	}
	stuck := errors.Is(err, errBeyondReach)
	if stuck {
		stuck, err = w.bridge(ctx, v)
	}
	if err != nil {
		return progress{}, err
	}
	done, end := w.done.Header.Round, w.end()
	return progress{
		known: true, round: done, last: end.Last, birth: w.birth.Header.Round, needsBase: end.NeedsBase,
		more: !stuck && w.role != watching && done < v.due(done),
	}, nil
}

// gathers reports whether the next run waits for more rounds.
func (w *runWriter) gathers(v view) bool {
	done := w.done.Header.Round
	return v.due(done) <= done && done < v.round.Header.Round
}

// end returns the chain's last run. Before the first, it stands for the shard's birth.
func (w *runWriter) end() archive.Link {
	birth := w.birth.Header.Round
	return archive.Link{First: w.head.First, Last: max(w.head.Last, birth), NeedsBase: max(w.head.NeedsBase, birth)}
}

// locate brings done up to date with the archive, and past any idle rounds.
func (w *runWriter) locate(ctx context.Context, v view) error {
	if w.birth == nil {
		birth, err := v.Rounds.First(0, v.round, func(r chain.Round) bool { return v.span(r).Has(v.span(v.round).First) })
		if err != nil {
			return err
		}
		w.birth, w.done = &birth, birth
	}
	if err := w.skipIdle(v); err != nil {
		return err
	}
	before := w.end().Last
	err := w.look(ctx, v, v.archive.LeavesChain(v.Shard), w.done.Header.Round, v.due(w.done.Header.Round))
	if err != nil {
		return err
	}
	last := min(w.end().Last, v.round.Header.Round)
	if last <= w.done.Header.Round && w.end().Last >= before {
		return nil
	}
	done, err := v.Rounds.Get(last)
	if err != nil {
		w.head, w.sure, w.done = archive.Link{}, false, *w.birth
		return err
	}
	w.done = done
	return w.skipIdle(v)
}

func (w *runWriter) skipIdle(v view) error {
	for range maxRunRounds {
		if w.done.Header.Round >= v.round.Header.Round {
			break
		}
		next, err := v.Rounds.Get(w.done.Header.Round + 1)
		if err != nil || !idle(w.done, next, v.span(w.done)) {
			return err
		}
		w.done = next
	}
	return nil
}

// idle reports whether a round is known to have added nothing to a span.
func idle(parent, round chain.Round, span ledger.Span) bool {
	return round.AddsNothing(parent.Block, span.First, span.Last)
}

// write writes the next run, if there is anything to put in it.
func (w *runWriter) write(ctx context.Context, v view) error {
	end := w.end()
	link := archive.Link{First: end.Last + 1, NeedsBase: end.NeedsBase}
	run, spends, last, err := v.buildRun(link, w.done, min(v.round.Header.Round, w.done.Header.Round+maxRunRounds))
	if err != nil {
		return err
	}
	// An idle shard writes now and then, so that nobody has to look far back for its chain's end.
	// Readers start there, so it writes at once if they could not read the end.
	due := run.Last >= end.Last+maxRunRounds || w.damaged && run.Last > end.Last
	if len(spends) == 0 && !due {
		w.done = last
		return nil
	}
	return w.put(ctx, v, run, spends, last)
}

// buildRun makes a run from the log. It holds the rounds that follow after, up to
// limit or until it is large enough, and last is the last of them.
func (v view) buildRun(link archive.Link, after chain.Round, limit uint64) (run archive.Run, spends []spendbatch.Spend, last chain.Round, err error) {
	run, last = archive.Run{Link: link, Shard: v.Shard}, after
	for last.Header.Round < limit && len(spends) < runLeaves {
		next, err := v.Rounds.Get(last.Header.Round + 1)
		if err != nil {
			return run, nil, last, err
		}
		added, err := v.added(last, next)
		if err != nil {
			return run, nil, last, err
		}
		run.Leaves, spends = slices.Grow(run.Leaves, len(added)), slices.Grow(spends, len(added))
		for _, c := range added {
			run.Leaves = append(run.Leaves, proof.Leaf{ID: c.id, Payload: c.spend.Payload(), Round: next.Header.Round})
			spends = append(spends, c.spend)
		}
		last = next
	}
	run.Last = last.Header.Round
	return run, spends, last, nil
}

// rewriteRun writes a run that starts at first, and goes as far towards last as one run may.
func (v view) rewriteRun(ctx context.Context, first, last uint64) (size int, err error) {
	parent, err := v.Rounds.Get(first - 1)
	if err != nil {
		return 0, err
	}
	link := archive.Link{First: first, NeedsBase: v.leaves.birth}
	if v.needsBase < first {
		link.NeedsBase = v.needsBase
	}
	run, spends, _, err := v.buildRun(link, parent, last)
	if err != nil {
		return 0, err
	}
	return v.archive.PutRun(ctx, run, spends)
}

// gap returns the marker for rounds whose leaves and spends no log has.
func (v view) gap(first, last uint64) archive.Run {
	return archive.Run{Link: archive.Link{First: first, Last: last, NeedsBase: last}, Shard: v.Shard, Gap: true}
}

func (w *runWriter) put(ctx context.Context, v view, run archive.Run, spends []spendbatch.Spend, last chain.Round) error {
	err := w.append(ctx, v, run.Link, func() (int, error) { return v.archive.PutRun(ctx, run, spends) })
	if w.head == run.Link {
		w.done = last
	}
	return err
}

// bridge is for a round that this replica's log does not reach.
func (w *runWriter) bridge(ctx context.Context, v view) (stuck bool, err error) {
	if next := w.end().Last + 1; w.asked != next || w.stillFor() >= gapAfter {
		if carried, err := w.carry(ctx, v); carried || err != nil {
			return false, err
		}
		w.asked = next
	}
	return true, w.giveUp(ctx, v)
}

// giveUp marks the rounds that this replica cannot reach as a gap, once no other
// has written them for a good while. Their leaves go into the next bases, but
// their spends are lost to the archive, unless a replica that was away has them.
func (w *runWriter) giveUp(ctx context.Context, v view) error {
	if w.stillFor() < gapAfter {
		w.sure = w.sure && v.now-w.lookedAt < watchEvery
		return nil
	}
	last, err := w.gapEnd(v)
	if err != nil {
		return err
	}
	run := v.gap(w.end().Last+1, last.Header.Round)
	err = w.put(ctx, v, run, nil, last)
	if w.head == run.Link {
		meters.ArchiveGaps.Inc()
		v.env.Log.Warn("no log has the spends of these rounds any more, so the archive gets only their leaves", "from", run.First, "to", run.Last)
	}
	return err
}

// gapEnd returns the round after which this replica's log can continue the chain.
func (w *runWriter) gapEnd(v view) (chain.Round, error) {
	return v.Rounds.First(w.done.Header.Round+1, v.round, v.reaches)
}

// span returns the shard's span in a round, which has no subtree if the shard was not born.
func (v view) span(round chain.Round) ledger.Span {
	span, born := round.Cut.Of(v.Shard)
	if !born {
		return ledger.Span{First: 1, Last: 0}
	}
	return ledger.Span(span)
}
