package aggregator

import (
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/chain"
	"keelstone.example/keelstone/internal/fault"
	"keelstone.example/keelstone/internal/tree"
	"keelstone.example/keelstone/proof"
)

// advance does the next thing that the log, the certified rounds and the
// sequencer's request allow. Every event that may unblock one of them calls it.
func (r *Replica) advance() {
	l := r.ledger
	if l.loaded() {
		r.extendTail()
	}
	for l.loaded() && !l.building && l.round() < r.rounds.number() {
		if !r.applyNext() {
			return
		}
	}
	if !l.loaded() || l.building {
		return
	}
	r.caughtUp = r.caughtUp || r.rounds.polled() && l.round() >= r.rounds.heardOf
	r.takeOver()
	if r.leader != nil {
		r.leader.speculate()
	}
}

// applyNext applies the next certified round if its overlay is there, and
// reports whether it did. Otherwise it works towards that overlay.
func (r *Replica) applyNext() bool {
	l := r.ledger
	round := l.round() + 1
	if l.next.Header.Round != round && round == r.rounds.number() {
		l.next = r.rounds.latest
	}
	if l.next.Header.Round != round {
		r.readNext(round)
		return false
	}
	span := r.spanOf(l.next.Cut)
	if len(l.overlays) > 0 && l.overlays[0].cut == span.Position {
		return r.commit(l.next, span)
	}
	l.dropOverlays(0)
	r.log.Certified(span.Position)
	switch {
	case r.leader == nil && (l.upkeep.behind() || r.awaitsBuckets()):
	case !r.born():
		r.inherit(l.next)
	default:
		r.build(span.Position, nil)
	}
	return false
}

func (r *Replica) readNext(round uint64) {
	l := r.ledger
	l.building = true
	var next chain.Round
	l.run(func() (err error) {
		next, err = r.rounds.history.Get(round)
		return err
	}, func(err error) {
		l.building = false
		if err != nil {
			r.noteDamage(err)
			return
		}
		l.next = next
		r.advance()
	})
}

// top returns the overlay that the next one would stand on, which is nil for
// the certified tree, and its cut.
func (l *ledger) top() (*tree.Overlay, proof.Position) {
	if len(l.overlays) == 0 {
		return nil, l.span.Position
	}
	o := l.overlays[len(l.overlays)-1]
	return o.Overlay, o.cut
}

// dropOverlays keeps the first n. The spends of the others stay in the tail.
func (l *ledger) dropOverlays(n int) {
	for _, o := range l.overlays[n:] {
		if o.slice != nil {
			o.slice.over.Store(true)
		}
		if !o.open() {
			requeued.Add(float64(len(o.Leaves())))
		}
	}
	clear(l.overlays[n:])
	l.overlays = l.overlays[:n]
}

// build applies the log up to cut on a new top overlay, once the tail reaches
// that far. If s is not nil, this is a step of that slice, whose witness goes to
// the certifiers; any but its first adds to the top overlay instead.
func (r *Replica) build(cut proof.Position, s *slice) {
	l := r.ledger
	top, from := l.top()
	if cut.Index > l.tail.end() {
		return
	}
	o, depth := &overlay{cut: cut, slice: s}, len(l.overlays)
	extends := s != nil && s.label.Step > 0
	if extends {
		depth--
		o.split = l.overlays[depth].split
	}
	entries := l.tail.between(from.Index, cut.Index)
	for _, e := range entries {
		if e.split != nil && within(l.span, e.split.First) {
			o.split = e.split
		}
	}
	r.stack(o, depth, func(round uint64) (*tree.Overlay, error) {
		leaves, places := candidates(entries, round)
		emit := func(p tree.Part) { s.add(p, from.Index+1, places) }
		if extends {
			return l.tree.Extend(top, leaves, emit)
		}
		if s == nil || len(leaves) == 0 {
			emit = nil
		}
		return l.tree.Fork(top, round, leaves, emit)
	})
}

// stack makes o the top overlay, at a depth, with the tree that a job builds.
func (r *Replica) stack(o *overlay, depth int, job func(round uint64) (*tree.Overlay, error)) {
	l := r.ledger
	round, start := l.round()+uint64(depth)+1, r.env.Elapsed()
	l.building = true
	l.run(func() (err error) {
		o.Overlay, err = job(round)
		return err
	}, func(err error) {
		l.building = false
		if err != nil {
			r.recoverFrom(fmt.Errorf("build round %d: %w", round, err))
			return
		}
		buildSeconds.Observe((r.env.Elapsed() - start).Seconds())
		l.overlays = append(l.overlays[:depth], o)
		r.advance()
	})
}

// commit makes the oldest overlay the certified tree, and reports whether it did.
func (r *Replica) commit(round chain.Round, span proof.ShardCut) bool {
	l := r.ledger
	o, old := l.overlays[0], l.span
	for s := int(old.First); s <= int(old.Last); s++ {
		if o.Root(uint8(s)) != round.Roots[s] {
			r.diverged(round, uint8(s))
			return false
		}
	}
	fault.Point("kill.before-commit")
	var snap *tree.Snapshot
	err := l.store.Append(old.First, old.Last, round.Header.Round, o.Leaves())
	if err == nil {
		snap, err = l.tree.Certify(o.Overlay, round.Roots)
	}
	if err != nil {
		r.recoverFrom(fmt.Errorf("apply round %d: %w", round.Header.Round, err))
		return false
	}
	l.setApplied(snap, round, span)
	l.overlays[0], l.overlays = nil, l.overlays[1:]
	entries := l.tail.take(span.Index)
	fault.Point("kill.after-commit")
	r.noteRound(len(o.Leaves()))
	if o.slice != nil {
		o.slice.over.Store(true)
	}
	if r.leader != nil {
		r.leader.resolve(entries)
		r.shareBuckets(o)
	}
	r.releaseLookups()
	if span.Last != old.Last {
		r.narrow(old.Last)
	}
	l.upkeep.unfolded++
	l.upkeep.unflushed++
	if r.leader != nil && len(o.Leaves()) >= minBusyRound {
		r.after(upkeepWait, r.maintain)
	} else {
		r.maintain()
	}
	return true
}

// diverged handles a certified root that we did not reach, so our memory or
// our log is wrong. The round is copied from a peer, past that part of the log.
func (r *Replica) diverged(round chain.Round, subtree uint8) {
	repairs.Inc()
	r.repair.round = round.Header.Round
	r.restore(fmt.Sprintf("subtree %d did not reach its certified root in round %d", subtree, round.Header.Round))
}

// recoverFrom reloads the tree if err is damage, and otherwise stops the node.
func (r *Replica) recoverFrom(err error) {
	if !r.noteDamage(err) {
		r.env.Fail(err)
	}
}

// after runs f once d has passed, unless the ledger has been replaced.
func (r *Replica) after(d time.Duration, f func()) {
	l := r.ledger
	r.env.After(d, func() {
		if l.retired == nil {
			f()
		}
	})
}
