package propose

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/consensus/ballot"
)

// A step that goes to five seats waits for the slowest. Where machines are often paused for a moment, it is late five times
// as often as any one seat, and a reserve comes too late to help. A sixth seat that checks from the start costs a fifth more
// of the seats' work, which is what one call does, and the step is then late only if two are. So a shard whose seats are slow in turn takes one, until that ends.
const (
	// Three seats must have been late within spareWindow slices. Two may be dead or lying, and the rota rests those for nothing.
	spareWindow = 24
	// spareSlices is how many get a sixth seat then, before five are tried again.
	spareSlices = 120
	// slowLastStep is how far a seat may trail the third on a last step. The round waits for that one, so much less counts than for a call.
	slowLastStep = 20 * time.Millisecond
)

// spare decides whether slices get a sixth seat.
type spare struct {
	late [spareWindow]ballot.Seats // for the latest slices, newest first
	left int                       // slices
}

// noteSlice takes each that ends, with the seats that were late for it, whether or not a sixth made up for them.
func (s *spare) noteSlice(late ballot.Seats) {
	copy(s.late[1:], s.late[:])
	s.late[0], s.left = late, max(s.left-1, 0)
	for _, earlier := range s.late {
		late |= earlier
	}
	if late.Blocking() {
		*s = spare{left: spareSlices}
	}
}

// watchLastStep notes who is slow with a last step that three seats have attested. Within
// one site the wait has time to spare, and a few milliseconds of it are not worth a sixth seat.
func (s *slice) watchLastStep(st *step) {
	if due := st.timing.pace + s.farthest() + slowLastStep; s.p.flow.StepsAhead() {
		s.p.ledger.After(max(due-s.p.env.Elapsed(), 0), func() { s.noteSlow(st) })
	}
}

// noteSlow notes the chosen seats that still owe a step. One that gets its copy from a neighbour may be blameless.
func (s *slice) noteSlow(st *step) {
	number := slices.Index(s.steps, st)
	for _, r := range s.outbox.audience() {
		if s.staff.chosen.Has(r.seat) && s.reached[r.seat] <= number {
			s.staff.slow.Add(r.seat)
		}
	}
}

// withSpare adds a sixth to five seats if that is called for. A shard that is behind has no capacity to pay with.
func (p *Proposer) withSpare(five ballot.Seats, seats prospects) ballot.Seats {
	if five == allSeats || p.staffing.spare.left == 0 || !p.flow.AtEase() {
		return five
	}
	if sixth := p.staffing.rota.reserve(five, seats); seats[sixth].trip != absent {
		five.Add(sixth)
	}
	return five
}
