package flow

import (
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/shard/meters"
)

const (
	// flightTime is how long a step may take, from its start until five
	// certifiers have checked it, beyond what the distance to them takes. It is
	// about how late an overloaded shard's slice is.
	flightTime = 200 * time.Millisecond
	// lostAfter is when a step that has had no answer stops taking up room.
	lostAfter = 4 * time.Second

	// rateMemory is about how much waiting the rate is an average over.
	rateMemory = time.Second

	// The window, in weight.
	minWindow   = 512
	firstWindow = 16384
	maxGrowth   = 4 // at each step that is checked
)

// window is how much weight may be on its way through the leader's cores, its
// link and the certifiers at once: what they get through in flightTime. It does
// not know which of those is slowest, and need not.
type window struct {
	size     int
	flights  []flight // oldest first
	distance distance

	// Lately, so much weight has landed in so many seconds of waiting for it.
	landed, waited float64
	lastLanding    time.Duration
}

// flight is a step that is still waited for.
type flight struct {
	name    wire.StepDone
	cut     uint64 // the log index that it reaches
	weight  int
	load    int  // its weight and all that was ahead of it
	least   bool // the window could not have been smaller
	start   time.Duration
	checked ballot.Seats
	fifth   time.Duration // when five had; 0 until then
}

// newWindow starts from the weight a second that the shard has lately certified.
func newWindow(recent float64) window {
	size := max(firstWindow, int(2*recent*flightTime.Seconds()))
	return window{size: size, landed: float64(size), waited: flightTime.Seconds()}
}

func (w *window) allowed() time.Duration { return flightTime + w.distance.roundTrip() }

// rate is the weight a second that steps get through while there are any. It is
// steadier than the size, which follows each stall.
func (w *window) rate(now time.Duration) float64 {
	if len(w.flights) == 0 {
		return w.landed / w.waited
	}
	return w.landed / (w.waited + w.waitFor(&w.flights[0], now))
}

// waitFor is the seconds for which a flight has been the one that others wait for.
func (w *window) waitFor(f *flight, now time.Duration) float64 {
	return max(now-max(f.start+w.distance.roundTrip(), w.lastLanding), time.Millisecond).Seconds()
}

// step is the most that one step should weigh. Two are in flight, so that the
// link is not idle while one is built or checked.
func (w *window) step() int { return w.size / 2 }

func (w *window) load() (weight int) {
	for i := range w.flights {
		weight += w.flights[i].weight
	}
	return weight
}

func (w *window) room() int { return w.size - w.load() }

func (w *window) fits(weight int) bool { return weight <= w.room() || len(w.flights) == 0 }

func (w *window) launch(name wire.StepDone, cut uint64, weight int, now time.Duration) {
	least := w.size == minWindow && weight <= wire.MaxEntrySpends
	w.flights = append(w.flights, flight{name: name, cut: cut, weight: weight, load: w.load() + weight, least: least, start: now})
}

// review lands the steps that five certifiers have done, with those awaited, and
// shrinks the window as soon as the oldest of the rest is late.
func (w *window) review(awaited ballot.Seats, now time.Duration) {
	for len(w.flights) > 0 && w.flights[0].checked.Quorum() && awaited&^w.flights[0].checked == 0 {
		w.land(&w.flights[0], now)
		w.flights = w.flights[1:]
	}
	if len(w.flights) > 0 && now-w.flights[0].start > w.allowed() {
		w.size = min(w.size, w.measure(&w.flights[0], now))
	}
	w.flights = slices.DeleteFunc(w.flights, func(f flight) bool { return now-f.start > lostAfter })
}

// measure is the window that a flight which ended now would call for.
func (w *window) measure(f *flight, now time.Duration) int {
	growth := flightTime.Seconds() / max(now-f.start-w.distance.roundTrip(), time.Millisecond).Seconds()
	return max(int(float64(f.load)*min(growth, maxGrowth)), minWindow)
}

// done counts a certifier's word for a step and those sent before it.
func (w *window) done(seat int, m *wire.StepDone, now time.Duration) {
	last := slices.IndexFunc(w.flights, func(f flight) bool { return f.name == *m })
	for i := range last + 1 {
		f := &w.flights[i]
		if f.checked.Add(seat); f.fifth == 0 && f.checked.Quorum() {
			f.fifth = now
		}
	}
}

// land takes the time of a step that five certifiers have checked. One that was
// in time cannot shrink the window, as it may have had little to carry.
func (w *window) land(f *flight, now time.Duration) {
	took := now - f.start
	w.distance.noteStep(took, f.least && took > w.allowed(), now)
	if size := w.measure(f, now); size > w.size || took > w.allowed() {
		w.size = size
	}
	wait := w.waitFor(f, now)
	kept := math.Exp(-wait / rateMemory.Seconds())
	w.landed, w.waited, w.lastLanding = w.landed*kept+float64(f.weight), w.waited*kept+wait, now
	meters.StepSeconds.Observe(took.Seconds())
}
