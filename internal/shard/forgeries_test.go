package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
)

// No round is certified without the only shard's slice, so no count of rounds can end this leader's term.
func TestTheOnlyShardIsRidOfALeaderThatLogsAForgery(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		replicas int
		lies     bool
	}{"it lies": {3, true}, "its memory is bad": {3, false}, "it has no follower": {1, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: c.replicas})
			leader, spends := n.leader(0), n.fresh(100)
			term := n.replica(leader).elected
			n.Hook = func(p *simloop.Packet) {
				switch p.Message.(type) {
				case *wire.Health:
					p.Drop = p.To.Name == leader // so that it never yields
				case *wire.Forgery:
					p.Drop = c.lies && p.To.Name == leader
				}
			}
			logged := append([]proof.Spend{spends[0]}, spends...)
			logged[0][proof.SpendPayloadOffset] ^= 1
			if !n.replica(leader).ledger.Propose(entryOf(n.round+flow.DeadlineRounds, logged...), nil) {
				t.Fatal("the forgery was not logged")
			}
			if !n.RunUntil(4*time.Second, func() bool { return n.open() && n.replica(n.leader(0)).elected > term }) {
				t.Fatal("its term goes on")
			}
			if c.replicas > 1 && n.leader(0) == leader {
				t.Fatal("it leads again")
			}
			n.expect(wire.Bound, n.offer(spends...))
		})
	}
}

func TestSeatsThatCallTrueSpendsForgedMoveNoLead(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	leader := n.replica(n.leader(0))
	term, requests := leader.elected, n.submit(n.fresh(100)...)
	for slot := range uint16(120) {
		for seat := range roster.Seats {
			for _, replica := range n.Roster.Replicas(0) {
				index := leader.log.Marked().Index + uint64(seat) - 3
				n.Node(roster.CertifierName(seat)).Env.Send(replica.Name, &wire.Forgery{Index: index, Slot: slot})
			}
		}
		n.Run(20 * time.Millisecond)
	}
	if n.expect(wire.Bound, requests); leader.elected != term {
		t.Fatalf("term %d has ended", term)
	}
}
