package node

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestWhatStrangersHoldEarnsAGatewayNoRoomForGarbage(t *testing.T) {
	const live = 384 << 20
	if room := live * garbagePercent(roster.Gateway, live, live) / 100; room > garbageBudget {
		t.Errorf("a heap of strangers' connections may gather %d MiB of garbage", room>>20)
	}
	if percent := garbagePercent(roster.Gateway, live, 0); percent != 400 {
		t.Errorf("a heap of waiting calls may grow by %d%%", percent)
	}
}
