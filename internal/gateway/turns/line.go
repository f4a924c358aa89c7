package turns

import (
	"math"
	"time"
)

const (
	// The head's speed is averaged over speedMemory. The best that it has been fades over bestMemory.
	speedMemory, bestMemory = 5 * time.Second, time.Minute
	// A line that is younger than this has yet to show its speed, which may be twice the estimate.
	youngFor = 3 * speedMemory
	// maxRuns bounds the earlier runs whose tickets are honoured.
	maxRuns = 64
)

// line is the numbers that have been given out and not yet called.
type line struct {
	run              uint16
	last, lastPassed uint32
	// waiting is how far the head is behind last.
	waiting float64
	// speed and best are in numbers a second.
	speed, best float64
	// age is how long it has been since it was empty.
	age time.Duration
	// offsets turns the numbers of earlier runs into those of this one.
	offsets map[uint16]uint32
}

// move passes up to so many numbers in so long.
func (l *line) move(numbers float64, took time.Duration) {
	numbers = min(numbers, l.waiting)
	if l.waiting, l.age = l.waiting-numbers, l.age+took; l.waiting < 1 {
		l.age = 0
	}
	l.speed += (numbers/took.Seconds() - l.speed) * min(took.Seconds()/speedMemory.Seconds(), 1)
	l.best = max(l.best*math.Exp(-took.Seconds()/bestMemory.Seconds()), l.speed)
}

// timeFor returns how long the head is likely to take over so many numbers, and the least that it may.
// It is taken to move by at least usual in a second. A stall says little of the minutes to come.
func (l *line) timeFor(numbers, usual float64) (likely, least time.Duration) {
	likely, least = durationOf(numbers/max(l.speed, l.best/2, usual)), durationOf(numbers/max(l.best, usual))
	if l.age < youngFor {
		least /= 2
	}
	return likely, least
}

// join gives out a place at the end, or one that has passed the line and so leaves no gap in it.
func (l *line) join(passed bool) place {
	if passed {
		l.lastPassed++
		return place{l.run, l.lastPassed, true}
	}
	l.last, l.waiting = l.last+1, l.waiting+1
	return place{l.run, l.last, false}
}

// behind returns how many numbers have been given out since this one.
func (l *line) behind(p place) float64 {
	if p.passed {
		return l.waiting
	}
	return float64(int32(l.last - p.number - l.offsets[p.run]))
}

// ahead returns how many numbers must be called before this one. It is negative once its own has been.
func (l *line) ahead(p place) float64 { return l.waiting - l.behind(p) - 1 }

// adopt rebuilds, from a ticket, the line that a restart has forgotten. The first
// holder to come back is taken to be at the head, as most who knock are near it.
func (l *line) adopt(t ticket) {
	if t.run == l.run || t.passed {
		return
	}
	if _, known := l.offsets[t.run]; !known {
		if l.offsets == nil || len(l.offsets) == maxRuns {
			l.offsets = map[uint16]uint32{}
		}
		l.offsets[t.run] = l.last - uint32(l.waiting) - t.number
	}
	if missing := float64(t.followers) - l.behind(t.place); missing > 0 {
		l.last, l.waiting = l.last+uint32(missing), l.waiting+missing
	}
}
