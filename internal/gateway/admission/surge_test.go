package admission_test

import (
	"math"
	"testing"
	"time"
)

func TestAShortQueueThatComesWithACrowdIsActedOnInHalfARound(t *testing.T) {
	const usual, late = 60 * time.Millisecond, 90 * time.Millisecond
	calm, crowd := traffic{200, 0, usual}, traffic{800, 100, late}
	for name, c := range map[string]struct {
		before    traffic
		beforeFor time.Duration
		then      []traffic
		full      bool
	}{
		"a surge":                    {calm, 3 * time.Second, []traffic{crowd}, true},
		"a crowd from far away":      {calm, 3 * time.Second, []traffic{calm, crowd}, false},
		"a crowd that loses nothing": {calm, 3 * time.Second, []traffic{{800, 20, late}}, false},
		"a round's proofs":           {traffic{700, 0, usual}, 3 * time.Second, []traffic{crowd}, false},
		"a slow start":               {traffic{800, 0, usual}, 300 * time.Millisecond, []traffic{crowd}, false},
	} {
		o := observer{Controller: newController()}
		o.carryFor(c.beforeFor, c.before)
		if rate := o.carryFor(500*time.Millisecond, c.then...); math.IsInf(rate, 1) == c.full {
			t.Errorf("%s: the rate is %.0f", name, rate)
		}
	}
}
