package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/shard/ledger"
)

func TestALoggedSplitThatIsCalledOffLeavesTheRangeWithItsShard(t *testing.T) {
	n := newNetwork(t, 1)
	bound, leader := n.certify(2, 60), n.leader(0)
	n.startSplit()
	n.until("the split is logged", func() bool {
		return slices.ContainsFunc(n.replica(leader).ledger.Proposed(), func(e *ledger.Entry) bool { return e.Split != nil })
	})
	n.Roster = n.Roster.Next()
	n.Roster.Cancelled = []uint16{1}
	bound = append(bound, n.expect(wire.Bound, n.offer(n.fresh(60)...))...)
	if len(n.cut) != 1 || n.leader(0) != leader {
		t.Fatalf("the cut is %v, and %s leads", n.cut, n.leader(0))
	}

	for _, node := range n.Roster.Replicas(1) {
		n.Node(node.Name).Kill()
	}
	n.Roster = n.Roster.Next()
	n.Roster.SettleCancellations(n.cut)
	rebuilt := n.follower(0) // it must take the entry, though the roster no longer has the split
	n.rebuild(rebuilt)
	n.proves(rebuilt, bound)
}

func TestASplitThatIsCalledOffAfterItsOfferIsNotOfferedAgain(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(2, 60)
	var offered, offeredAgain uint64 // rounds
	n.Hook = func(p *simloop.Packet) {
		switch m, isOffer := p.Message.(*wire.Offer); {
		case !isOffer:
		case !n.Roster.CallsOff(1) && m.Split != nil:
			offered, p.Drop = m.Round, true
		case m.Split != nil:
			t.Fatalf("round %d is offered with the split", m.Round)
		case m.Round == offered:
			offeredAgain = m.Round
		}
	}
	n.startSplit()
	n.until("the split is offered", func() bool { return offered != 0 })
	n.Roster = n.Roster.Next()
	n.Roster.Cancelled = []uint16{1}
	n.expect(wire.Bound, n.offer(n.fresh(60)...))
	if len(n.cut) != 1 || offeredAgain == 0 {
		t.Fatalf("the cut is %v, and round %d was offered again as %d", n.cut, offered, offeredAgain)
	}
}

func TestAReplicaThatAwaitsItsTurnIsReadyOnlyOnceItHasTheNewestRound(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(3, 1)
	n.Split(0, splitAt) // whose replicas never start
	queued := n.Split(0, splitAt/2)[0].Name
	n.addReplica(queued, nil)
	n.until("it is ready", n.replica(queued).Ready)
	had := n.replica(queued).rounds.Number() + 1
	n.until("it has stored another round", func() bool { return n.replica(queued).rounds.Number() == had })
	n.Node(queued).Kill()
	n.until("it has missed some", func() bool { return n.round == had+rounds.MaxLag(n.Network)+1 })

	// It is given only the first of those, and so lags no more than a running replica may.
	n.Hook = func(p *simloop.Packet) {
		if p.To.Name != queued {
			return
		}
		switch m := p.Message.(type) {
		case *wire.Rounds, *wire.Certified, *wire.Recent:
			p.Drop = true
		case *wire.Latest:
			p.Drop = m.Round.Header.Round == had+2
		}
	}
	n.Node(queued).Restart()
	r := n.replica(queued)
	first, err := n.replica(n.leader(0)).rounds.Get(had + 1)
	n.must(err)
	r.rounds.Learn(first)
	n.until("it follows the rounds", func() bool { return !r.rounds.Paused() })
	if n.RunUntil(time.Second, r.Ready) || !r.queued() {
		t.Fatalf("it is ready at round %d of %d, or does not await its turn", r.rounds.Number(), n.round)
	}
	n.Hook = nil
	n.until("it is ready again", r.Ready)
}
