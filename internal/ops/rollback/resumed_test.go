package rollback

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

// newCopiedNetwork waits for the word on every seat.
func newCopiedNetwork(t *testing.T, down ...string) *network {
	n := newNetwork(t, 1, false)
	for _, node := range n.nodes {
		node.Crash()
	}
	for i, node := range n.nodes {
		n.copied[node.Name] = i < roster.Seats
		if !slices.Contains(down, node.Name) {
			node.Restart()
		}
	}
	n.Run(3 * time.Second)
	return n
}

func (n *network) othersLeadShardOne() bool {
	return n.replicas["aggregator-1-1"].Leader() || n.replicas["aggregator-1-2"].Leader()
}

// That replica may have the only copy of an accepted spend.
func TestTheWordOnCopiedSeatsGivesUpNoReplicaThatItDoesNotName(t *testing.T) {
	const silent = "aggregator-1-0"
	n := newCopiedNetwork(t)
	n.Node(silent).Crash()
	n.giveWord()
	hasLeader := n.othersLeadShardOne
	if n.RunUntil(8*time.Second, hasLeader) || !strings.Contains(n.reasons(), silent+" did not answer yet. If") {
		t.Fatalf("its shard has a leader: %v. %s", hasLeader(), n.reasons())
	}
	if n.giveWord(); !n.RunUntil(10*time.Second, hasLeader) {
		t.Fatalf("a word that names it does not help: %s", n.reasons())
	}
}

func TestResumedSeatsBecomeIntactBesideADeadShardAndGoOnDoubtingIt(t *testing.T) {
	n := newCopiedNetwork(t)
	for _, replica := range n.Roster.Replicas(1) {
		n.Node(replica.Name).Crash()
	}
	n.giveWord()
	n.wantRounds(6)
	for _, seat := range n.nodes[:roster.Seats] {
		if !n.gate(seat.Name).Intact() {
			t.Fatalf("%s is not intact", seat.Name)
		}
	}
	for _, seat := range n.nodes[:5] {
		seat.Crash()
		seat.Restart()
		n.wantRounds(3)
	}
	n.Node("aggregator-1-1").Restart()
	n.Node("aggregator-1-2").Restart()
	if n.Run(8 * time.Second); n.othersLeadShardOne() || !strings.Contains(n.reasons(), "aggregator-1-0 did not answer") {
		t.Fatalf("the shard has a leader: %v. %s", n.othersLeadShardOne(), n.reasons())
	}
}

func TestNoWordOnTheSeatsGivesUpAReplicaThatAwaitsItsOwn(t *testing.T) {
	const holder = "aggregator-1-0"
	n := newCopiedNetwork(t, "gateway-0", "aggregator-0-1", "aggregator-0-2") // so no round lets it in
	for range 3 {
		for _, node := range n.nodes {
			if node.Up() && node.Name != holder {
				if _, err := DeclareLast(node.Disk); err != nil {
					t.Fatal(err)
				}
			}
		}
		n.Run(7 * time.Second)
	}
	if held := n.gate("certifier-0").logic.Status().Held; n.othersLeadShardOne() || !strings.Contains(held, holder+", which runs") {
		t.Fatalf("its shard has a leader: %v, and a seat says %q", n.othersLeadShardOne(), held)
	}
}

func TestSeatsThatAreWipedInTurnTakeOnTheirPeersDoubtOfADeadShard(t *testing.T) {
	n := newCopiedNetwork(t)
	for _, replica := range n.Roster.Replicas(1) {
		n.Node(replica.Name).Crash()
	}
	n.giveWord()
	n.wantRounds(6)
	for _, seat := range committee[:5] {
		n.wipeAfter(0, seat)
		n.wantRounds(5)
	}
	n.Node("aggregator-1-1").Restart()
	n.Node("aggregator-1-2").Restart()
	if n.Run(8 * time.Second); n.othersLeadShardOne() || !strings.Contains(n.reasons(), "aggregator-1-0 did not answer") {
		t.Fatalf("the shard has a leader: %v. %s", n.othersLeadShardOne(), n.reasons())
	}
	n.Node("aggregator-1-0").Restart()
	if n.Run(10 * time.Second); !n.othersLeadShardOne() && !n.replicas["aggregator-1-0"].Leader() {
		t.Fatalf("the shard has no leader though it is whole: %s", n.reasons())
	}
}

// The fifth peer answers only when the seat lacks nothing else, and the seat dies as soon as it is called intact.
func TestAWipedSeatStoresItsPeersDoubtBeforeItIsCalledIntact(t *testing.T) {
	n := newCopiedNetwork(t)
	for _, replica := range n.Roster.Replicas(1) {
		n.Node(replica.Name).Crash()
	}
	n.giveWord()
	n.wantRounds(6)
	for _, seat := range committee[:5] {
		n.Hook = func(p *simloop.Packet) {
			n.observe(p)
			if _, answers := p.Message.(*certifier.Knowledge); answers && p.To.Name == seat {
				p.Drop = slices.Contains(committee[5:], p.From.Name)
			}
		}
		n.wipeAfter(0, seat)
		n.wantRounds(5)
		n.Hook = n.observe
		if !n.RunUntil(time.Minute, n.gate(seat).Intact) {
			t.Fatalf("%s is not intact: %s", seat, n.reasons())
		}
		n.Node(seat).Crash()
		n.Node(seat).Restart()
		n.wantRounds(3)
	}
	n.Node("aggregator-1-1").Restart()
	n.Node("aggregator-1-2").Restart()
	if n.Run(8 * time.Second); n.othersLeadShardOne() || !strings.Contains(n.reasons(), "aggregator-1-0 did not answer") {
		t.Fatalf("the shard has a leader: %v. %s", n.othersLeadShardOne(), n.reasons())
	}
}
