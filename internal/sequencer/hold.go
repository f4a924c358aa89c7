package sequencer

import (
	"slices"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// held reports whether fewer than five certifiers would vote for a round with this cut, since it
// would expire the spends of a shard that is up. They decide how long that lasts: see fence.Hold.
func (s *Sequencer) held(round uint64, cut proof.Cut) bool {
	var willing ballot.Seats
	for seat, holds := range s.attempt.holds {
		if s.attempt.heard.Has(seat) && !slices.ContainsFunc(holds, func(h fence.Hold) bool { return h.Bars(round, cut) }) {
			willing.Add(seat)
		}
	}
	return !willing.Quorum()
}

// wait keeps a held round from being sealed, and asks the certifiers about it until it is.
//
// The attempt still times out. That costs no round, and has a slice built again that some seat got wrong.
func (s *Sequencer) wait(g *gather, round uint64, cut proof.Cut) {
	a, waiting := s.attempt, g.wait != nil
	g.wait = &ballot.Wait{Open: a.open, Round: round, Cut: cut}
	if !waiting {
		heldRounds.Inc()
		s.persist(func() bool { return a.gather == g }, func() { s.sendExcept(0, g.wait) })
	}
}
