package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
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
	rival := n.payUntil("another shop", again[0].deadline-1)
	nearer := n.submitUntil(again[0].deadline - 1)
	joined := n.submitUntil(again[0].deadline)
	if q := n.expect(wire.Bound, again)[0]; q.answer.Round > q.deadline-8 {
		t.Fatalf("bound in round %d, with deadline %d", q.answer.Round, q.deadline)
	}
	n.expect(wire.Bound, joined)
	if accepted(n.expect(wire.Bound, nearer)[0]) || accepted(n.expect(wire.Conflict, rival)[0]) {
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

// The leader of a shard that has been away knows of the later rounds before it has applied them.
func TestAShardThatIsCatchingUpCallsNoDeadSpendTooLate(t *testing.T) {
	n := newNetwork(t, 3)
	n.certify(2, 1)
	spend := chaintest.Sign(n.Network.ID, chaintest.P256Key("phone"), hashOf("voucher"), hashOf("shop"), n.round+20)
	shard := n.cut.Owner(spend.StateID()[0]).Shard
	inShard := func(name string) bool {
		node, _ := n.Roster.Node(name)
		return node.Role == roster.Aggregator && node.Shard == shard
	}
	n.Hook = func(p *simloop.Packet) { p.Drop = inShard(p.From.Name) != inShard(p.To.Name) }
	n.until("its last round is long past", func() bool { return n.round >= spend.LastRound+15 })
	n.Hook = nil
	for _, node := range n.Roster.Replicas(shard) {
		n.slowJobs[node.Name].each = 30 * time.Millisecond
	}
	first := len(n.requests)
	for range 200 {
		if leader := n.leader(shard); leader != "" {
			n.gateway.Env.Send(leader, &wire.Submit{Tags: []uint64{uint64(len(n.requests))}, Bulk: wire.Bulk{Data: spend.Append(nil)}})
			n.requests = append(n.requests, &request{id: spend.StateID()})
		}
		n.Run(50 * time.Millisecond)
	}
	for i, q := range n.requests[first:] {
		if q.reason == wire.TooLate {
			t.Fatalf("try %d was refused as too late, long after its last round", i)
		}
	}
	n.expect(wire.Expired, n.requests[len(n.requests)-1:])
}
