package flow

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

const (
	// Steps come when half the time to the close has passed, and again and
	// again, because small steps share fewer paths and so cost more a spend.
	// These are the longest and shortest gaps, as divisors of a round.
	longestGap, shortestGap = 2, 12
	// catchUpFor is how long a closed round may wait for a shard's backlog, if
	// it has other shards.
	catchUpFor = 150 * time.Millisecond
)

// schedule is when a leader takes its steps.
type schedule struct {
	stepped time.Duration // the latest began
	closed  time.Duration // the newest request first came
}

// NoteClose takes the close of a round, and returns until when its slice may go on taking steps.
func (c *Controller) NoteClose(onlyShard bool, now time.Duration) (finishBy time.Duration) {
	c.schedule.closed = now
	switch {
	case c.Shedding(now): // there will always be a backlog
		return now
	case onlyShard:
		return now + c.round
	}
	return now + catchUpFor
}

// OpenStep returns the most that a step should weigh while its round is open.
func (c *Controller) OpenStep(now time.Duration) int {
	return min(c.window.step(), int(c.queueLimit(now)/2))
}

// CatchUpStep is OpenStep for a round that has closed.
func (c *Controller) CatchUpStep() int { return c.window.step() }

// LastStep returns the most that a slice's last step should weigh.
func (c *Controller) LastStep() int { return max(c.window.room(), minWindow) }

// StepDue reports whether it is time for a step of this weight while its round is open.
func (c *Controller) StepDue(weight int, now time.Duration) bool {
	toClose := (c.schedule.closed + c.round - now).Abs()
	gap := min(max(toClose, c.round/shortestGap), c.round/longestGap)
	return weight >= c.limits.MinStep && now-c.schedule.stepped >= gap
}

// Fits reports whether the window has room for a step.
func (c *Controller) Fits(weight int) bool { return c.window.fits(weight) }

// NoteStep takes a step that is starting, and reports whether the window waits
// for it. It need not for a small slice of one step.
func (c *Controller) NoteStep(name wire.StepDone, cut uint64, weight int, more bool, now time.Duration) (paced bool) {
	c.schedule.stepped = now
	alone := !more && name.Step == 0
	paced = !alone || weight > minWindow || weight > 0 && len(c.window.flights) > 0
	if paced {
		c.window.launch(name, cut, weight, now)
	}
	return paced
}

// NoteDone takes a certifier's word that it has checked a step.
func (c *Controller) NoteDone(seat int, m *wire.StepDone, now time.Duration) {
	c.window.done(seat, m, now)
}

// Review brings the window up to date. certified is the log index of the applied cut.
func (c *Controller) Review(certified uint64, now time.Duration) {
	c.stragglers.excuse(c.window.flights, certified, now)
	c.window.review(c.stragglers.awaited(now), now)
}

// NoteStragglers takes the sequencer's word that a round waits for some certifiers to get our slice.
func (c *Controller) NoteStragglers(now time.Duration) {
	begun := c.stragglers.heed(now)
	if begun {
		c.window.size = minWindow // it was measured without them
	}
}

// Probe returns the echo to send to the certifiers, or nil while the last may yet be answered.
func (c *Controller) Probe(now time.Duration) *wire.Echo { return c.window.distance.probe(now) }

// NoteEcho takes a certifier's answer to a probe.
func (c *Controller) NoteEcho(seat int, m *wire.Echo, now time.Duration) {
	c.window.distance.hear(seat, m, now)
	c.stragglers.heardAt[seat] = now
}
