package archiver

import (
	"context"
	"errors"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
)

// A replica whose log has an unreadable block does not load its tree while that would drop entries
// which are held for the archive. The lanes need the tree, and a lone replica hears of no peer's.
// So here it finds out from the archive alone how much of its log need not be held.

// readBeforeLoading starts that job, if the loading may be waiting for it.
func (a *Archiver) readBeforeLoading() {
	s, newest := a.session, a.cfg.Rounds.Latest()
	if s == nil || a.ledger.Loaded() || s.unloaded.running || a.env.Elapsed() < s.unloaded.readyAt {
		return
	}
	v := view{Config: a.cfg, env: a.env, round: newest, keptFrom: &s.keptFrom, now: a.env.Elapsed()}
	if a.cfg.Log.MayRestore(v.span(newest).Position) {
		return
	}
	l, held := &s.unloaded, max(s.unloaded.logIndex, a.cfg.Log.First()-1)
	l.running = true
	var err error
	a.env.Go(func() {
		ctx := context.Background() // the bucket bounds each call
		if v.archive, err = s.open(ctx, v); err == nil {
			held, err = v.archivedIndex(ctx, held)
		}
	}, func() {
		l.running, l.logIndex, l.readyAt = false, held, a.env.Elapsed()+maxRest
		if err != nil {
			a.failed(l, err)
		}
	})
}

// archivedIndex reads the runs and signed spends of the entries after an index. It returns the last up to which the archive has all that it keeps.
func (v view) archivedIndex(ctx context.Context, index uint64) (uint64, error) {
	if v.span(v.round).Index <= index {
		return index, nil
	}
	first, err := v.Rounds.First(0, v.round, func(r chain.Round) bool { return v.span(r).Index > index })
	if err != nil {
		return index, err
	}
	parent, err := v.Rounds.Get(first.Header.Round - 1)
	from := max(first.Header.Round, v.spendsFrom(ctx).round)
	runs := v.archive.RunsFrom(v.Shard, from)
	for through := from - 1; err == nil && parent.Header.Round < v.round.Header.Round; {
		var round chain.Round
		if round, err = v.Rounds.Get(parent.Header.Round + 1); err != nil {
			break
		}
		for err == nil && through < round.Header.Round && !idle(parent, round, v.span(parent)) {
			through, err = v.nextWholeRun(ctx, runs)
		}
		if err == nil {
			parent, index = round, v.span(round).Index
		}
	}
	if errors.Is(err, archive.ErrNotYet) {
		err = nil
	}
	return index, err
}

// nextWholeRun returns the last round of the next run, once it has read that and its spends.
func (v view) nextWholeRun(ctx context.Context, runs archive.Runs) (last uint64, err error) {
	run, err := runs.Next(ctx)
	if err == nil && run.Gap {
		err = archive.ErrNotYet
	}
	if err == nil {
		_, err = v.archive.Spends(ctx, run)
	}
	return run.Last, err
}
