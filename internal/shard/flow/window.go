package flow

import (
	"slices"
	"time"
)

const (
	// flightTime is how long a step may take, from its start until five seats
	// have attested it, beyond what the distance to them takes.
	flightTime = 200 * time.Millisecond

	minWindow     = 512    // weight
	firstRate     = 80_000 // weight a second, until steps show otherwise
	overheadSteps = 3      // in a row that are smallest and late, before their time counts as overhead
	maxGrowth     = 4      // at each step that is attested
)

// window is how much weight may be on its way through the leader's cores, its
// link and the certifiers at once: what they get through in flightTime. It does
// not know which of those is slowest, and need not.
//
// Only five verified attestations take a step out of it. Liars can therefore not
// make a leader outrun the honest seats, and no slow seat is ever waited for.
type window struct {
	rate     float64   // weight a second
	flights  []*Flight // oldest first
	attested recent
	shown    float64 // attested, at the last review
	// pace is the rate of the latest step, if that was large and slow enough to show a limit. Else it is zero.
	pace float64

	// A step may take time that depends neither on its size nor on the distance,
	// such as a read from a slow disk. No window cures that, so once even the
	// smallest steps are late, the quickest of them is allowed for.
	overhead  time.Duration
	leastLate []time.Duration // what those in a row took
}

// Flight is a step that waits for its attestations.
type Flight struct {
	weight  int
	load    int  // its weight and all that was ahead of it
	least   bool // the window could not have been smaller
	stalled bool // five seats fell silent while it waited, so its time shows no rate
	start   time.Duration
	since   time.Duration // the oldest of its load began
}

// size is never below twice what has lately been attested in flightTime. One step that was held
// up by other work says little, and the small steps that would follow it cost more for each spend.
func (w *window) size() int { return max(int(max(w.rate, 2*w.shown)*flightTime.Seconds()), minWindow) }

func (w *window) load() (weight int) {
	for _, f := range w.flights {
		weight += f.weight
	}
	return weight
}

func (w *window) room() int { return w.size() - w.load() }

func (w *window) fits(weight int) bool { return weight <= w.room() || len(w.flights) == 0 }

// age is how long the oldest step has been waited for.
func (w *window) age(now time.Duration) time.Duration {
	if len(w.flights) == 0 {
		return 0
	}
	return now - w.flights[0].start
}

// measure returns the rate that a flight which ended now would show, and whether it is late.
func (f *Flight) measure(distance, now time.Duration) (rate float64, late bool) {
	took := max(now-f.start-distance, flightTime/maxGrowth)
	return float64(f.load) / took.Seconds(), took > flightTime
}

// review lowers the rate as soon as the oldest step is late.
func (w *window) review(distance, now time.Duration) {
	w.shown = w.attested.at(now)
	if len(w.flights) > 0 {
		if rate, late := w.flights[0].measure(distance, now); late && !w.flights[0].stalled {
			w.rate = min(w.rate, rate)
		}
	}
}

func (w *window) stall() {
	for _, f := range w.flights {
		f.stalled = true
	}
}

func (w *window) remove(f *Flight) {
	w.flights = slices.DeleteFunc(w.flights, func(other *Flight) bool { return other == f })
}

// noteOverhead takes the time of each step that lands.
func (w *window) noteOverhead(took time.Duration, leastAndLate bool) {
	w.overhead = min(w.overhead, took)
	if !leastAndLate {
		w.leastLate = nil
		return
	}
	w.leastLate = append(w.leastLate, took)
	if len(w.leastLate) == overheadSteps {
		w.overhead, w.leastLate = slices.Min(w.leastLate), nil
	}
}

// distance is the time that any step takes, however small.
func (c *Controller) distance() time.Duration { return max(c.gauges.Distance(), c.window.overhead) }

// allowed is how long a step may take.
func (c *Controller) allowed() time.Duration { return flightTime + c.distance() }

// Capacity is the weight a second that the window lets through.
func (c *Controller) Capacity() float64 {
	return min(c.window.rate*flightTime.Seconds()/c.allowed().Seconds(), float64(c.limits.MaxRate))
}

// Launch takes a step that is starting.
func (c *Controller) Launch(weight int, now time.Duration) *Flight {
	w := &c.window
	f := &Flight{weight: weight, load: w.load() + weight, least: w.size() == minWindow, start: now, since: now}
	if len(w.flights) > 0 {
		f.since = w.flights[0].start
	}
	w.flights = append(w.flights, f)
	c.schedule.stepped, c.schedule.hurry = now, false
	return f
}

// Overdue reports whether a step that began at start has waited longer than it should.
func (c *Controller) Overdue(start, now time.Duration) bool { return now-start > c.allowed() }

// Land takes a step that five seats have attested. One that was in time cannot
// lower the rate, as it may have had little to carry.
func (c *Controller) Land(f *Flight, now time.Duration) {
	w := &c.window
	rate, late := f.measure(c.distance(), now)
	if late && !f.stalled {
		w.rate = rate
	} else if !late {
		// What was ahead of it may have been nearly done, so beyond the first guess that counts from its own start.
		took := max(now-f.since-c.distance(), flightTime/maxGrowth)
		w.rate = max(w.rate, float64(f.load)/took.Seconds(), min(rate, firstRate))
	}
	w.pace = 0
	if !f.stalled && f.load >= 4*minWindow && now-f.start-c.distance() > flightTime/2 {
		w.pace = rate
	}
	w.noteOverhead(now-f.start, f.least && late)
	w.attested.add(f.weight, now)
	w.remove(f)
}

// Lose takes the steps, oldest first, that a round went on without. Their spends
// have missed one round already, so they go again at once.
func (c *Controller) Lose(lost []*Flight, now time.Duration) {
	c.schedule.hurry = true
	if len(lost) == 0 {
		return
	}
	c.window.review(c.distance(), now)
	for _, f := range lost {
		c.window.remove(f)
	}
	c.NoteLastStep(2 * (now - lost[0].start)) // all that is known is that it takes longer
}
