package aggregator

import (
	"keelstone.example/keelstone/internal/fault"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

// admit logs the spends that are first for their states. A state is free only
// if it is unspent in the applied snapshot and not pending past that snapshot's
// cut, so a spend that was screened against an older one is screened again.
func (a *leader) admit(batch []spend) {
	if a.deposed() {
		a.screenAgain(batch...)
		return
	}
	if a.r.waking() {
		a.r.sendBack(batch)
		return
	}
	l := a.ledger
	var overload bottleneck
	refusal := a.closed()
	if refusal == 0 {
		overload = a.overloaded()
	}
	out, credit := a.r.replies(), a.gate.spends.credit(a.env.Elapsed())
	var stale []spend
	e, born := spendsEntry(l.round()+deadlineRounds, len(batch)), a.r.born()
	for i := range batch {
		s := &batch[i]
		first, pending := a.pending[s.id]
		switch {
		case s.unspent != l.snap || s.unspent == nil:
			stale = append(stale, *s)
		case pending && !first.entry.resolved:
			a.join(first, s, out)
		case s.id[0] > a.last || !born:
			out.add(s.origin, wire.Again, nil)
		case refusal != 0:
			out.refuse(s.origin, refusal)
		case overload != "":
			out.shed(s.origin, overload)
		case float64(e.weight()) >= credit:
			out.shed(s.origin, rateSpent)
		case s.costly && !a.warm(s.id):
			out.shed(s.origin, readsBehind)
		default:
			a.add(e, s)
		}
	}
	if len(e.leaves) > 0 {
		a.logSpends(e, out)
	}
	out.send()
	if len(stale) > 0 {
		a.screenAgain(stale...)
	}
}

func (a *leader) add(e *entry, s *spend) {
	a.pending[s.id] = slot{e, len(e.leaves)}
	e.waiters = append(e.waiters, waiter{s.tag, s.gateway, uint16(len(e.leaves))})
	e.leaves = append(e.leaves, proof.Leaf{ID: s.id, Payload: s.raw.Payload()})
	e.data = append(e.data, s.raw[:]...)
	a.gate.waiters++
	if s.costly {
		e.costly++
	}
}

func (a *leader) logSpends(e *entry, out *replies) {
	if a.propose(e) {
		fault.Point("kill.after-propose")
		admitted.Add(float64(len(e.leaves)))
		a.gate.backlog += e.weight()
		a.gate.spends.charge(a.env.Elapsed(), e.weight())
		return
	}
	a.forget(e)
	for _, w := range e.takeAsks() {
		a.gate.waiters--
		out.add(w.origin, wire.Again, nil)
	}
}

// join makes a spend wait for the entry that is first for its state. A
// duplicate shares that entry's fate. A rival gets the proof that it lost, or
// is sent round again if the first expires.
func (a *leader) join(first slot, s *spend, out *replies) {
	e := first.entry
	duplicate := e.leaves[first.index].Payload == s.raw.Payload()
	if duplicate && e.data == nil {
		out.add(s.origin, wire.Accepted, wire.AcceptedBody(e.at, e.deadline))
	}
	switch {
	case a.gate.waiters >= maxWaiters:
		out.add(s.origin, wire.Unknown, nil)
		return
	case duplicate:
		e.waiters = append(e.waiters, waiter{s.tag, s.gateway, uint16(first.index)})
	default:
		e.rivals = append(e.rivals, s.ask(wire.Again))
	}
	a.gate.waiters++
}

// warm has a bucket read now, so that closing the round need not wait for it.
// It reports false if too many reads are waiting.
func (a *leader) warm(id proof.Hash) bool {
	return a.r.read(urgent, func(v view, _ *replies) error { return v.snap.Warm(id) }, nil)
}
