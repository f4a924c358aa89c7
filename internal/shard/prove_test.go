package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/shard/answer"
)

func TestAdmissionWaitsForLateProofs(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1}) // or another would take over
	// The jobs that prove four entries hang, as if the gateways took nothing.
	r := n.replica(n.leader(0))
	for range 4 {
		n.slowJobs[n.leader(0)].next = 4 * time.Second
		r.prover.Deliver(0, func() []answer.Ask { return nil }, func() {})
	}
	late := n.submit(n.fresh(5)...)
	n.Run(3 * time.Second)
	few, many := n.submit(n.fresh(1)...), []*request(nil)
	n.Run(50 * time.Millisecond)
	for range 2 { // the first makes it a flood
		many = n.submit(n.fresh(5000)...)
		n.Run(50 * time.Millisecond)
	}
	for _, q := range n.expect(wire.Refused, many) {
		if q.reason != wire.Overloaded || answered(late[0]) {
			t.Fatalf("refused for reason %d; the late proofs came: %v", q.reason, answered(late[0]))
		}
	}
	n.expect(wire.Again, few)
	n.expect(wire.Bound, late)
	n.certify(1, 5)
}

func TestEveryReplicaSaysWhichStatesArePending(t *testing.T) {
	n := newNetwork(t, 1)
	bound := n.certify(1, 5)
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*ballot.Prepare) }
	waiting := n.submit(n.fresh(5)...)
	n.await("they are accepted", waiting, accepted)
	n.Run(300 * time.Millisecond)
	for _, node := range n.Roster.Replicas(0) {
		n.expect(wire.Pending, n.lookup(node.Name, waiting))
		n.expect(wire.Proof, n.lookup(node.Name, append(bound[:5:5], &request{id: hashOf("never spent")})))
	}
	n.Hook = nil
	n.expect(wire.Bound, waiting)
	for _, node := range n.Roster.Replicas(0) {
		n.proves(node.Name, waiting)
	}
}
