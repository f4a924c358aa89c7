package propose

import (
	"cmp"
	"time"
)

// A checker that reports to its voter as usual may still be of no use to a leader, who
// alone can tell. Each seat is measured against the quickest, so that a leader's own
// slowness blames nobody.

// NoteLaggards tells the routes which seats are behind with their attestations.
func (p *Proposer) NoteLaggards() {
	for seat, since := range p.missedBy {
		for _, s := range p.slices {
			since = cmp.Or(since, s.owedSince(seat, 0))
		}
		if since != 0 {
			p.cfg.Routes.noteOwing(seat, since)
		}
	}
}

// owedSince returns when another seat attested the oldest step, from a number on, that this one has not. It is zero if there is none.
func (s *slice) owedSince(seat, from int) time.Duration {
	for _, st := range s.steps[max(from, s.reached[seat]):] {
		if st.firstVote != 0 {
			return st.firstVote
		}
	}
	return 0
}

// noteMisses keeps what the seats owe of steps that never got five. A slice lives
// for less than a round, so a checker that attests nothing would never seem far behind.
func (s *slice) noteMisses() {
	for seat, since := range s.p.missedBy {
		s.p.missedBy[seat] = cmp.Or(since, s.owedSince(seat, s.landed()))
	}
}
