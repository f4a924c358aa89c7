package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/answer"
)

func TestAdmissionWaitsForLateProofs(t *testing.T) {
	n := newNetwork(t, 1)
	// The jobs that prove four entries hang, as if the gateways took nothing.
	r := n.replica(n.leader(0))
	jobs := &slowLoop{Loop: r.relay.Loop}
	r.relay.Loop = jobs
	for range 4 {
		jobs.by = 4 * time.Second
		r.prover.Deliver(func() []answer.Ask { return nil }, func() {})
	}
	late := n.submit(n.fresh(5)...)
	n.Run(3 * time.Second)
	if q := n.expect(wire.Refused, n.submit(n.fresh(1)...))[0]; q.reason != wire.Overloaded || answered(late[0]) {
		t.Fatalf("refused for reason %d; the late proofs came: %v", q.reason, answered(late[0]))
	}
	n.expect(wire.Bound, late)
	n.certify(1, 5)
}
