package ledger

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

// Applied is a certified round that has just become the ledger's view.
type Applied struct {
	Round  chain.Round
	Leaves []proof.Leaf // that it added to this shard, in ID order; nobody may change them
}

// Subscribe has f called with each round that is applied from now on.
// Subscribers are called in the order in which they came.
func (l *Ledger) Subscribe(f func(Applied)) { l.subscribers = append(l.subscribers, f) }

// Advance does the next thing that the log and the certified rounds allow, and
// tells the host if there is none. The ledger calls it when its own jobs end,
// and the host when the log, the rounds or its own wishes have changed.
func (l *Ledger) Advance() {
	if l.Loaded() {
		l.extendTail()
	}
	for l.Loaded() && !l.building && l.Round() < l.cfg.Rounds.Number() {
		applied := l.applyNext()
		if !applied {
			return
		}
	}
	if l.Loaded() && !l.building {
		l.noteCaughtUp()
		l.cfg.Host.Idle()
	}
}

// applyNext applies the next certified round if its overlay is there, and
// reports whether it did. Otherwise it works towards that overlay.
func (l *Ledger) applyNext() bool {
	number := l.Round() + 1
	if l.next.Header.Round != number && number == l.cfg.Rounds.Number() {
		l.next = l.cfg.Rounds.Latest()
	}
	if l.next.Header.Round != number {
		l.readNext(number)
		return false
	}
	if l.next.Thin() && number == l.cfg.Rounds.Number() { // see thin.go
		l.next = chain.Round{}
		return false
	}
	span := l.SpanIn(l.next)
	if len(l.overlays) > 0 && l.overlays[0].Cut == span.Position && span.Index <= l.End() {
		return l.commit(l.next, span)
	}
	l.KeepOverlays(0)
	l.cfg.Log.NoteCertified(span.Position)
	mayWait := l.cfg.Host.Urgency() != Critical
	switch {
	case mayWait && (l.upkeep.behind() || l.awaitsHint()):
	case !l.Born():
		l.inherit(l.next)
	case l.next.Thin() && l.CheckUpTo(span.Index):
	default:
		l.Build(span.Position, nil)
	}
	return false
}

func (l *Ledger) readNext(number uint64) {
	l.building = true
	var next chain.Round
	l.runAndAdvance(func() (err error) {
		next, err = l.cfg.Rounds.Get(number)
		return err
	}, func(err error) bool {
		l.building = false
		if err != nil {
			l.NoteFailedRead(err)
			return false
		}
		l.next = next
		return true
	})
}

// inherit builds the next round from its leaves, which another shard logged.
func (l *Ledger) inherit(next chain.Round) {
	l.building = true
	l.cfg.Host.Inherit(next, func(leaves [][]proof.Leaf) {
		l.stack(new(Overlay), 0, func(round uint64) (*tree.Overlay, error) {
			return l.tree.Fork(nil, round, slices.Concat(leaves...), nil)
		})
	})
}

// commit makes the oldest overlay the certified tree, and reports whether it did.
func (l *Ledger) commit(round chain.Round, span Span) bool {
	o, old, number := l.overlays[0], l.Span(), round.Header.Round
	if round.Thin() {
		round.Roots = unchecked(old, o.Root)
	}
	for subtree := range old.Subtrees {
		if o.Root(subtree) != round.Roots[subtree] {
			if l.CheckUpTo(span.Index) {
				return false
			}
			// Our memory or our log is wrong, so the round is copied from a peer, past that part of the log.
			meters.Repairs.Inc()
			l.cfg.Repairer.ReloadPast(number, fmt.Sprintf("subtree %d did not reach its certified root in round %d", subtree, number))
			return false
		}
	}
	fault.Point("kill.before-commit")
	var snapshot *tree.Snapshot
	err := l.store.Append(old.First, old.Last, number, o.Leaves())
	if err == nil {
		snapshot, err = l.tree.Certify(o.Overlay, round.Roots)
	}
	if err != nil {
		l.Fail(fmt.Errorf("apply round %d: %w", number, err))
		return false
	}
	l.setApplied(snapshot, round, span)
	l.overlays[0], l.overlays = nil, l.overlays[1:]
	l.tail.trim(span.Index)
	fault.Point("kill.after-commit")
	o.end()
	for _, subscriber := range l.subscribers {
		subscriber(Applied{Round: round, Leaves: o.Leaves()})
	}
	l.shareHint(o)
	if span.Last != old.Last {
		l.narrow(old)
	}
	l.oweUpkeep(len(o.Leaves()))
	return true
}

// narrow gives up the subtrees that a split has just taken from the old span.
// Their leaves stay on disk for the new shard, until DropRange.
func (l *Ledger) narrow(old Span) {
	round, span := l.applied, l.Span()
	l.KeepOverlays(0)
	l.building = true
	l.FlushAll()
	var snapshot *tree.Snapshot
	l.runAndAdvance(func() error {
		l.outline.Fold()
		snapshot = l.tree.Start(round.Header.Round, span.First, span.Last, round.Roots)
		for subtree := range span.Above {
			if old.Has(subtree) {
				l.tree.Drop(subtree)
			}
		}
		return nil
	}, func(error) bool {
		l.env.Log.Info("shard split", "round", round.Header.Round, "first", span.First, "last", span.Last)
		l.jobs.splits++
		l.jobs.beforeSplit = l.jobs.running
		l.building = false
		if l.Loaded() {
			l.view.Snapshot = snapshot
		}
		return l.Loaded()
	})
}
