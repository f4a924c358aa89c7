package aggregator

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/chain"
	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/internal/history"
	"keelstone.example/keelstone/internal/leafstore"
	"keelstone.example/keelstone/internal/tree"
	"keelstone.example/keelstone/proof"
)

// maxLoaders bounds the subtrees that load at once, and so the memory for it.
const maxLoaders = 16

// repair is what the next loading of the tree must take into account.
type repair struct {
	damaged   []uint8 // subtrees to drop and get again
	index     uint64  // the tree must be at a cut no lower than this
	round     uint64  // and at a round no lower than this
	peerLacks uint64  // after a copy stalled: the peers have only the rounds before this
	leaving   bool    // the process is shutting down, and must not lead again
}

// restore loads the tree afresh. Starting, catching up from far behind and
// repairing damage are all this: bring the store to one certified round, from
// its own disk if the log can carry on from there and otherwise from a peer,
// then rebuild the tree and compare every root with the certificate's.
func (r *Replica) restore(why string) {
	old := r.ledger
	if old.retired != nil {
		return
	}
	r.env.Log.Info("loading the tree", "why", why)
	r.caughtUp = false
	r.log.SetEligible(false)
	if r.term != 0 {
		r.log.Handover()
	}
	r.stepDown()
	old.retire(func() {
		r.ledger = &ledger{env: r.env}
		r.reopen(old)
	})
	r.announce()
}

func (r *Replica) reopen(old *ledger) {
	l, damaged := r.ledger, r.repair.damaged
	l.store, l.tree = old.store, old.tree // whoever retires l closes them, if this job has not
	l.run(func() error {
		if l.tree != nil {
			l.tree.Close()
			_ = l.store.Close() // what it had not synced is replayed
			l.store, l.tree = nil, nil
		}
		files, err := disk.Sub(r.env.FS, LeavesDir)
		if err != nil {
			return err
		}
		store, err := leafstore.Open(files, r.cfg.Store)
		if err != nil {
			return err
		}
		for _, damage := range store.Damaged() {
			r.env.Log.Warn("stored leaves are damaged", "error", damage)
		}
		l.store, l.tree = store, tree.New(r.env.Shape, store)
		for _, s := range damaged {
			if err := store.Drop(s); err != nil {
				return err
			}
		}
		return nil
	}, func(err error) {
		if err != nil {
			r.retryRestore(err)
			return
		}
		r.repair.damaged = r.repair.damaged[len(damaged):]
		r.plan()
	})
}

// retryRestore starts again after an error that time or a peer can mend.
func (r *Replica) retryRestore(err error) {
	if errors.Is(err, disk.ErrFull) || isNotYet(err) || r.rounds.noteDamage(err) {
		r.after(4*tickEvery, func() { r.restore(err.Error()) })
		return
	}
	r.recoverFrom(fmt.Errorf("load the tree: %w", err))
}

func isNotYet(err error) bool { return errors.Is(err, history.ErrNotYet) }

// plan chooses the round to load, and whether a peer must supply it.
func (r *Replica) plan() {
	l, p := r.ledger, r.placement()
	span := p.span(r.rounds.latest.Cut)
	var durable chain.Round
	var whole bool
	l.run(func() (err error) {
		if err := r.fillGenesis(l, span); err != nil || len(missing(l.store, span)) > 0 {
			return err
		}
		if durable, err = r.durableRound(l, span, p); err == nil {
			whole = len(missing(l.store, p.span(durable.Cut))) == 0
		}
		return err
	}, func(err error) {
		lacks := r.repair.peerLacks
		r.repair.peerLacks = 0
		switch {
		case err != nil:
			r.retryRestore(err)
		case whole && r.canResume(durable):
			r.load(durable)
		case lacks != 0 && lacks <= r.rounds.number():
			r.copyEarlier(lacks - 1)
		default:
			r.copyLatest()
		}
	})
}

// canResume reports whether the log can carry on from a tree at this round.
func (r *Replica) canResume(round chain.Round) bool {
	index := r.spanOf(round.Cut).Index
	return index+1 >= r.log.First() && index >= r.repair.index && round.Header.Round >= r.repair.round
}

func missing(store *leafstore.Store, span proof.ShardCut) []uint8 {
	var subtrees []uint8
	for s := int(span.First); s <= int(span.Last); s++ {
		if _, held := store.Round(uint8(s)); !held {
			subtrees = append(subtrees, uint8(s))
		}
	}
	return subtrees
}

// fillGenesis runs in a job. It gives round 0 to the subtrees that the store lacks.
func (r *Replica) fillGenesis(l *ledger, span proof.ShardCut) error {
	for lacking := missing(l.store, span); r.cfg.Leaves != nil && len(lacking) > 0; {
		n := 1
		for n < len(lacking) && lacking[n] == lacking[n-1]+1 {
			n++
		}
		r.env.Log.Info("writing the genesis leaves", "first", lacking[0], "last", lacking[n-1])
		err := l.store.FillFrom(lacking[0], lacking[n-1], 0, r.cfg.Leaves.Scan)
		if errors.Is(err, disk.ErrCorrupt) {
			r.env.Log.Warn("the genesis file is damaged; a peer must supply its leaves", "error", err)
			return nil
		} else if err != nil {
			return err
		}
		lacking = lacking[n:]
	}
	return nil
}

