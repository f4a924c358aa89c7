package aggregator

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/wire"
)

func TestAdmissionWaitsForLateProofs(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replica(n.leader(0))
	r.ledger.prover.delivering += maxDeliveries // as if the gateways took nothing
	late := n.submit(n.fresh(5)...)
	n.Run(3 * time.Second)
	if q := n.expect(wire.Refused, n.submit(n.fresh(1)...))[0]; q.reason != wire.Overloaded || answered(late[0]) {
		t.Fatalf("refused for reason %d; the late proofs came: %v", q.reason, answered(late[0]))
	}
	r.ledger.prover.delivering -= maxDeliveries
	r.pace() // as the end of a delivery does
	n.expect(wire.Bound, late)
	n.certify(1, 5)
}
