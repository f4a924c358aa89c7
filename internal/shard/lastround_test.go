package shard

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// submitUntil sends a P-256 owner's spend of its one state, always to the same payload.
func (n *network) submitUntil(lastRound uint64) []*request { return n.payUntil("shop", lastRound) }

func (n *network) payUntil(payee string, lastRound uint64) []*request {
	signed := chaintest.Sign(n.Network.ID, chaintest.P256Key("phone"), hashOf("voucher"), hashOf(payee), lastRound)
	data := signed.Append(nil)
	n.gateway.Env.Send(n.leader(0), &wire.Submit{Tags: []uint64{uint64(len(n.requests))}, Bulk: wire.Bulk{Data: data}})
	n.requests = append(n.requests, &request{spend: proof.Spend(data), id: signed.StateID()}) // for its payload
	return n.requests[len(n.requests)-1:]
}

func (n *network) expectTooLate(requests []*request) {
	n.t.Helper()
	if q := n.expect(wire.Refused, requests)[0]; q.reason != wire.TooLate || accepted(q) {
		n.t.Fatalf("refused for reason %d, with deadline %d", q.reason, q.deadline)
	}
}

// Were it logged, it would hold its state until the entry's deadline, and a spend
// that was signed again would join the dead one.
func TestALastRoundInsideTheDeadlineIsRefusedAndHoldsUpNothing(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(2, 1)
	n.expectTooLate(n.submitUntil(n.round + 9))
	again := n.submitUntil(n.round + 11)
	n.await("it is accepted", again, accepted)
	n.expectTooLate(n.payUntil("another shop", again[0].deadline-1))
	nearer := n.submitUntil(again[0].deadline - 1)
	joined := n.submitUntil(again[0].deadline)
	if q := n.expect(wire.Bound, again)[0]; q.answer.Round > q.deadline-8 {
		t.Fatalf("bound in round %d, with deadline %d", q.answer.Round, q.deadline)
	}
	n.expect(wire.Bound, joined)
	if accepted(n.expect(wire.Bound, nearer)[0]) {
		t.Fatal("a signature was promised a deadline past its last round")
	}
}

func TestASpendGetsTheProofThatItIsDeadFromItsLastRoundOn(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(2, 1)
	last := n.round + 1
	n.expectTooLate(n.submitUntil(last))
	n.certify(1, 1)
	if q := n.expect(wire.Expired, n.submitUntil(last))[0]; q.answer.Spent || q.answer.AsOf != last || accepted(q) {
		t.Fatalf("got %+v, with deadline %d", q.answer, q.deadline)
	}
	n.expect(wire.Bound, n.submitUntil(0))
	n.expect(wire.Bound, n.submitUntil(last)) // the state's fate, by whichever signature
}
