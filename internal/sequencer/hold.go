package sequencer

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// held reports whether fewer than five certifiers would vote for a round with this cut, since it
// would expire the spends of a shard that is up. They decide how long that lasts: see fence.Hold.
func (s *Sequencer) held(round uint64, cut proof.Cut) bool {
	var willing ballot.Seats
	for seat := range proof.CommitteeSize {
		if s.attempt.heard.Has(seat) && !s.holds(seat, round, cut) {
			willing.Add(seat)
		}
	}
	return !willing.Quorum()
}

func (s *Sequencer) holds(seat int, round uint64, cut proof.Cut) bool {
	return slices.ContainsFunc(s.attempt.holds[seat], func(h fence.Hold) bool { return h.Bars(round, cut) })
}

// excused reports whether a round would still be held if every allowance had run out, as three seats are
// away or cannot attest. The other four must then keep the shard's allowance. If they used it up, any
// one of the three that forgot the hold, as by a restart, would end it.
func (s *Sequencer) excused(round uint64, cut proof.Cut) bool {
	a := s.attempt
	var able ballot.Seats
	for seat := range proof.CommitteeSize {
		endless := func(h fence.Hold) bool { return slices.Contains(a.unable[seat], h.Shard) && h.Bars(round, cut) }
		if a.heard.Has(seat) && !slices.ContainsFunc(a.holds[seat], endless) {
			able.Add(seat)
		}
	}
	return !able.Quorum()
}

// waitForRefuser lets the hold run out at a certifier that has refused a sealed round for it.
// Its vote is needed after all, if some that said they were willing are liars or have stopped.
func (s *Sequencer) waitForRefuser(from roster.Node, round uint64) {
	if r := s.findSealed(round); r != nil && s.holds(from.Index, round, r.block.Cut) {
		s.env.Send(from.Name, &ballot.Wait{Open: s.attempt.open, Round: round, Cut: r.block.Cut})
	}
}

// wait keeps a held round from being sealed, and asks the certifiers about it until it is.
//
// The attempt still times out. That costs no round, and has a slice built again that some seat got wrong.
func (s *Sequencer) wait(g *gather, round uint64, cut proof.Cut) {
	a, waiting := s.attempt, g.wait != nil
	g.wait = &ballot.Wait{Open: a.open, Round: round, Cut: cut}
	if !waiting {
		heldRounds.Inc()
		s.persist(func() bool { return a.gather == g }, func() {
			wait := *g.wait
			wait.Excused = s.excused(wait.Round, wait.Cut)
			s.sendExcept(0, &wait)
		})
	}
}

// onWaited takes the offers that a certifier passes on. No signature covers an offer's ballot, which its shard may not know.
func (s *Sequencer) onWaited(from roster.Node, m *ballot.Waited) {
	agenda := s.attempt.agenda
	s.sealIfDone()
	for _, o := range m.Offers[:min(len(m.Offers), roster.MaxShards)] {
		o.Offer.Ballot = agenda
		s.onOffer(from, o.Shard, &o.Offer)
	}
}
