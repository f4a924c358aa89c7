package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Seats 0 and 1 miss a split. Then all else goes back to before it: the parent's replicas, two liars, and three honest seats, which know it.
func TestASplitThatOnlyFiveSeatsKnowOfIsQuickAndOutlastsThreeRestores(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.certify(1, 5)
	before, backups := n.View(), map[*simloop.Node]*disk.Mem{}
	old := slices.DeleteFunc(slices.Clone(n.Nodes()), func(node *simloop.Node) bool { return node == n.gateway })
	for _, node := range old {
		backups[node] = node.Disk.Clone()
	}
	n.Node("certifier-0").Kill()
	n.Node("certifier-1").Kill()
	began, children := n.Elapsed(), n.startSplit()
	for len(n.cut) == 1 && n.Elapsed()-began < 10*time.Second {
		n.expect(wire.Bound, n.offer(n.fresh(5)...))
	}
	if len(n.cut) != 2 {
		t.Fatal("the split waits for the silent seats")
	}

	for _, child := range children {
		n.Node(child.Name).Kill()
	}
	for _, seat := range n.Roster.Certifiers()[4:] {
		n.Node(seat.Name).Boot = func(env loop.Env) (loop.Handler, error) {
			return certifier.Start(env, certifier.Config{Standing: &shardtest.SeatData{Doubtful: true}})
		}
	}
	for _, node := range old {
		node.Crash()
	}
	n.Run(time.Second)
	for _, node := range old {
		node.Disk, node.View = backups[node], before
		node.Restart()
	}
	if n.RunUntil(time.Minute, func() bool {
		return slices.ContainsFunc(before.Roster.Replicas(0), func(id roster.Node) bool { return n.replica(id.Name).Leader() })
	}) {
		t.Fatal("the parent has a leader that knows of no split")
	}
}
