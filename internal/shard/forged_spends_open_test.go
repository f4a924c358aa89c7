package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
)

// Followers take the lead by the count of certified rounds, and the only shard's forgery lets none be certified.
func TestOpenTheOnlyShardIsRidOfALeaderThatLogsAForgery(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	liar, spends := n.leader(0), n.fresh(100)
	n.Hook = func(p *simloop.Packet) {
		if _, is := p.Message.(*wire.Health); is && p.To.Name == liar {
			p.Drop = true // so that it never yields by itself
		}
	}
	spends[0][proof.SpendPayloadOffset] ^= 1
	if !n.replica(liar).ledger.Propose(entryOf(n.round+flow.DeadlineRounds, spends...), nil) {
		t.Fatal("the lie was not logged")
	}
	replaced := n.RunUntil(30*time.Second, func() bool { return n.leader(0) != liar && n.open() })
	known.Check(t, replaced, "the liar still leads after 30 s")
}
