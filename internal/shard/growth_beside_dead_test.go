package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/store/genesis"
)

func TestAShardThatGrowsBesideTwoDeadSeatsOutlastsAReplica(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.certify(1, 5)
	for _, seat := range n.Roster.Certifiers()[:2] {
		n.Node(seat.Name).Kill()
	}
	old := n.follower(0)
	for _, node := range n.Grow(0) {
		n.addReplica(node.Name, genesis.Generated{})
	}
	n.Run(3 * time.Second)
	n.Node(old).Kill()
	began := n.Elapsed()
	n.await("a spend has its outcome", n.offer(n.fresh(1)...), answered)
	if took := n.Elapsed() - began; took >= 5*time.Second {
		t.Errorf("with four replicas of five running, a spend took %v", took)
	}
}