// copyLatest copies the newest certified round. It does not wait for long for
// rounds that it has only heard of: they may be in no peer's history until the
// shard has a leader again, which may take this replica.
func (r *Replica) copyLatest() {
	if s := r.rounds; (s.current() || s.polled() && s.age() > pageTimeout) && r.canResume(s.latest) {
		r.copy(s.latest)
		return
	}
	r.after(tickEvery, r.copyLatest)
}

// copyEarlier copies an earlier round, if the log can carry on from it.
func (r *Replica) copyEarlier(round uint64) {
	var target chain.Round
	r.ledger.run(func() (err error) {
		target, err = r.rounds.history.Get(round)
		return err
	}, func(err error) {
		switch {
		case err != nil:
			r.retryRestore(err)
		case r.canResume(target):
			r.copy(target)
		default:
			r.copyLatest()
		}
	})
}

// copy brings the store to a certified round, from peers. The gifts come too,
// and before the log forgets the entries that made them.
func (r *Replica) copy(target chain.Round) {
	p := r.placement()
	var given []gift
	r.ledger.run(func() (err error) {
		given, err = r.findGifts(target, p)
		return err
	}, func(err error) {
		if err != nil {
			r.retryRestore(err)
			return
		}
		r.copyWith(target, given)
	})
}

func (r *Replica) copyWith(target chain.Round, given []gift) {
	l := r.ledger
	span, to := r.spanOf(target.Cut), target.Header.Round
	var wants []*want
	for s := int(span.First); s <= int(span.Last); s++ {
		if have, held := l.store.Round(uint8(s)); !held {
			wants = append(wants, fill(l.store, uint8(s), 0, to))
		} else if have < to {
			wants = append(wants, fill(l.store, uint8(s), have+1, to))
		}
	}
	wants = append(wants, r.wantGifts(given)...)
	r.env.Log.Info("copying leaves from peers", "round", to, "subtrees", len(wants))
	p := r.placement()
	r.transfer(span, wants, func(err error) {
		if err != nil {
			r.retryRestore(err)
			return
		}
		l.run(func() error { return r.dropStale(l, span, p) }, func(err error) {
			if err != nil {
				r.retryRestore(err)
				return
			}
			r.load(target)
		})
	})
}

// fill wants a subtree's leaves of some rounds for the store.
func fill(store *leafstore.Store, subtree uint8, from, to uint64) *want {
	var filler *leafstore.Filler
	w := &want{start: uint16(subtree) << 8, from: from, to: to}
	w.take = func(leaves []proof.Leaf, last bool) error {
		if filler == nil {
			filler = store.Fill(subtree, to)
		}
		if err := filler.Add(leaves); err != nil || !last {
			return err
		}
		return filler.Commit()
	}
	w.abort = func() {
		if filler != nil {
			filler.Abort()
		}
	}
	return w
}

// load builds the tree at a round that the store holds, and proves its roots.
func (r *Replica) load(round chain.Round) {
	l, span, start := r.ledger, r.spanOf(round.Cut), r.env.Elapsed()
	var snap *tree.Snapshot
	var errs [proof.Subtrees]error
	l.run(func() error {
		var group errgroup.Group
		group.SetLimit(min(runtime.GOMAXPROCS(0), maxLoaders))
		for s := int(span.First); s <= int(span.Last); s++ {
			group.Go(func() error { errs[s] = l.loadSubtree(uint8(s), round); return errs[s] })
		}
		if err := group.Wait(); err != nil {
			return nil //nolint:nilerr // errs has them all
		}
		snap = l.tree.Start(round.Header.Round, span.First, span.Last, round.Roots)
		return nil
	}, func(error) {
		for _, err := range errs {
			if err != nil {
				r.recoverFrom(fmt.Errorf("load the tree: %w", err))
			}
		}
		if snap == nil {
			return
		}
		if !r.canResume(round) {
			r.restore("the log moved on while the tree was loading")
			return
		}
		l.setApplied(snap, round, span)
		l.tail, l.upkeep = tail{after: span.Index}, upkeep{durable: round}
		r.env.Log.Info("tree loaded", "round", round.Header.Round, "root", round.Header.Root, "took", r.env.Elapsed()-start)
		r.room = r.measureRoom()
		r.log.Restore(span.Position)
		r.log.SetEligible(r.eligible())
		r.tendGifts()
		r.advance()
	})
}

func (l *ledger) loadSubtree(subtree uint8, round chain.Round) error {
	root, err := l.tree.Load(subtree, round.Header.Round, func(visit func([]proof.Leaf) error) error {
		return l.store.Scan(subtree, 0, round.Header.Round, visit)
	})
	if err == nil && root != round.Roots[subtree] {
		return &tree.DamageError{Subtree: subtree}
	}
	return err
}

// noteDamage reports whether err is damaged data, and if so starts its repair.
func (r *Replica) noteDamage(err error) bool {
	subtree := -1
	if damage, ok := errors.AsType[*leafstore.DamageError](err); ok {
		subtree = int(damage.Subtree)
	} else if damage, ok := errors.AsType[*tree.DamageError](err); ok {
		subtree = int(damage.Subtree)
	}
	if subtree < 0 {
		return r.rounds.noteDamage(err)
	}
	if !slices.Contains(r.repair.damaged, uint8(subtree)) {
		repairs.Inc()
		r.repair.damaged = append(r.repair.damaged, uint8(subtree))
	}
	// Later on the loop, so that all the damage that one job found is dropped at once.
	r.after(0, func() { r.restore(err.Error()) })
	r.ledger.snap = nil
	return true
}
