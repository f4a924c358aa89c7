package sim

import (
	"math/bits"
	"time"

	"keelstone.example/keelstone/internal/ballot"
)

// offered names a shard's slices for one round.
type offered struct {
	shard uint16
	round uint64
}

// holders is the certifiers whose word for each slice has reached a sequencer.
// A liar that gives the wrong count of leaves has vouched for another slice.
type holders map[offered]map[ballot.SliceHeld]ballot.Seats

func (h holders) note(seat int, m *ballot.SliceHeld) {
	key := offered{m.Shard, m.Round}
	if h[key] == nil {
		h[key] = map[ballot.SliceHeld]ballot.Seats{}
	}
	seats := h[key][*m]
	seats.Add(seat)
	h[key][*m] = seats
}

// shortOfHolders reports whether a shard did all that it could for a round, and
// the committee failed it: every certifier in working order vouched for its
// slice, and fewer than five did in all. That takes three faulty certifiers.
func (r *run) shortOfHolders(slice offered, closed time.Duration) bool {
	var sound ballot.Seats
	for _, m := range r.certifiers() {
		if m.sound() && m.unsoundAt < closed {
			sound.Add(m.id.Index)
		}
	}
	for _, seats := range r.holders[slice] {
		if sound != 0 && seats&sound == sound && bits.OnesCount8(uint8(seats)) < quorum {
			return true
		}
	}
	return false
}

// sound reports whether a certifier is honest, running, and under no fault.
func (m *machine) sound() bool { return m.lie == honest && m.Up() && m.troubles == 0 }
