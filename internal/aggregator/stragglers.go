package aggregator

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/ballot"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	everySeat = ballot.Seats(1<<proof.CommitteeSize - 1)
	// heedFor is how long stragglers are waited for once nothing more calls for it.
	heedFor = 10 * time.Second
)

// stragglers says when the window must wait for a sixth or seventh certifier.
//
// A header needs five certifiers that each hold every shard's slice. If each
// leader kept pace with its own quickest five, full links would leave a different
// two behind for each shard, and no five could vote. So once a round is kept
// waiting while a certifier lacks our slice, the window follows all of them but
// those that a round has been certified without.
type stragglers struct {
	steps     []trail // of slices that are not over, oldest first
	excused   ballot.Seats
	heedUntil time.Duration
}

type trail struct {
	slice *slice
	step  uint8
	last  bool
	done  ballot.Seats
	fifth time.Duration // when five had done it; 0 until then
}

func (t *trail) overdue(now time.Duration) bool { return t.fifth != 0 && now-t.fifth > flightTime }

func (s *stragglers) follow(sl *slice) {
	s.steps = append(s.steps, trail{slice: sl, step: sl.label.Step, last: !sl.label.More})
}

// done takes a certifier's word for a step and those sent before it.
func (s *stragglers) done(seat int, m *wire.StepDone, now time.Duration) {
	last := slices.IndexFunc(s.steps, func(t trail) bool { return t.slice.label.Build == m.Build && t.step == m.Step })
	for i := range last + 1 {
		t := &s.steps[i]
		if t.done.Add(seat); t.fifth == 0 && t.done.Quorum() {
			t.fifth = now
		}
	}
	if last >= 0 && !s.steps[last].overdue(now) {
		s.excused &^= 1 << seat
	}
}

// review reports whether stragglers have just begun to matter. They go on
// mattering while the leader sheds load.
func (s *stragglers) review(shedding bool, now time.Duration) (begun bool) {
	s.steps = slices.DeleteFunc(s.steps, func(t trail) bool { return t.slice.over.Load() })
	heeded := now < s.heedUntil
	if heeded && shedding || slices.ContainsFunc(s.steps, func(t trail) bool { return t.last && t.overdue(now) && t.done|s.excused != everySeat }) {
		s.heedUntil = now + heedFor
		return !heeded
	}
	return false
}

// awaited returns the certifiers that each step must wait for, besides any five.
func (s *stragglers) awaited(now time.Duration) ballot.Seats {
	if now >= s.heedUntil {
		return 0
	}
	return everySeat &^ s.excused
}

// excuse stops waiting for those that a slice was certified without.
func (s *stragglers) excuse(certified *slice, now time.Duration) {
	for i := range s.steps {
		if t := &s.steps[i]; t.slice == certified && t.overdue(now) {
			s.excused |= everySeat &^ t.done
		}
	}
}
