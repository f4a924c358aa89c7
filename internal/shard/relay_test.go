package shard

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestALeaderCutOffFromTheSequencerMissesNoRound(t *testing.T) {
	for name, cut := range map[string]struct{ outward, inward bool }{
		"unheard": {outward: true}, "deaf": {inward: true}, "both": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 2)
			leader := n.leader(1)
			n.certify(1, 20)
			for _, node := range n.Roster.Replicas(0) {
				if cut.outward {
					n.Cut(leader, node.Name)
				}
				if cut.inward {
					n.Cut(node.Name, leader)
				}
			}
			for range 12 {
				n.Run(100 * time.Millisecond)
				next := n.round + 1
				for _, q := range n.certify(1, 20) {
					if q.answer.Round != next || n.round != next {
						t.Fatalf("sent for round %d, bound in round %d, and answered in round %d", next, q.answer.Round, n.round)
					}
				}
			}
		})
	}
}

func TestARoundIsRelayedOnlyToALeaderThatLacksIt(t *testing.T) {
	n := newNetwork(t, 2)
	leader := n.leader(1)
	n.Run(100 * time.Millisecond) // the first round's messages were sent before the hook could delay them
	for _, deaf := range []bool{false, true} {
		relayed := 0
		n.Hook = func(p *simloop.Packet) {
			switch m := p.Message.(type) {
			case *wire.Certified:
				p.Drop = deaf && p.To.Name == leader
			case *wire.Relay:
				p.Delay = n.Latency.Max // two hops take longer than one
				if inner, _ := m.Open(); inner != nil && wire.RoundsIn(inner) != nil {
					relayed++
				}
			}
		}
		n.certify(3, 20)
		if (relayed > 0) != deaf {
			t.Errorf("%d rounds were relayed to a leader for which deaf is %v", relayed, deaf)
		}
	}
}

func TestALeaderWhoseSlicesGetNowhereYields(t *testing.T) {
	n := newNetwork(t, 2)
	leader := n.leader(1)
	n.Hook = func(p *simloop.Packet) {
		_, part := p.Message.(*wire.SlicePart)
		p.Drop = part && p.From.Name == leader
	}
	r, sent := n.replica(n.leader(0)), n.round
	n.submit(n.fresh(20)...)
	n.until("they are certified", func() bool { return r.ledger.Applied().Header.Leaves == 20 })
	if n.leader(1) == leader || r.ledger.Round() > sent+2 {
		t.Fatalf("%s leads, and spends of round %d are in round %d", n.leader(1), sent+1, r.ledger.Round())
	}
}

func TestARelayGoesOnlyOneHopAndCarriesOnlyItsKinds(t *testing.T) {
	n := newNetwork(t, 2)
	from, via, to := n.leader(1), n.follower(1), n.leader(0)
	passed := 0
	n.Hook = func(p *simloop.Packet) {
		if relay, ok := p.Message.(*wire.Relay); ok && strings.HasPrefix(relay.From, "nobody") {
			passed++
		}
	}
	n.Node(from).Env.Send(via, wire.NewRelay("nobody", to, &wire.Offer{}))
	n.Node(from).Env.Send(via, wire.NewRelay(from, to, &wire.Leaves{Released: []uint16{7}}))
	n.Node(from).Env.Send(via, &wire.Relay{From: from, To: to, Head: []byte("junk")})
	n.Node(from).Env.Send(via, &wire.Relay{From: from, To: "nobody"})
	n.certify(1, 20)
	if released := n.replica(to).children.Released(); passed != 1 || len(released) > 0 {
		t.Fatalf("another's relay took %d hops, and the leader heard of %v", passed, released)
	}
}

func TestNoRelayMovesAnotherShardsCut(t *testing.T) {
	for name, liarsShard := range map[string]uint16{"the sequencer's follower": 0, "a third shard's follower": 1} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			liar, sequencer, carrier := n.Node(n.follower(liarsShard)), n.leader(0), n.follower(2)
			n.Hook = func(p *simloop.Packet) {
				if m, ok := p.Clone().(*wire.Offer); ok && p.From.Name == n.leader(2) {
					m.Cut.Index += 100 // a step that an honest log could take
					liar.Env.Send(sequencer, wire.NewRelay(p.From.Name, sequencer, m))
					liar.Env.Send(carrier, wire.NewRelay(liar.Name, sequencer, m))
					p.Delay = 20 * time.Millisecond
				}
			}
			n.certify(3, 30)
			if span, _ := n.cut.Of(2); span.Index > n.replica(n.leader(2)).log.Marked().Index {
				t.Fatalf("the certified cut of shard 2 is %+v", span)
			}
		})
	}
}

func TestAFollowerCannotInventAnAgenda(t *testing.T) {
	n := newNetwork(t, 2)
	liar, leader, sequencer := n.Node(n.follower(1)), n.leader(1), n.leader(0)
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Clone().(*wire.Agenda); ok && p.To == liar {
			m.Ballot.Attempt++ // it would outrank every true agenda, and no offer would count
			liar.Env.Send(leader, wire.NewRelay(sequencer, leader, m))
		}
	}
	sent := n.round
	n.certify(3, 20)
	if n.leader(1) != leader || n.round > sent+4 {
		t.Fatalf("%s leads, and three rounds' spends took %d rounds", n.leader(1), n.round-sent)
	}
}
