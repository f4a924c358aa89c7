package aggregator

import (
	"errors"
	"time"

	"keelstone.example/keelstone/internal/tree"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	// A round's proofs go out oldest spend first, at this pace. The youngest
	// have most of a round in hand, so only the first need to hurry, and the
	// gateways never get a whole round at once.
	proofInterval = 2 * time.Microsecond
	paceSlack     = 4 * time.Millisecond
	usualProof    = 2048 // bytes
	maxDeliveries = 4    // jobs at once
)

// ask is a request that waits for a state's proof.
type ask struct {
	origin
	id, payload proof.Hash
	// unspent is the answer if the state is unspent: Proof for a lookup, Expired
	// for a logged spend, Again for its rival, and none while it is screened.
	unspent wire.Kind
}

// unanswered is what to say when this replica will not get to the proof.
func (a *ask) unanswered() wire.Kind {
	if a.unspent == wire.Expired {
		return wire.Unknown
	}
	return wire.Again
}

// view is one certified round, for a job to prove from.
type view struct {
	snap       *tree.Snapshot
	checkpoint *proof.Checkpoint
	span       proof.ShardCut
}

func (l *ledger) view() view { return view{l.snap, l.checkpoint, l.span} }

// answer proves one state, and adds what that means for the asker to out.
func (v view) answer(a ask, mayRead bool, out *replies) (spent bool, err error) {
	if !within(v.span, a.id[0]) {
		if a.unspent != 0 {
			out.add(a.origin, a.unanswered(), nil)
		}
		return false, nil
	}
	if out.scratch == nil {
		out.scratch = make([]byte, 0, usualProof)
	}
	var leaf proof.Leaf
	if out.scratch, leaf, spent, err = v.snap.Prove(out.scratch[:0], a.id, mayRead); errors.Is(err, tree.ErrOutOfRange) { // split since
		return false, tree.ErrStale
	} else if err != nil {
		return false, err
	}
	kind := a.unspent
	switch {
	case kind == wire.Proof:
	case spent && leaf.Payload == a.payload:
		kind = wire.Bound
	case spent:
		kind = wire.Conflict
	case kind == 0:
		return false, nil
	case kind == wire.Again:
		out.add(a.origin, kind, nil)
		return false, nil
	}
	out.checkpoint = v.checkpoint
	out.add(a.origin, kind, out.scratch)
	return spent, nil
}

// prover is the ledger's queues of proofs to make.
type prover struct {
	deliveries []delivery
	delivering int
	due        time.Duration // of the next delivery
	timer      bool

	lookups int // being proved or parked
	parked  []parkedLookup

	reads   [priorities][]read
	readers [priorities]int
}

type delivery struct {
	entry *entry
	done  func()
	since time.Duration
}

// deliver answers those who wait for an entry, in their turn, then calls done.
func (r *Replica) deliver(e *entry, done func()) {
	p := &r.ledger.prover
	p.deliveries = append(p.deliveries, delivery{e, done, r.env.Elapsed()})
	r.pace()
}

func (r *Replica) pace() {
	l := r.ledger
	p := &l.prover
	for len(p.deliveries) > 0 && p.delivering < maxDeliveries && l.loaded() && !p.timer {
		now := r.env.Elapsed()
		if p.due > now+paceSlack || r.outlet.congested(len(r.env.Roster().Gateways())) {
			p.timer = true
			r.after(paceSlack, func() { p.timer = false; r.pace() })
			return
		}
		d := p.deliveries[0]
		p.deliveries[0], p.deliveries = delivery{}, p.deliveries[1:]
		asks := d.entry.takeAsks()
		p.due = max(p.due, now-4*paceSlack) + time.Duration(len(asks))*proofInterval
		p.delivering++
		r.prove(asks, func() {
			p.delivering--
			r.pace()
			d.done()
		})
	}
}

// prove answers asks from the newest applied round: from memory in one job, and
// through the queue of reads where memory is not enough.
func (r *Replica) prove(asks []ask, done func()) {
	l := r.ledger
	if !l.loaded() {
		return
	}
	v := l.view()
	var stale, unread []ask
	l.run(func() error {
		out := r.replies()
		defer out.send()
		for _, a := range tree.Proving(v.snap, asks, func(a *ask) *proof.Hash { return &a.id }) {
			switch _, err := v.answer(a, false, out); {
			case errors.Is(err, tree.ErrStale):
				stale = append(stale, a)
			case errors.Is(err, tree.ErrNeedsRead):
				unread = append(unread, a)
			case err != nil:
				return err
			}
		}
		return nil
	}, func(err error) {
		if err != nil {
			r.recoverFrom(err)
			return
		}
		r.proveFromDisk(unread...)
		if len(stale) > 0 {
			r.after(time.Millisecond, func() { r.prove(stale, done) })
			return
		}
		done()
	})
}

func (r *Replica) proveFromDisk(asks ...ask) {
	out := r.replies()
	for _, a := range asks {
		priority := urgent
		if a.unspent == wire.Proof {
			priority = patient
		}
		queued := r.read(priority, func(v view, out *replies) error {
			_, err := v.answer(a, true, out)
			return err
		}, func(err error) {
			if errors.Is(err, tree.ErrStale) {
				r.proveFromDisk(a)
			}
		})
		if !queued && priority == patient {
			out.refuse(a.origin, wire.Overloaded)
		} else if !queued {
			out.add(a.origin, a.unanswered(), nil)
		}
	}
	out.send()
}
