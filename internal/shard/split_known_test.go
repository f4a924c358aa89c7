package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// The two silent seats may be behind a cut, with the old roster. If three others were restored
// there while their last round is recent, they would serve the parent as if it had never split.
func TestASplitThatOnlyFiveSeatsKnowOfWaitsAndRefusesNothing(t *testing.T) {
	t.Parallel()
	for silent := range 3 {
		n := newNetwork(t, 1)
		n.certify(1, 5)
		for _, seat := range n.Roster.Certifiers()[:silent] {
			n.Node(seat.Name).Kill()
		}
		began, silence := n.Elapsed(), fence.Silence(n.Network.RoundLength)
		n.startSplit()
		for len(n.cut) == 1 && n.Elapsed()-began < 2*silence {
			n.expect(wire.Bound, n.offer(n.fresh(5)...))
		}
		if took := n.Elapsed() - began; len(n.cut) != 2 || took >= silence != (silent == 2) || took > silence+10*time.Second {
			t.Errorf("with %d seats silent, there are %d shards after %v", silent, len(n.cut), took)
		}
	}
}
