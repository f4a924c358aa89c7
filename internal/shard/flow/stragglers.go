package flow

import (
	"time"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

const (
	heedFor = 30 * time.Second
	// deadAfter is a few unanswered echoes.
	deadAfter = 3 * Tick
)

// stragglers says when the window must wait for a sixth or seventh certifier.
//
// A header needs five certifiers that each hold every shard's slice. If each
// leader kept pace with its own quickest five, full links would leave a different
// two behind for each shard, and no five could vote. Two liars among its five
// would do the same harm. So once the sequencer says that a round waits for our
// slice to reach more certifiers, the window follows all that are alive, but for
// those that a round has since been certified without.
type stragglers struct {
	heedUntil time.Duration
	excused   ballot.Seats
	heardAt   [proof.CommitteeSize]time.Duration
}

// heed takes the sequencer's notice, and reports whether it is news.
func (s *stragglers) heed(now time.Duration) (begun bool) {
	begun, s.heedUntil, s.excused = now >= s.heedUntil, now+heedFor, 0
	return begun
}

// excuse stops waiting for those that are far behind with a step that ends
// at or before the certified log index.
func (s *stragglers) excuse(flights []flight, certified uint64, now time.Duration) {
	for i := range flights {
		if f := &flights[i]; f.cut <= certified && f.fifth != 0 && now-f.fifth > flightTime {
			s.excused |= ^f.checked
		}
	}
}

// awaited returns the certifiers that each step must wait for, besides any five.
func (s *stragglers) awaited(now time.Duration) (seats ballot.Seats) {
	for seat, heardAt := range s.heardAt {
		if now < s.heedUntil && now-heardAt < deadAfter && !s.excused.Has(seat) {
			seats.Add(seat)
		}
	}
	return seats
}

// Excused reports whether a certifier is not waited for, though stragglers are.
func (c *Controller) Excused(seat int) bool { return c.stragglers.excused.Has(seat) }
