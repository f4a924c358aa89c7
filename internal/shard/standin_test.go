package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestAReplicaThatIsLoadingPassesItsLongerLogOn(t *testing.T) {
	for _, shard := range []uint16{0, 1} {
		n := newNetwork(t, 2)
		n.certifyIn(shard, 2)
		leader := n.leader(shard)
		followers := roster.Except(n.Roster.Replicas(shard), leader)
		short, loading := followers[0].Name, followers[1].Name
		n.Node(short).Kill()
		n.certifyIn(shard, 1)
		r := n.replica(loading)
		n.withholdLeaves(loading)
		r.loader.ReloadPast(r.ledger.Round(), "a test")
		n.Node(leader).Kill()
		n.Node(short).Restart()
		n.Run(6 * time.Second)
		if r.ledger.Loaded() {
			t.Fatal("the load was too quick")
		}
		if n.replica(short).term == nil {
			t.Fatalf("with two replicas up, shard %d has no leader that serves", shard)
		}
		n.certifyIn(shard, 1)
	}
}
