package shard

import (
	"math"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
)

var neverSpent = []*request{{id: hashOf("never spent")}}

// acceptUnheard has a shard accept spends of which one follower hears nothing, while no round is certified.
func (n *network) acceptUnheard(shard uint16) (follower string, waiting []*request) {
	follower = n.follower(shard)
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*ballot.Prepare) }
	n.Cut(n.leader(shard), follower)
	for _, spend := range n.fresh(20) {
		if n.cut.Owner(spend.StateID()[0]).Shard == shard {
			waiting = append(waiting, n.submit(spend)...)
		}
	}
	n.await("they are accepted", waiting, accepted)
	return follower, waiting
}

func TestAFollowerThatHasNotHeardOfAnAcceptedSpendWaitsToSayPending(t *testing.T) {
	n := newNetwork(t, 1)
	bound := n.certify(1, 5)
	n.Run(100 * time.Millisecond)
	follower, waiting := n.acceptUnheard(0)
	// Two seats deny every mark.
	stall := n.Hook
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*fence.Extent); ok && p.From.Name < n.Roster.Certifiers()[2].Name {
			m.Index, m.LastDue = 0, 0
		}
		stall(p)
	}
	asked := n.lookup(follower, waiting)
	n.expect(wire.Proof, n.lookup(follower, bound)) // a spent state waits for nothing
	n.Run(200 * time.Millisecond)
	if count(asked, 0) != len(asked) {
		t.Fatal("it has answered, and knows nothing of the spends")
	}
	n.Heal()
	n.expect(wire.Pending, asked)
}

func TestTwoSeatsThatInventMarksDelayNoLookup(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 5)
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*fence.Extent); ok && p.From.Name < n.Roster.Certifiers()[2].Name {
			m.Index, m.LastDue = math.MaxUint64, math.MaxUint64
		}
	}
	for range 50 {
		n.submit(n.fresh(3)...)
		n.Run(time.Millisecond)
		asked, start := n.lookup(n.follower(0), neverSpent), n.Elapsed()
		if took := n.expect(wire.Proof, asked)[0].ended - start; took > 50*time.Millisecond {
			t.Fatalf("a lookup took %v", took)
		}
	}
}

func TestAReplicaThatReachesFourSeatsIsUnsure(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 1)
	for _, seat := range n.Roster.Certifiers()[4:] {
		n.Cut(seat.Name, n.follower(0))
	}
	if q := n.expect(wire.Refused, n.lookup(n.follower(0), neverSpent))[0]; q.reason != wire.Unsure {
		t.Fatalf("refused for reason %d", q.reason)
	}
}

func TestALoneFollowerSaysUnspentOnceTheSpendsThatItMissedHaveExpired(t *testing.T) {
	n := newNetwork(t, 2)
	n.certify(1, 5)
	follower, waiting := n.acceptUnheard(1)
	for _, replica := range n.Roster.Replicas(1) {
		if replica.Name != follower {
			n.Node(replica.Name).Kill()
		}
	}
	n.Hook = nil
	n.expect(wire.Refused, n.lookup(follower, waiting))
	n.until("their deadline passes", func() bool { return n.round >= waiting[len(waiting)-1].deadline })
	n.expect(wire.Proof, n.lookup(follower, waiting))
}
