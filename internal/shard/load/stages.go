package load

import (
	"errors"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/load/fetch"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// The stages of one loading, in order. Each goes on to the next from a callback
// of the ledger's, so retiring the ledger ends them.

// then returns the callback that goes on to next unless there was an error.
func (r *Loader) then(next func()) func(error) {
	return func(err error) {
		if err != nil {
			r.target.Ledger.FailLoading(err)
			return
		}
		next()
	}
}

func (r *Loader) open(old *ledger.Ledger) {
	r.retry.running = false // its job has ended, and a retired ledger does not say so
	suspects := ledger.Suspects{Subtrees: r.distrusted, Reread: r.reread}
	r.target.Ledger.Open(old, r.cfg.Store, suspects, r.then(func() {
		r.distrusted, r.reread = r.distrusted[len(suspects.Subtrees):], false
		r.review()
	}))
}

// plan chooses the round to load, and whether a source must supply it.
func (r *Loader) plan() {
	l := r.target.Ledger
	if _, waits := r.AwaitsTurn(); waits {
		l.After(flow.Tick, r.plan)
		return
	}
	placement, span := l.Placement(), l.SpanIn(r.cfg.Rounds.Latest())
	var durable chain.Round
	var whole, mendable bool // at that round; it is mendable if it lacks only what is set aside
	replayAside := r.replayAside
	l.Run(func() (err error) {
		err = r.fillGenesis(l, span, replayAside)
		if _, stored := l.StoredRound(span); err != nil || !stored {
			return err
		}
		durable, err = l.ReadDurable(span, placement)
		if err != nil {
			return err
		}
		whole = len(l.Missing(placement.Span(durable.Cut))) == 0
		_, mendable = l.StoredRound(placement.Span(durable.Cut))
		return nil
	}, func(err error) {
		peerLacks, skipTo := r.peerLacks, r.skipTo
		r.peerLacks, r.skipTo = 0, 0
		switch {
		case err != nil:
			l.FailLoading(err)
		case skipTo > durable.Header.Round:
			r.copyEarlier(skipTo)
		case whole && r.canResume(durable) && r.justRestarted(durable):
			r.copy(durable, ledger.OwnDisk) // for the ceded ranges: only the archive may have them, and later only peers are asked
		case whole && r.canResume(durable):
			r.load(durable, ledger.OwnDisk)
		case peerLacks != 0 && peerLacks <= r.cfg.Rounds.Number():
			r.copyEarlier(peerLacks - 1)
		case mendable && !durable.Thin() && r.canResume(durable):
			// Peers that are mending too have not reached the newest round. But of all
			// of them, the one that is furthest back can be served by any other.
			r.copy(durable, r.mendedOrigin())
		default:
			r.copyLatest()
		}
	})
}

// mendedOrigin lets a repair use the outline, so that it reads only what it mends: the store checks
// those leaves before it takes them. If one subtree is damaged twice, the fault may be in the outline itself.
func (r *Loader) mendedOrigin() ledger.Origin {
	if r.relapsed {
		return ledger.Copied
	}
	return ledger.OwnDisk
}

// canResume reports whether the log can carry on from a tree at this round. It cannot
// from one before a restart, since no entries lead from the old log to the new.
func (r *Loader) canResume(round chain.Round) bool {
	span := r.target.Ledger.SpanIn(round)
	if restart, _ := r.env.Roster().RestartOf(span.Shard); restart.Awaits(round.Cut) {
		return false
	}
	index := span.Index
	return index+1 >= r.cfg.Log.First() && index >= r.minIndex && round.Header.Round >= r.minRound
}

// justRestarted reports whether a round finds the shard at the very start of a new log.
func (r *Loader) justRestarted(round chain.Round) bool {
	span := r.target.Ledger.SpanIn(round)
	restart, restarted := r.env.Roster().RestartOf(span.Shard)
	return restarted && span.Position == restart.At
}

// fillGenesis runs in a job. It gives round 0 to the subtrees that the store lacks. A
// restarted shard has no log from there, and takes its leaves whole from its source.
// So does a subtree that is set aside or has lost its manifest, unless the log can replay all its rounds.
func (r *Loader) fillGenesis(l *ledger.Ledger, span ledger.Span, replayAside bool) error {
	if _, restarted := r.env.Roster().RestartOf(span.Shard); restarted || r.cfg.Genesis == nil {
		return nil
	}
	lacking := slices.DeleteFunc(l.Missing(span), func(subtree uint8) bool {
		_, aside := l.Store().Aside(subtree)
		return (aside || l.Store().ManifestLost()) && !replayAside
	})
	for len(lacking) > 0 {
		run := 1
		for run < len(lacking) && lacking[run] == lacking[run-1]+1 {
			run++
		}
		first, last := lacking[0], lacking[run-1]
		r.env.Log.Info("writing the genesis leaves", "first", first, "last", last)
		err := l.Store().FillFrom(first, last, 0, r.cfg.Genesis.Scan)
		if errors.Is(err, disk.ErrCorrupt) {
			r.env.Log.Warn("the genesis file is damaged; a peer must supply its leaves", "error", err)
			return nil
		}
		if err != nil {
			return err
		}
		lacking = lacking[run:]
	}
	return nil
}

// copyLatest copies the newest certified round. It does not wait for long for
// rounds that it has only heard of: they may be in no peer's history until the
// shard has a leader again, which may take this replica.
func (r *Loader) copyLatest() {
	known := r.cfg.Rounds
	waitedEnough := known.Polled() && known.Age() > fetch.PageTimeout
	if (known.Complete() || waitedEnough) && r.canResume(known.Latest()) {
		r.copy(known.Latest(), ledger.Copied)
		return
	}
	r.target.Ledger.After(flow.Tick, r.copyLatest)
}

// copyEarlier copies an earlier round, if the log can carry on from it.
func (r *Loader) copyEarlier(number uint64) {
	var round chain.Round
	r.target.Ledger.Run(func() (err error) {
		round, err = r.cfg.Rounds.Get(number)
		return err
	}, r.then(func() {
		if r.canResume(round) {
			r.copy(round, ledger.Copied)
			return
		}
		r.copyLatest()
	}))
}

// copy brings the store to a certified round. The ceded ranges come too, and
// before the log forgets the entries that made them.
//
// A subtree that is set aside may be of a later round. The log must then have the difference.
func (r *Loader) copy(round chain.Round, origin ledger.Origin) {
	l := r.target.Ledger
	aside, newest := subtreesWith(l.Store().Aside)
	if newest <= round.Header.Round {
		r.fetch(round, origin)
		return
	}
	r.logLeads(aside, round.Header.Round, newest, func(leads bool) {
		if leads {
			r.fetch(round, origin)
		} else {
			l.After(flow.Tick, r.copyLatest)
		}
	})
}

func (r *Loader) fetch(round chain.Round, origin ledger.Origin) {
	l := r.target.Ledger
	r.target.Ceded(round, func(ceded []*fetch.Want, err error) {
		if err != nil {
			l.FailLoading(err)
			return
		}
		placement, span := l.Placement(), l.SpanIn(round)
		wants := lacking(l, span, round.Header.Round)
		if origin == ledger.Copied {
			preloadEach(l, wants, round)
		}
		wants = append(wants, ceded...)
		r.env.Log.Info("copying leaves from peers", "round", round.Header.Round, "subtrees", len(wants))
		supply(r.sources(), span, wants, r.then(func() {
			l.Run(func() error { return l.DropStale(span, placement) }, r.then(func() { r.load(round, origin) }))
		}))
	})
}

// lacking wants what the store has not made durable of a span, up to a round.
func lacking(l *ledger.Ledger, span ledger.Span, round uint64) (wants []*fetch.Want) {
	for subtree := range span.Subtrees {
		have, held := l.Store().Round(subtree)
		if w := fetch.IntoStore(l.Store(), subtree, round, have, held); w != nil {
			wants = append(wants, w)
		}
	}
	return wants
}

func preloadEach(l *ledger.Ledger, wants []*fetch.Want, round chain.Round) {
	for _, w := range wants {
		fill := w.Take
		w.Take = func(leaves []proof.Leaf, last bool) error {
			err := fill(leaves, last)
			if err == nil && last {
				l.Preload(w.Subtree, round)
			}
			return err
		}
	}
}

func (r *Loader) load(round chain.Round, origin ledger.Origin) {
	l, start := r.target.Ledger, r.env.Elapsed()
	if round.Thin() {
		r.loadThin(round, origin)
		return
	}
	l.Load(round, origin, func(snapshot *tree.Snapshot) { r.begin(snapshot, round, start) })
}

// begin puts a loaded tree into service, once that costs the log nothing.
func (r *Loader) begin(snapshot *tree.Snapshot, round chain.Round, start time.Duration) {
	l := r.target.Ledger
	if l.Store().ManifestLost() {
		l.Run(l.Store().DropFormer, r.then(func() { r.begin(snapshot, round, start) }))
		return
	}
	if !r.canResume(round) {
		r.Reload("the log moved on while the tree was loading")
		return
	}
	if !r.cfg.Log.MayRestore(l.SpanIn(round).Position) {
		l.After(flow.Tick, func() { r.begin(snapshot, round, start) })
		return
	}
	r.env.Log.Info("tree loaded", "round", round.Header.Round, "root", round.Header.Root, "took", r.env.Elapsed()-start)
	if r.skipping {
		r.skipping, r.skipTook = false, r.env.Elapsed()-r.skipBegan
	}
	r.retry.rest, r.relapsed = 0, false
	l.Begin(snapshot, round)
	r.cfg.Host.Loaded()
}

// loadThin loads a round that has no roots to compare, once a later one is there to check it.
func (r *Loader) loadThin(round chain.Round, origin ledger.Origin) {
	l := r.target.Ledger
	if round.Header.Round == r.cfg.Rounds.Number() {
		l.After(flow.Tick, r.plan)
		return
	}
	l.TrustStore(round, func(trusted chain.Round, err error) {
		r.then(func() { r.load(trusted, origin) })(err)
	})
}
