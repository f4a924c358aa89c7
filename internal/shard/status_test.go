package shard

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

func TestReplicasStayReadyThroughAPlannedChangeOfLeader(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.Run(3 * time.Second)
	leader := n.leader(1)
	n.replica(leader).Yield()
	n.RunUntil(3*time.Second, func() bool {
		for _, node := range n.Roster.Replicas(1) {
			if r := n.replica(node.Name); !r.Ready() {
				t.Fatalf("%s is not ready: its log has caught up %v, paused %v", node.Name, r.log.CaughtUp(), r.paused())
			}
		}
		return false
	})
	if next := n.leader(1); next == leader || next == "" {
		t.Fatalf("%q leads", next)
	}
}

func TestAReplicaIsNotReadyOnceAChangeOfLeaderHasFailed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.Run(3 * time.Second)
	leader := n.leader(1)
	old := n.replica(leader)
	old.Yield()
	n.until("it steps down", func() bool { return !old.log.CaughtUp() })
	for _, node := range n.Roster.Replicas(1) {
		if node.Name != leader {
			n.Node(node.Name).Crash()
		}
	}
	if n.Run(time.Second); old.Ready() {
		t.Fatal("it is ready, a second after its shard last had a leader")
	}
}

func TestACertifierThatNoReplicaHearsIsNotReady(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	ready := func(name string) bool { return n.Node(name).Handler.(*certifier.Certifier).Status().Ready }
	n.Hook = func(p *simloop.Packet) {
		p.Drop = p.From.Name == "certifier-6" && strings.HasPrefix(p.To.Name, "aggregator")
	}
	if n.Run(10 * time.Second); ready("certifier-6") || !ready("certifier-0") {
		t.Fatalf("one that is not heard is ready: %t, and one that is: %t", ready("certifier-6"), ready("certifier-0"))
	}
	n.Hook = nil
	if !n.RunUntil(time.Second, func() bool { return ready("certifier-6") }) {
		t.Fatal("it stays unready once it is heard")
	}
}
