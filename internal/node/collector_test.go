package node

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestRoomForGarbageFollowsTheLoad(t *testing.T) {
	var gauge garbageGauge
	total := int64(4 << 30) // the heap's reserve counts as allocated
	after := func(ticks int, each int64) (room int64) {
		for range ticks {
			total += each
			room = gauge.room(total)
		}
		return room
	}
	idle, peak, lull, idleAgain := after(4, 1<<18), after(1, 32<<20), after(8, 0), after(400, 1<<18)
	if idle != minGarbage || peak != garbageBudget || lull < garbageBudget*9/10 || idleAgain != minGarbage {
		t.Errorf("MiB: %d when idle, %d at a peak, %d in a lull, and %d long after", idle>>20, peak>>20, lull>>20, idleAgain>>20)
	}
}

func TestWhatStrangersHoldEarnsAGatewayNoRoomForGarbage(t *testing.T) {
	const live = 384 << 20
	if room := live * garbagePercent(roster.Gateway, live, live, garbageBudget) / 100; room > garbageBudget {
		t.Errorf("a heap of strangers' connections may gather %d MiB of garbage", room>>20)
	}
	if percent := garbagePercent(roster.Gateway, live, 0, garbageBudget); percent != 400 {
		t.Errorf("a heap of waiting calls may grow by %d%%", percent)
	}
}
