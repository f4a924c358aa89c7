package shard

import (
	"testing"
	"time"
)

// Its syncs and probes end between the pauses, so they look as quick as ever.
func TestALeaderThatRunsAQuarterOfTheTimeYieldsWithinASecond(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.waits(3)
	starved := n.leader(0)
	for range 10 {
		n.Node(starved).Pause()
		n.Run(75 * time.Millisecond)
		n.Node(starved).Resume()
		n.Run(25 * time.Millisecond)
	}
	if leader := n.leader(0); leader == starved || leader == "" {
		t.Fatalf("%q leads", leader)
	}
}
