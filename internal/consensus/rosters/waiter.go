package rosters

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Waiter is all the part that a certifier has in the chain while it waits after a full stop: it helps the entry that it
// has installed to count. The wait is for the nodes of that entry, and those start, or change programs, only once it does.
//
// That is safe even on a snapshot. Five commit votes have chosen the entry, so no other can have its height, and the
// signature says only that this process has synced the entry and obeys it. A Waiter has no vote on the next.
type Waiter struct {
	env  loop.Env
	seat uint8
	// incarnation returns the one in the certifier's data, and whether that data is intact.
	incarnation func() (roster.Incarnation, bool)
	answers     *loop.Spacer

	tally     tally
	installed *proof.Signature
	asked     loop.Awaited
	storing   bool
}

// NewWaiter returns one that does nothing until it is called, on the loop.
func NewWaiter(env loop.Env, incarnation func() (in roster.Incarnation, intact bool)) *Waiter {
	self, _ := roster.ParseName(env.Name)
	return &Waiter{env: env, seat: uint8(self.Index), incarnation: incarnation, answers: loop.NewSpacer(answerEvery)}
}

// Tick signs that the entry is installed, and tells the other seats, until it counts.
func (w *Waiter) Tick() {
	if !w.follow() {
		return
	}
	if w.installed == nil {
		key := w.env.PublicKey()
		if in, intact := w.incarnation(); intact && w.tally.view.Entry().Lists(int(w.seat), key[:], in) {
			if made := w.asked.Get(w.env, loop.Vote, nil, w.tally.installedStatement()); made != nil {
				w.installed = &made[0]
			}
		}
	}
	w.take(w.seat, w.installed)
	report := reportOf(w.tally.view, w.installed)
	loop.Broadcast(w.env, roster.Except(w.tally.view.Roster.Certifiers(), w.env.Name), &report)
}

// Hear takes a seat's signature for the entry, or the five that it has, and gives those to a seat that lacks them.
func (w *Waiter) Hear(from roster.Node, m *Report) {
	uncounted := w.follow()
	switch view := w.tally.view; {
	case m.Height != view.Height():
	case uncounted && m.Chain != nil:
		if !w.answers.Take(from.Name, w.env.Elapsed()) {
			return
		}
		if next, err := view.Follow(w.tally.network, w.tally.keys, m.Chain); err == nil {
			w.install(next)
		}
	case uncounted:
		w.take(uint8(from.Index), m.Installed)
	case view.Counts() && !m.Counts && w.answers.Take(from.Name, w.env.Elapsed()):
		reply := reportOf(view, nil)
		reply.Chain = new(view.Bare())
		w.env.Send(from.Name, &reply)
	}
}

// follow takes up the view that the node obeys, and reports whether that has an entry which does not count yet.
func (w *Waiter) follow() bool {
	view := w.env.View()
	if view != w.tally.view {
		w.tally, w.installed = tally{election: election{w.env.Network.ID, view, view.Entry().Committee()}}, nil
	}
	return view.Height() > 0 && !view.Counts()
}

func (w *Waiter) take(seat uint8, installed *proof.Signature) {
	w.tally.take(seat, Votes{}, installed)
	if counted := w.tally.counted(); counted != nil {
		w.install(counted)
	}
}

// install is tried again at the next tick if it fails.
func (w *Waiter) install(v *roster.View) {
	if w.storing {
		return
	}
	w.storing = true
	w.env.Install(v, func(err error) {
		if w.storing = false; err == nil && v.Counts() {
			announce(w.env, v)
		}
	})
}
