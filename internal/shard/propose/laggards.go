package propose

import (
	"cmp"
	"time"
)

// A checker that reports to its voter as usual may still be of no use to a leader, who
// alone can tell. Each seat is measured against the others, so that a leader's own
// slowness blames nobody.

const (
	// Two liars may skip the work and be first, so the third seat sets the pace.
	paceSetter = 3
	// headStart is how long after the first the third is waited for: five may be down or failing.
	headStart = 300 * time.Millisecond
	// A step waits for seats once it has lacked five attestations for twice as long as it took to get three, and for leastWait.
	// The backlog that this leaves is put down to them for blameFor.
	leastWait, blameFor = 100 * time.Millisecond, 500 * time.Millisecond
)

// noteVote follows each attestation that is counted, and sets when the other seats' are due.
func (st *step) noteVote(now time.Duration) {
	switch st.votes.Count() {
	case 1:
		st.dueAt = cmp.Or(st.dueAt, now+headStart)
	case paceSetter:
		st.dueAt, st.timing.thirdAt = min(st.dueAt, now), now
	}
}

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

// WaitsForSeats reports whether steps are late only for their last two attestations. Three prompt ones, of which
// one is honest, show that this leader's cores and link do their part. Another leader would wait for the same seats.
func (p *Proposer) WaitsForSeats() bool {
	now := p.env.Elapsed()
	for _, s := range p.slices {
		for _, st := range s.steps[s.landed():] {
			if third := st.timing.thirdAt; third != 0 && !st.hasQuorum() && now-third > max(2*(third-st.start), leastWait) {
				p.staffing.blamedUntil = now + blameFor
			}
		}
	}
	return now < p.staffing.blamedUntil
}

// owedSince returns when the oldest step was due that a seat has not attested, from a
// number on. It is zero if there is none.
func (s *slice) owedSince(seat, from int) time.Duration {
	if !s.staff.called.Has(seat) {
		return 0
	}
	for _, st := range s.steps[max(from, s.reached[seat]):] {
		if calledAt := s.staff.calledAt[seat]; st.dueAt != 0 && calledAt != 0 {
			return max(st.dueAt, calledAt+catchUpTime)
		}
		if st.dueAt != 0 {
			return st.dueAt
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
