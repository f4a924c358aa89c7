package propose

import (
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// A step that goes to five seats waits for the slowest. Where machines are often paused for a moment, it is late five times
// as often as any one seat, and a reserve comes too late to help. A sixth seat that checks from the start costs a fifth more
// of the seats' work, which is what one call does, and the step is then late only if two are. So a shard whose calls keep coming takes one for a while.
const (
	// Three seats must have been late within spareWindow slices. Two may be dead or lying, and the rota rests those for nothing.
	spareWindow = 24
	// spareSlices is how many get a sixth seat then, before five are tried again.
	spareSlices = 120
)

// spare decides whether slices get a sixth seat.
type spare struct {
	late [spareWindow]ballot.Seats // for the latest slices, newest first
	left int                       // slices
}

// noteSlice takes each that ends, with the seats that it could not wait for.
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
