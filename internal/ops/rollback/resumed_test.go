package rollback

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// That replica may have the only copy of an accepted spend.
func TestTheWordOnCopiedSeatsGivesUpNoReplicaThatItDoesNotName(t *testing.T) {
	const silent = "aggregator-1-0"
	n := newNetwork(t, 1, false)
	for _, node := range n.nodes {
		node.Crash()
	}
	for i, node := range n.nodes {
		n.copied[node.Name] = i < roster.Seats
		node.Restart()
	}
	n.Run(3 * time.Second)
	n.Node(silent).Crash()
	n.giveWord()
	hasLeader := func() bool { return n.replicas["aggregator-1-1"].Leader() || n.replicas["aggregator-1-2"].Leader() }
	if n.RunUntil(8*time.Second, hasLeader) || !strings.Contains(n.reasons(), silent+" did not answer yet. If") {
		t.Fatalf("its shard has a leader: %v. %s", hasLeader(), n.reasons())
	}
	if n.giveWord(); !n.RunUntil(10*time.Second, hasLeader) {
		t.Fatalf("a word that names it does not help: %s", n.reasons())
	}
}
