package aggregator

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/ballot"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const everySeat = ballot.Seats(1<<proof.CommitteeSize - 1)

// stragglers holds back steps for the sixth and seventh certifiers.
//
// A header needs five certifiers that each hold every shard's slice. If each
// leader kept pace with its own quickest five, full links would leave a different
// two behind for each shard, and no five could vote. So a leader waits for one
// that is more than flightTime behind the fifth, unless a round has been
// certified without it and it has not caught up since.
type stragglers struct {
	steps   []trail // of slices that are not over, oldest first
	excused ballot.Seats
}

type trail struct {
	slice *slice
	step  uint8
	done  ballot.Seats
	fifth time.Duration // when five had done it; 0 until then
}

func (t *trail) overdue(now time.Duration) bool { return t.fifth != 0 && now-t.fifth > flightTime }

func (s *stragglers) follow(sl *slice) {
	s.steps = slices.DeleteFunc(s.steps, func(t trail) bool { return t.slice.over.Load() })
	s.steps = append(s.steps, trail{slice: sl, step: sl.label.Step})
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

// awaited reports whether one is too far behind for another step.
func (s *stragglers) awaited(now time.Duration) bool {
	return slices.ContainsFunc(s.steps, func(t trail) bool {
		return t.overdue(now) && t.done|s.excused != everySeat && !t.slice.over.Load()
	})
}

// excuse stops waiting for those that a slice was certified without.
func (s *stragglers) excuse(certified *slice, now time.Duration) {
	for i := range s.steps {
		if t := &s.steps[i]; t.slice == certified && t.overdue(now) {
			s.excused |= everySeat &^ t.done
		}
	}
}
