package admission

import (
	"math"
	"time"
)

// leftover gives wasteful requests the room that others leave. Nothing shows whose requests take a
// shard's time, so the rate falls quickly while others are refused, and grows again in calm.
type leftover struct {
	bucket
	admitted average
	calm     int // signs since others were short of room
}

const (
	// leftoverFall is what one sign of shortage leaves of the rate.
	leftoverFall = 0.8
	// leftoverBurst is how far ahead of that rate they may be admitted.
	leftoverBurst = 25 * time.Millisecond
)

func (l *leftover) hasRoom(now time.Duration) bool { return l.lead(now) <= leftoverBurst }

func (l *leftover) take(requests float64) {
	l.admitted.count += requests
	l.ahead += requests
}

func (l *leftover) observe(now time.Duration, short bool, interval time.Duration) {
	l.admitted.observe(interval, samples/4)
	l.calm++
	rate := l.rate * (1 + max(float64(l.calm-samples), 1)/samples) // ever faster after a round, so that it is gone in two
	if short {
		l.calm, rate = 0, max(leftoverFall*min(l.rate, l.admitted.rate), minRate)
	}
	l.setRate(now, min(rate, math.MaxInt32), time.Second)
}

// average is the rate of something, over the last few signs.
type average struct {
	rate  float64 // in a second
	count float64 // since the last sign
}

func (a *average) observe(interval time.Duration, signs float64) {
	a.rate, a.count = a.rate+(a.count/interval.Seconds()-a.rate)/signs, 0
}
