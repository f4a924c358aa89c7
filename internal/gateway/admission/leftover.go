package admission

import (
	"math"
	"time"
)

// leftover gives one kind of request the room that others leave. Nothing shows whose requests take
// the time, so the rate falls quickly while others are refused, and grows again in calm.
type leftover struct {
	bucket
	burst    time.Duration // by which they may be admitted ahead of the rate
	admitted average
	calm     int // signs since others were short of room
}

// leftoverFall is what one sign of shortage leaves of the rate.
const leftoverFall = 0.8

func newLeftover(burst time.Duration) leftover {
	return leftover{bucket: bucket{rate: math.Inf(1)}, burst: burst}
}

func (l *leftover) hasRoom(now time.Duration) bool { return l.lead(now) <= l.burst }

func (l *leftover) take(requests float64) {
	l.admitted.count += requests
	l.ahead += requests
}

// observe takes whether others are short of room, and the least that the rate may then be.
func (l *leftover) observe(now time.Duration, short bool, least float64, interval time.Duration) {
	l.admitted.observe(interval, samples/4)
	l.calm++
	rate := l.rate * (1 + max(float64(l.calm-samples), 1)/samples) // ever faster after a round, so that it is gone in two
	if short {
		l.calm, rate = 0, max(leftoverFall*min(l.rate, l.admitted.rate), least, minRate)
	}
	l.setRate(now, rate, time.Second)
}
