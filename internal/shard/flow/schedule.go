package flow

import (
	"cmp"
	"time"
)

// A leader does not wait for a round to close. It takes a step when half the
// time to the close has passed, and again and again, so that the close leaves
// only a small last step. Equal steps would cost more: small ones share fewer paths.
// These are the longest and shortest gaps, as divisors of a round.
const longestGap, shortestGap = 2, 12

// steadyWithin is how far the latest last steps may be from the usual one, and still be put down to chance.
const steadyWithin = 60 * time.Millisecond

// schedule is when a leader takes its steps.
type schedule struct {
	stepped   time.Duration    // the latest began
	hurry     bool             // the next is not to wait for its time
	lastSteps [2]time.Duration // how long the last steps of the latest slices took
	usual     time.Duration    // and those of the last several, of which a slow one counts for little
	cosigning roundTrip        // from asking the followers about a step to the first signature
}

// lastStep ignores one slow one.
func (s *schedule) lastStep() time.Duration { return min(s.lastSteps[0], s.lastSteps[1]) }

// Slot is a round's timetable, by the leader's clock.
type Slot struct {
	Closed bool
	// Close is when the round closed, or is expected to. One that is open and
	// Overdue is expected to close at any moment.
	Close, Overdue time.Duration
	// Patience is how long after that it is sure to wait for last steps.
	Patience time.Duration
}

// Waiting is what a slice's next step would take.
type Waiting struct {
	Weight int
	Full   bool // more waits behind it
	Splits bool // it ends in a split, which no step can follow
	// MaySkip says that the slice has no step yet, and that a later round is in time for its spends.
	MaySkip bool
}

// Move is what a leader should do next.
type Move int

// The moves.
const (
	Wait     Move = iota
	Step          // take a step of up to StepLimit
	LastStep      // take one of up to LastStepLimit, and finish the slice
	Skip          // finish the slice empty, since no step would reach its round
)

// SliceLimit is the most that all of a slice's steps may weigh.
func (c *Controller) SliceLimit() int { return c.limits.MaxSlice }

// StepLimit is half the window, so that the link is not idle while a step is built or checked.
func (c *Controller) StepLimit() int { return c.window.size() / 2 }

// LastStepLimit is what the window has room for, as a last step cannot wait for more. At ease it is the whole window.
func (c *Controller) LastStepLimit() int {
	if c.atEase {
		return c.window.size()
	}
	return max(c.window.room(), minWindow)
}

// NoteLastStep takes the time from a slice's last step to its offer, or to the end of its Detour.
func (c *Controller) NoteLastStep(took time.Duration) {
	s := &c.schedule
	s.lastSteps, s.usual = [2]time.Duration{took, s.lastSteps[0]}, cmp.Or(s.usual, took)
	s.usual += min(took-s.usual, steadyWithin/3) / 4
}

// NoteCosigned takes a follower's signature of a step, even if that came too late for its round.
func (c *Controller) NoteCosigned(asked, now time.Duration) { c.schedule.cosigning.note(asked, now) }

// Detour is how much later than an offer a cosignature reaches the sequencer, if both
// set out together and no follower is beside the sequencer. It then crosses between sites twice.
func (c *Controller) Detour() time.Duration {
	return c.schedule.cosigning.time() - c.gauges.sequencer.time()/2
}

// forgetOutage drops the times of the last steps during an outage, and until those that it held up have landed.
// They say nothing of how long the next will take, and would have rounds passed up once it is over.
func (c *Controller) forgetOutage(now time.Duration) {
	if c.gauges.Unanswered(now) > c.distance()+maxDoubt || c.CatchingUp(now) && now-c.gauges.catchUp.ended < 2*Tick {
		clear(c.schedule.lastSteps[:])
	}
}

// reach is how long a last step of this weight would take to come before the
// sequencer: what the window says, or more if the last two both took more. It
// needs the seats and a follower, who work at the same time. The trip to the
// sequencer counts both ways, since word of the close came by it.
//
// A steady shard goes by its usual time alone. The spends that a last step leaves behind wait longest of all, so each
// one that starts early for a chance delay adds to the p99, and the round must wait for the other shards anyway.
func (c *Controller) reach(weight int) time.Duration {
	expected, seen := max(c.distance(), c.schedule.cosigning.time()), c.schedule.lastStep()
	if c.atEase && seen > 0 && (seen-c.schedule.usual).Abs() < steadyWithin {
		seen = c.schedule.usual
	} else {
		filled := min(float64(c.window.load()+weight)/float64(c.window.size()), 1)
		expected += time.Duration(filled * float64(flightTime))
	}
	return max(expected, seen+seen/4) + c.gauges.sequencer.time()
}

// LastStepAt returns when a slice that has kept up with the log takes its last step.
func (c *Controller) LastStepAt(slot Slot) time.Duration {
	return min(slot.lastBy(c.reach(0)), slot.Close)
}

func (s Slot) lastBy(reach time.Duration) time.Duration { return s.Close + s.Patience/2 - reach }

// Next returns the move for a slice. For Wait, it also returns when the last
// step will be due, or zero if only the close can make it so.
//
// The last step is timed to arrive with half the round's patience to spare. So
// a leader that is far away or overloaded takes it before the close, and no round waits for it.
func (c *Controller) Next(slot Slot, w Waiting, now time.Duration) (Move, time.Duration) {
	reach := c.reach(w.Weight)
	lastBy := slot.lastBy(reach)
	toLast := max(min(lastBy, slot.Close)-now, slot.Overdue)
	gap := min(max(toLast, c.round/shortestGap), c.round/longestGap)
	due := w.Weight >= c.limits.MinStep && now-c.schedule.stepped >= gap
	wanted := due || w.Full || c.schedule.hurry
	switch {
	case w.MaySkip && now+reach > slot.Close+slot.Patience:
		// The next round's step starts at once. While certification is slow, no close can
		// be foreseen, and a step that waited for its time would be too late for every round.
		c.schedule.hurry = true
		return Skip, 0
	case now >= lastBy, slot.Closed && !w.Full, w.Splits && c.window.fits(w.Weight):
		return LastStep, 0
	case w.Weight > 0 && wanted && c.window.fits(w.Weight):
		return Step, 0
	case slot.Closed || lastBy < slot.Close:
		return Wait, lastBy
	}
	return Wait, 0
}
