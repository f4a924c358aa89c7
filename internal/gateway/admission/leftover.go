package admission

import "time"

// leftover gives one kind of request the room that others leave. Nothing shows whose requests
// take the time, so the rate falls quickly while the others are refused, and grows again in calm.
type leftover struct {
	bucket
	admitted float64 // in a second, over the last few signs
	taken    float64 // since the last
	calm     int     // signs since others were short of room
}

// leftoverFall is what one sign of shortage leaves of the rate.
const leftoverFall = 0.8

func (l *leftover) take(now time.Duration, requests float64) {
	l.taken += requests
	l.charge(now, requests)
}

// observe takes whether others are short of room, and the least that the rate may then be.
func (l *leftover) observe(short bool, least float64, interval time.Duration) {
	l.admitted, l.taken = leftoverFall*l.admitted+(1-leftoverFall)*l.taken/interval.Seconds(), 0
	l.calm = countWhile(!short, l.calm)
	if short {
		l.rate = max(leftoverFall*min(l.rate, l.admitted), least, minRate)
	} else {
		l.rate *= 1 + max(float64(l.calm-samples), 1)/samples // ever faster after a round, so that it is gone in two
	}
}
