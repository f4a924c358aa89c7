package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/store/archive"
)

// settleAfter is how long after a round its run is read for the second time. The
// log is held until then, so it can mend whatever a store loses in that time.
const settleAfter = time.Minute

// errWentBack means that an object which was read back is no longer there. The
// archive may be an older copy of itself, so nothing that is known of it counts.
var errWentBack = errors.New("the archive has lost its end")

// confirmRun fails with errWentBack unless a chain still has a run that it had.
func confirmRun(ctx context.Context, chain archive.Chain, run archive.Link) error {
	link, err := chain.Link(ctx, run.First)
	switch {
	case archive.IsHole(err):
		return fmt.Errorf("%w: %w", errWentBack, err)
	case err == nil && link.Last != run.Last:
		return fmt.Errorf("%w: the run from round %d has been written again", errWentBack, run.First)
	}
	return err
}

// freshCheck reads each run back as soon as it is written. Only then does a
// round count as archived.
type freshCheck struct {
	leaves, rounds cursor
	// anchors are the last runs of each that had been read when confirm last ran. An older copy of the archive would lack them.
	anchors   [2]archive.Link
	confirmAt time.Duration
}

func (f *freshCheck) work(ctx context.Context, v view) (progress, error) {
	cursors := []*cursor{&f.leaves}
	if v.rank > 0 {
		cursors = append(cursors, &f.rounds)
	} else {
		f.rounds, f.anchors[1] = cursor{ofRounds: true, durable: true}, archive.Link{}
	}
	confirms := v.now >= f.confirmAt || v.failing
	if confirms {
		if err := f.confirm(ctx, v, cursors); err != nil {
			return progress{}, err
		}
		f.confirmAt = v.now + 3*v.gathering()
	}
	p := progress{known: true, round: v.round.Header.Round, ofRounds: v.rank > 0}
	for i, c := range cursors {
		if err := c.skipSettled(ctx, v); err != nil {
			return p, err
		}
		done, err := c.readTo(ctx, v, v.round.Header.Round, nil)
		p.hole = cmp.Or(p.hole, c.hole)
		if confirms {
			f.anchors[i] = c.anchor
		}
		if err != nil {
			return p, err
		}
		p.round, p.more = min(p.round, c.through(v)), p.more || !done
	}
	round, err := v.Rounds.Get(p.round)
	if err != nil {
		return p, err
	}
	p.logIndex, p.needsBase = v.span(round).Index, f.leaves.needsBase
	if !p.more {
		p.pause = v.env.Network.RoundLength / 2
	}
	return p, nil
}

// skipSettled places a new cursor after the runs that are left to the sweeps. Their
// writer may still hang in the last one's sync, so it reads that one's header durably.
func (c *cursor) skipSettled(ctx context.Context, v view) error {
	if c.next != 0 {
		return nil
	}
	last := max(min(v.settled(), c.written(v).last), c.written(v).birth)
	v.archive = v.archive.Durable()
	if _, _, err := c.chain(v).End(ctx, last); err != nil {
		return err
	}
	c.next = last + 1
	return nil
}

// confirm requires that the place is still the archive that was read last time.
// If the last runs are there and only the label is not, it writes the label again.
func (f *freshCheck) confirm(ctx context.Context, v view, cursors []*cursor) error {
	var anchored bool
	var lost error
	for i, c := range cursors {
		anchor := f.anchors[i]
		if anchor.First == 0 {
			continue
		}
		err := confirmRun(ctx, c.chain(v), anchor)
		if err != nil && !errors.Is(err, errWentBack) {
			return err
		}
		anchored, lost = true, cmp.Or(lost, err)
	}
	if anchored && lost == nil && !v.failing { // a writer looks for the label
		return nil
	}
	err := v.archive.CheckLabel(ctx)
	switch {
	case err == nil && lost != nil:
		return lost
	case archive.IsHole(err) && !errors.Is(err, archive.ErrLaterFormat) && anchored && lost == nil:
		v.report(err)
		return v.archive.Replacing().PutLabel(ctx)
	}
	return err
}

// settledCheck reads each run again, with its signed spends, just before the log
// lets go of them. It starts with all that the log has, but for those that the operator has given up.
type settledCheck struct{ cursor }

func (s *settledCheck) work(ctx context.Context, v view) (progress, error) {
	if s.next == 0 {
		oldest, err := v.Rounds.First(v.leaves.birth, v.round, v.reaches)
		if err != nil {
			return progress{}, err
		}
		s.next = oldest.Header.Round + 1
	}
	if from := v.spendsFrom(ctx).round; from > s.next { // a recovery may need earlier leaves, which treeSweep reads
		s.next, s.atRun = from, false
	}
	done, err := s.readTo(ctx, v, v.settled(), nil)
	if err != nil {
		return progress{hole: s.hole}, err
	}
	round, err := v.Rounds.Get(min(s.through(v), v.settled()))
	if err != nil {
		return progress{}, err
	}
	gapEnd, err := v.Rounds.Get(min(max(v.needsBase, s.needsBase), v.round.Header.Round))
	if err != nil {
		return progress{}, err
	}
	v.counts.forgetUpTo(round.Header.Round)
	p := progress{
		known: true, round: round.Header.Round, logIndex: v.span(round).Index, gapEnd: v.span(gapEnd).Index,
		needsBase: s.needsBase, hole: s.hole, more: !done,
	}
	if done {
		p.pause = v.env.Network.RoundLength
	}
	return p, nil
}

// settled returns the newest round that is settleAfter old.
func (v view) settled() uint64 {
	newest := v.round.Header.Round
	return newest - min(newest, uint64(settleAfter/v.env.Network.RoundLength))
}
