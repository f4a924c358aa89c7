package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// acceptUnheard has a shard accept spends of which one follower hears nothing, while no round is certified.
func (n *network) acceptUnheard(shard uint16) (follower string, waiting []*request) {
	follower = n.follower(shard)
	n.Hook = func(p *simloop.Packet) { // no round takes them, even if the shard dies just after its step
		p.Drop = is[ballot.Prepare](p.Message) || inShardOne(p.From) && (is[wire.Offer](p.Message) || is[wire.Relay](p.Message))
	}
	n.Cut(n.leader(shard), follower)
	for _, spend := range n.fresh(20) {
		if n.cut.Owner(spend.StateID()[0]).Shard == shard {
			waiting = append(waiting, n.submit(spend)...)
		}
	}
	n.await("they are accepted", waiting, accepted)
	return follower, waiting
}

// lookUpAt asks a replica about states, once it has read the log up to an index.
func (n *network) lookUpAt(name string, index uint64, of []*request) []*request {
	return n.sendLookup(name, &wire.Lookup{MinRound: n.round, MinIndex: index}, of)
}

func (n *network) logEnd(shard uint16) uint64 { return n.replica(n.leader(shard)).ledger.End() }

func TestAFollowerThatHasNotHeardOfAnAcceptedSpendWaitsToSayPending(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 5)
	n.Run(100 * time.Millisecond)
	follower, waiting := n.acceptUnheard(0)
	stall, claimed := n.Hook, n.logEnd(0)
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Answers); ok && p.From.Name == follower {
			claimed = m.LogEnd
		}
		stall(p)
	}
	if n.expect(wire.Proof, n.lookup(follower, waiting)); claimed >= n.logEnd(0) {
		t.Fatalf("it claims to have read up to entry %d", claimed)
	}
	asked := n.lookUpAt(follower, n.logEnd(0), waiting)
	n.Run(200 * time.Millisecond)
	if count(asked, 0) != len(asked) {
		t.Fatal("it has answered, and knows nothing of the spends")
	}
	n.Heal()
	n.expect(wire.Pending, asked)
}

func TestAReplicaThatGetsNeitherTheLogNorARoundIsUnsure(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 1)
	n.Run(100 * time.Millisecond)
	follower, waiting := n.acceptUnheard(0)
	if q := n.expect(wire.Refused, n.lookUpAt(follower, n.logEnd(0), waiting))[0]; q.reason != wire.Unsure {
		t.Fatalf("refused for reason %d", q.reason)
	}
}

// Its gateway can then see whether the round has passed the last deadline that the seats know of.
func TestALoneFollowerAnswersAfterEachRoundThoughItLacksTheLog(t *testing.T) {
	n := newNetwork(t, 2)
	n.certify(1, 5)
	follower, waiting := n.acceptUnheard(1)
	end := n.logEnd(1)
	for _, replica := range n.Roster.Replicas(1) {
		if replica.Name != follower {
			n.Node(replica.Name).Kill()
		}
	}
	var undecided int
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.PollAnswer); ok && len(m.Extents) > 0 && m.Extents[0].Undecided(n.round) > 0 {
			undecided++
		}
	}
	poll := func() int {
		undecided = 0
		loop.Broadcast(n.gateway.Env, n.Roster.Certifiers(), &wire.Poll{Root: hashOf("nonces"), Shards: []uint16{1}})
		n.Run(100 * time.Millisecond)
		return undecided
	}
	if seats := poll(); seats < proof.Quorum {
		t.Fatalf("only %d seats know of the spends", seats)
	}
	n.until("their deadline passes", func() bool { return n.round >= waiting[len(waiting)-1].deadline })
	if seats := poll(); seats > 0 {
		t.Fatalf("%d seats still call them undecided", seats)
	}
	n.expect(wire.Proof, n.lookUpAt(follower, end, waiting))
}
