package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/disk"
)

// The certifiers' marks go back with the replicas' logs, so only the rounds show what those lack.
func TestReplicasOnOldDisksStandForNoElection(t *testing.T) {
	n := newNetwork(t, 2)
	n.certify(2, 8)
	intact := n.Node(n.leader(1))
	old := roster.Except(n.Roster.Replicas(1), intact.Name)
	copies := map[*simloop.Node]*disk.Mem{}
	back := slices.Concat(n.Roster.Certifiers(), old)
	for _, node := range back {
		copies[n.Node(node.Name)] = n.Node(node.Name).Disk.Clone()
	}
	bound := n.certify(3, 8)
	intact.Kill()
	for _, node := range back {
		n.Node(node.Name).Kill()
		n.Node(node.Name).Disk = copies[n.Node(node.Name)]
	}
	latest := n.replica(n.leader(0)).Latest()
	for _, node := range back[:roster.Seats] {
		n.Node(node.Name).Restart()
		if err := n.Node(node.Name).Handler.(*certifier.Certifier).Learn(&latest); err != nil {
			t.Fatal(err)
		}
	}
	n.until("rounds go on", func() bool { return n.round > latest.Round.Header.Round+3 })
	for _, node := range old {
		n.Node(node.Name).Restart()
	}
	if n.RunUntil(20*time.Second, func() bool { return n.replica(old[0].Name).Leader() || n.replica(old[1].Name).Leader() }) {
		t.Fatal("a replica was elected whose log lacks certified entries")
	}
	intact.Restart()
	n.until("every shard takes spends", n.open)
	n.certify(2, 8)
	n.proves(intact.Name, slices.DeleteFunc(bound, func(q *request) bool { return q.id[0] < 128 }))
}
