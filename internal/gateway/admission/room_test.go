package admission

import (
	"math"
	"testing"
	"time"
)

// call plays some rounds of a line at which as many come as it has room for, up to most a second.
func (l *line) call(rounds int, most float64, pressed func(sign int) bool) {
	const interval, capacity = time.Second / samples, 10_000
	for sign := range rounds * samples {
		l.called.count, l.idle = min(l.Pace, most)*interval.Seconds(), 0
		l.observe(capacity, max(l.called.rate, minRate), math.Inf(1), pressed(sign), interval)
	}
}

// busyLine has been calling 4,000 phones a second.
func busyLine() *line {
	l := &line{ceiling: math.Inf(1)}
	l.call(30, 4000, never)
	return l
}

func never(int) bool { return false }

func TestALineThatKeepsGivingWayDoesNotTakeThatForItsPace(t *testing.T) {
	l := busyLine()
	l.call(8, 4000, func(sign int) bool { return sign%(2*samples) < 3*samples/2 })
	if l.ceiling < 1800 || l.ceiling > 2400 {
		t.Errorf("four cuts have left %.0f of 4,000", l.ceiling)
	}
}

func TestALinesCeilingRisesOnlyWhileItIsUsed(t *testing.T) {
	l := busyLine()
	l.call(1, 4000, func(sign int) bool { return sign < samples/2 })
	l.call(2, 1000, never)
	cut := l.ceiling
	if l.call(10, 1000, never); l.ceiling != cut {
		t.Errorf("with few at hand it rose from %.0f to %.0f", cut, l.ceiling)
	}
	if l.call(10, math.Inf(1), never); l.Pace < 4000 {
		t.Errorf("with a crowd, the pace is back to only %.0f", l.Pace)
	}
}

func TestALineThatGivesWayToAJamKeepsAQuarterOfItsPace(t *testing.T) {
	l := busyLine()
	l.call(60, 4000, func(sign int) bool {
		if l.notePackets(true); l.Jammed != (sign+1 >= samples/2) {
			t.Fatalf("after %d signs of a full socket, Jammed is %v", sign+1, l.Jammed)
		}
		return true
	})
	if l.Pace < 900 || l.Pace > 1000 {
		t.Errorf("a minute's jam has left %.0f of 4,000", l.Pace)
	}
	if l.notePackets(false); l.Jammed {
		t.Error("the jam has outlasted the full socket")
	}
}
