package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// afterRound runs until a round has just been certified, and returns it.
func (n *network) afterRound() uint64 {
	round := n.round
	n.until("the next round", func() bool { return n.round > round })
	return n.round
}

func TestLostAttestationsAndOffersAreAskedForAgain(t *testing.T) {
	for name, lost := range map[string]func(any) bool{
		"attestations": func(m any) bool { _, ok := m.(*wire.Attestation); return ok },
		"offers":       func(m any) bool { _, ok := m.(*wire.Offer); return ok },
	} {
		n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
		next := n.afterRound() + 1
		spends := n.submit(n.fresh(5)...)
		n.Hook = func(p *simloop.Packet) { p.Drop = lost(p.Message) }
		n.Run(1100 * time.Millisecond)
		n.Hook = nil
		n.Run(400 * time.Millisecond)
		if spends[0].answer.Round != next {
			t.Errorf("with the %s lost, the spends are in round %d, want %d", name, spends[0].answer.Round, next)
		}
	}
}

func TestASlowSeatIsSparedWhatARoundNoLongerNeeds(t *testing.T) {
	n := newNetwork(t, 1)
	var sent []any
	n.Hook = func(p *simloop.Packet) {
		if p.To.Name == roster.CertifierName(0) && wire.LaneOf(p.Message) != wire.Control {
			sent = append(sent, p.Message)
			if stale := wire.StaleOf(p.Message); stale == nil || stale() {
				t.Errorf("a %T is stale at once, or never", p.Message)
			}
		}
	}
	n.certify(1, 20)
	for _, m := range sent {
		if !wire.StaleOf(m)() {
			t.Errorf("a %T is still worth sending", m)
		}
	}
	if len(sent) < 2 {
		t.Fatalf("only %d were sent", len(sent))
	}
}

func TestASoleShardIsWaitedForHoweverSlow(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	n.Hook = func(p *simloop.Packet) {
		if _, ok := p.Message.(*wire.Attestation); ok {
			p.Delay = 1500 * time.Millisecond
		}
	}
	for i := range 5 {
		before := n.round
		if q := n.certify(1, 5)[0]; q.answer.Round > before+3 {
			t.Fatalf("spend %d was sent after round %d, and is in round %d", i, before, q.answer.Round)
		}
	}
}

func TestASliceThatOutlivesItsSequencerTakesTheSpendsSince(t *testing.T) {
	n := newNetwork(t, 2)
	next := n.afterRound() + 1
	n.submit(n.freshIn(1, 5)...)
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.Offer, *wire.Relay:
			p.Drop = true
		}
	}
	n.Run(1050 * time.Millisecond) // the slice is finished, and no round is sealed
	later := n.submit(n.freshIn(1, 5)...)
	n.Run(100 * time.Millisecond) // they are accepted
	n.Node("aggregator-0-0").Kill()
	n.Run(10 * time.Millisecond)
	n.Hook = nil
	if q := n.expect(wire.Bound, later)[0]; q.answer.Round != next {
		t.Fatalf("they are in round %d, want %d", q.answer.Round, next)
	}
}

func TestABacklogGoesInSlicesOfBoundedSize(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	n.limits.MaxSlice = 25
	n.Node(n.leader(0)).Restart()
	n.until("it takes spends", n.open)
	var all []*request
	for range 6 {
		all = append(all, n.submit(n.fresh(10)...)...)
		n.Run(20 * time.Millisecond)
	}
	leaves := map[uint64]int{}
	for _, q := range n.expect(wire.Bound, all) {
		leaves[q.answer.Round]++
		if leaves[q.answer.Round] > n.limits.MaxSlice {
			t.Fatalf("leaves by round: %v", leaves)
		}
	}
}

// seemFar has a leader believe that the sequencer is a trip away, whatever it later measures.
func seemFar(r *Replica, trip time.Duration) {
	for later := range time.Duration(2) {
		sent := time.Hour + 2*trip + later
		r.gauges.NotePulse(sent, sent+trip)
	}
}

func TestNoRoundIsSkippedThatIsASpendsLastChance(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 2, Replicas: 1})
	n.Hook = leaveOutShard1
	spends := n.submit(n.freshIn(1, 5)...)
	n.await("they are accepted", spends, accepted)
	n.until("two rounds are left", func() bool { return n.round == spends[0].deadline-2 })
	seemFar(n.replica(n.leader(1)), time.Minute) // so it believes that it can reach no round
	n.Hook = nil
	n.Node(n.leader(0)).Restart() // a new ballot, so that it builds afresh
	n.expect(wire.Bound, spends)
}

func TestASliceThatIsKeptForANewBallotIsOfferedAtItsFirstAgenda(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 2, Replicas: 1})
	next, leader := n.afterRound()+1, n.leader(1)
	seemFar(n.replica(leader), 600*time.Millisecond) // so it finishes its slice early, and skips the rounds after that
	spends := n.submit(n.freshIn(1, 5)...)
	n.Run(500 * time.Millisecond)
	seemFar(n.replica(leader), time.Minute)
	n.submit(n.freshIn(1, 5)...)
	n.Run(300 * time.Millisecond)

	heard := false
	n.Hook = func(p *simloop.Packet) {
		if a, ok := p.Message.(*wire.Agenda); ok && p.To.Name == leader && a.Round() == next {
			p.Drop, heard = heard, true
		}
	}
	n.Node(n.leader(0)).Restart()
	if q := n.expect(wire.Bound, spends)[0]; q.answer.Round != next {
		t.Fatalf("they are in round %d, want %d", q.answer.Round, next)
	}
}
