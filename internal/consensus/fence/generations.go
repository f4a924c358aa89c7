package fence

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Generations has that of each seat's newest answer to some request.
//
// The asker needs no entry of the chain to count them. A liar can name any generation, but that spoils only its own answer.
type Generations [roster.Seats]uint64

// Quorum returns the first five seats of one generation of which counts holds, or nil. It asks only once of each seat.
func (g *Generations) Quorum(counts func(seat int) bool) (seats []int) {
	for _, generation := range g[:roster.Seats-proof.Quorum+1] {
		if len(g.seatsIn(generation, func(int) bool { return true })) >= proof.Quorum { // true of at most one generation
			seats = g.seatsIn(generation, counts)
			break
		}
	}
	if len(seats) < proof.Quorum {
		return nil
	}
	return seats[:proof.Quorum]
}

func (g *Generations) seatsIn(generation uint64, counts func(seat int) bool) []int {
	seats := make([]int, 0, roster.Seats)
	for seat := range g {
		if g[seat] == generation && counts(seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}
