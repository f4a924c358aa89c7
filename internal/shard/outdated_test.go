package shard

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestAShardLogsNoSplitThatTheSequencerWouldLeaveOut(t *testing.T) {
	n := newNetwork(t, 2)
	for _, node := range n.Roster.Replicas(0) {
		n.Node(node.Name).Roster = n.Roster
	}
	for _, node := range n.Split(1, 200) {
		n.addReplica(node.Name, nil)
	}
	n.Run(10 * time.Second)
	bound := n.certify(3, 60)

	for _, node := range n.Roster.Replicas(0) {
		n.Node(node.Name).Roster = nil
	}
	n.until("three shards take spends", func() bool { return len(n.cut) == 3 && n.open() })
	n.proves(n.leader(2), bound)
}

func TestALeaderThatCannotTakeTheRosterYields(t *testing.T) {
	n := newNetwork(t, 1)
	old := n.leader(0)
	n.replica(old).cfg.Outdated = func() string { return "it cannot take the roster" }
	if !n.RunUntil(3*time.Second, func() bool { return n.leader(0) != "" && n.leader(0) != old }) {
		t.Fatal("it kept the lead")
	}
	n.Run(2 * time.Minute)
	if n.leader(0) == old {
		t.Fatal("it took the lead back")
	}
}

func TestALostLogIsNotCalledALackOfRoom(t *testing.T) {
	n := newNetwork(t, 2)
	n.certify(2, 60)
	for _, node := range n.Roster.Replicas(1) {
		n.Node(node.Name).Kill()
		files := n.Node(node.Name).Disk
		for _, name := range files.Files() {
			if strings.HasPrefix(name, "log/") && files.Remove(name) != nil {
				t.Fatalf("could not remove %s", name)
			}
		}
		n.Node(node.Name).Restart()
	}
	r := n.replica(roster.AggregatorName(1, 1))
	n.until("it finds the log lost", func() bool { return r.Status().Hindrance != "" && r.log.Trouble() != nil })
	if said := r.Status().Hindrance; !strings.Contains(said, "lost") {
		t.Fatalf("it says %q", said)
	}
}
