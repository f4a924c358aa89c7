package dispatch

import (
	"testing"
	"time"
)

func TestStallIsRiddenOutButAnOverloadKeepsTheQueueShort(t *testing.T) {
	p := pipe{open: true}
	for _, step := range []struct {
		now, waited time.Duration
		want        bool
	}{
		{10 * time.Second, time.Second, false},
		{11 * time.Second, 2 * time.Second, true},
		{12 * time.Second, 200 * time.Millisecond, true},
		{13 * time.Second, 50 * time.Millisecond, false},
		{14 * time.Second, time.Second, false},
	} {
		p.waiting = []waiter{{since: step.now - step.waited}}
		if p.clogged(step.now) != step.want {
			t.Errorf("at %v, after a wait of %v: clogged is not %v", step.now, step.waited, step.want)
		}
	}
}
