package aggregator

import (
	"testing"
	"time"
)

// load runs rounds on a machine whose delay reaches the limit at capacity, and
// returns what the last round admitted.
func load(t *throttle, now *time.Duration, rounds, offered, capacity int) (admitted int) {
	for range rounds {
		admitted = 0
		for range 100 {
			if *now += 10 * time.Millisecond; t.allows(*now) {
				t.charge(offered / 100)
				admitted += offered / 100
			}
		}
		t.observe(admitted, time.Duration(maxStrain*float64(time.Second)*float64(admitted)/float64(capacity)), time.Second)
	}
	return admitted
}

func TestThrottleSettlesAtCapacityAndRecovers(t *testing.T) {
	var now time.Duration
	throttle := newThrottle(defaultMaxRate, now)
	if got := load(&throttle, &now, 10, 600_000, 200_000); got < 170_000 || got > 220_000 {
		t.Fatalf("admitted %d a round, with capacity for 200,000", got)
	}
	if got := load(&throttle, &now, 10, 350_000, 1_000_000); got != 350_000 {
		t.Fatalf("admitted %d of 350,000 once there was room", got)
	}
}

func TestOneSlowRoundRefusesNothing(t *testing.T) {
	var now time.Duration
	throttle := newThrottle(defaultMaxRate, now)
	throttle.observe(150_000, 5*time.Second, time.Second)
	if throttle.rate != defaultMaxRate {
		t.Fatalf("the rate fell to %.0f", throttle.rate)
	}
}
