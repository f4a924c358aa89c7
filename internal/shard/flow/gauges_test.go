package flow

import (
	"testing"
	"time"
)

func TestSeatsSyncsCountAsDistanceOnlyIfFiveMustWaitForThem(t *testing.T) {
	for _, c := range []struct {
		name       string
		seats      int
		says, want time.Duration
	}{
		{"three slow seats", 3, 500 * ms, time.Second},
		{"two liars", 2, time.Hour, 20 * ms},
		{"two liars who say less than nothing", 2, -time.Hour, 20 * ms},
		{"three disks that hang", 3, time.Hour, 2 * maxDoubt},
	} {
		var marks, steps Gauges
		for seat := range 7 {
			took := 10 * ms
			if seat < c.seats {
				took = c.says
			}
			marks.NoteSyncs(seat, took, 0)
			steps.NoteSyncs(seat, 0, took)
		}
		if marks.markDistance() != c.want || steps.Distance() != c.want || marks.Distance() != 0 || steps.markDistance() != 0 {
			t.Errorf("%s: a mark takes %v and a step %v, want %v", c.name, marks.markDistance(), steps.Distance(), c.want)
		}
	}
}
