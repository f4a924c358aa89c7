package flow

import (
	"testing"
	"time"
)

// The leader has replayed one round. Then come the spends that the switch held up, and the usual ones.
func TestTheTrafficThatANewProgramInheritsIsNoFlood(t *testing.T) {
	const rate, perPulse = 100_000, 100_000 / 8
	floods := func(inherits bool) bool {
		g, now := new(Gauges), 500*time.Millisecond
		if inherits {
			g.Inherit(rate, time.Second, 0)
		}
		g.NoteRound(rate, time.Second, now)
		c, queued := NewController(Limits{}, time.Second, g, now), 0
		for offered := 3 * rate / 2; now < 1500*time.Millisecond; now, offered = now+PulseEvery, perPulse {
			reviewed(c, Load{Queued: queued}, now, now)
			allowed, _ := c.Admit(0, offered, 0, now)
			c.Settle(allowed, allowed, now)
			queued += allowed
			if allowed < offered || c.TakeNotice(now).Share > 0 {
				return true
			}
		}
		return false
	}
	if with, without := floods(true), floods(false); with || !without {
		t.Errorf("spends are turned away: %t with the traffic inherited, and %t without", with, without)
	}
}
