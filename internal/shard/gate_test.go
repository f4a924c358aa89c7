package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
)

// leaveOutShard1 is a hook by which rounds go on, and take nothing from that shard.
func leaveOutShard1(p *simloop.Packet) {
	switch p.Message.(type) {
	case *wire.Agenda, *wire.Offer, *wire.Relay:
		p.Drop = strings.HasPrefix(p.To.Name, "aggregator-1-") || strings.HasPrefix(p.From.Name, "aggregator-1-")
	}
}

func TestAdmissionStopsBeforeABacklogCanExpire(t *testing.T) {
	n := newNetwork(t, 2)
	n.Hook = leaveOutShard1
	var backlog []*request
	for source := 1 << 20; ; {
		var spends []proof.Spend
		for ; len(spends) < 10; source++ {
			if s := n.sign(source, "backlog"); s.StateID()[0] >= 128 {
				spends = append(spends, s)
			}
		}
		batch, round := n.offer(spends...), n.round
		n.await("they are accepted or refused", batch, func(q *request) bool { return accepted(q) || answered(q) })
		if batch[0].reason == wire.Overloaded {
			break
		}
		backlog = append(backlog, batch...)
		if round >= backlog[0].deadline {
			t.Fatalf("spends are still taken in round %d, when the oldest is due in %d", round, backlog[0].deadline)
		}
		n.until("the next round", func() bool { return n.round > round })
	}
	if len(backlog) == 0 {
		t.Fatal("nothing was accepted")
	}
	n.Hook = nil
	for _, q := range n.expect(wire.Bound, backlog) {
		if q.answer.Round > q.deadline {
			t.Fatalf("bound in round %d, past deadline %d", q.answer.Round, q.deadline)
		}
	}
	n.certify(1, 20)
}

func (n *network) expectRefusal(reason wire.Reason) {
	n.t.Helper()
	for _, q := range n.expect(wire.Refused, n.submit(n.fresh(3)...)) {
		if q.reason != reason {
			n.t.Fatalf("refused for reason %d, not %d", q.reason, reason)
		}
	}
}

func TestALastingShortageOfMemoryIsFullAndNotAnOverload(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	bound, leader, strained := n.certify(1, 20), n.leader(0), true
	n.replica(leader).cfg.Strained = func() bool { return strained }
	n.expectRefusal(wire.Overloaded)
	n.Run(12 * time.Second)
	n.expectRefusal(wire.Full)
	n.proves(leader, bound)

	strained = false
	n.until("it takes spends again", n.open)
	n.certify(1, 20)
}

// Every job takes 0.3 s here, as on a leader that is short of cores.
func TestSpendsThatCannotBeScreenedInTimeAreRefused(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	spends := n.fresh(30_000)
	n.JobTime = simloop.Span{Min: 150 * time.Millisecond, Max: 150 * time.Millisecond}
	var flood []*request
	for batch := range slices.Chunk(spends, wire.MaxEntrySpends) {
		flood = append(flood, n.offer(batch...)...)
	}
	n.Run(1500 * time.Millisecond)
	unscreened := len(flood) - count(flood, wire.Refused) - int(n.replica(n.leader(0)).ledger.Applied().Header.Leaves) - n.replica(n.leader(0)).term.admitter.Pending()
	if unscreened > 2*flow.GatherSpends {
		t.Errorf("%d spends still wait, or are in jobs", unscreened)
	}
	n.await("all are answered", flood, answered)
	if bound, refused := count(flood, wire.Bound), count(flood, wire.Refused); bound == 0 || bound+refused != len(flood) {
		t.Errorf("%d certified, %d refused and %d expired, of %d", bound, refused, count(flood, wire.Expired), len(flood))
	}
}
