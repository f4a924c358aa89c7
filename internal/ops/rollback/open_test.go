package rollback

import (
	"testing"

	"keelstone.example/keelstone/test/known"
)

// See journal/bugs/clock-step-stops-a-running-network.md.
func TestOpenRoundsGoOnAfterEveryClockStepsBesideADeadSeat(t *testing.T) {
	known.Skip(t)
	n := newNetwork(t, 1, true)
	n.Node("certifier-6").Crash()
	n.wantRounds(3)
	for _, node := range n.nodes {
		n.wakings[node.Name]++ // as a node counts a step of ten seconds
	}
	n.wantRounds(3)
}
