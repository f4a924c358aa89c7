package rollback

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// witnessWorld has a running quorum at round 6, of the second committee.
func witnessWorld(t *testing.T) *world {
	w := partWorld(t)
	w.add(proven, w.latest(6), append(certifiers(0, 1, 2, 3, 4), shardZero...)...)
	w.wantRunning("certifier-0", 6)
	return w
}

func (w *world) witness(round proof.Checkpoint, rival *proof.Checkpoint) {
	w.gate("certifier-0").Handle(roster.Node{Name: "gateway-0", Role: roster.Gateway}, &wire.Witnessed{Round: round, Rival: rival})
}

func TestAClientsLaterRoundStopsVotesBelowItForGood(t *testing.T) {
	w := witnessWorld(t)
	truth := w.chain.Rounds
	w.witness(truth[8].Checkpoint(), nil)
	for _, when := range []string{"at first", "after a restart"} {
		if w.askVote("certifier-0", rivalChain().Latest().Block) {
			t.Errorf("%s, it was asked to vote for another round 7", when)
		}
		if held := w.gate("certifier-0").Held(); !strings.Contains(held, "a client holds round 8") {
			t.Errorf("%s, it says %q", when, held)
		}
		w.Node("certifier-0").Crash()
		w.Node("certifier-0").Restart()
	}
	w.logic("certifier-0").latest = w.latest(8)
	if !w.askVote("certifier-0", truth[9].Block) || w.gate("certifier-0").Held() != "" {
		t.Errorf("it has caught up, and does not vote: %s", w.gate("certifier-0").Held())
	}
}

func TestOnlyTheSittingCommitteesRoundsAreWitnessed(t *testing.T) {
	w := witnessWorld(t)
	truth, retired := w.chain.Rounds, retiredChain().Rounds
	unsigned, few := truth[9].Checkpoint(), truth[9].Checkpoint()
	unsigned.Round++
	few.Votes = few.Votes[:proof.Quorum-1]
	for name, m := range map[string]wire.Witnessed{
		"a true, old round":     {Round: truth[6].Checkpoint()},
		"the next round":        {Round: truth[7].Checkpoint()},
		"an unsigned round":     {Round: unsigned},
		"four votes":            {Round: few},
		"retired keys' round":   {Round: retired[30].Checkpoint()},
		"retired keys' fork":    {Round: truth[7].Checkpoint(), Rival: new(retired[7].Checkpoint())},
		"two rounds of a chain": {Round: truth[8].Checkpoint(), Rival: new(truth[9].Checkpoint())},
	} {
		w.witness(m.Round, m.Rival)
		if !w.askVote("certifier-0", truth[7].Block) {
			t.Fatalf("%s stopped it", name)
		}
	}
	w.witness(truth[7].Checkpoint(), new(rivalChain().Latest().Checkpoint()))
	if w.askVote("certifier-0", truth[7].Block) || w.askVote("certifier-1", truth[7].Block) {
		t.Fatal("it or its peer votes on after a fork")
	}
}

// client holds each round that is announced, and a gateway can show the last for it.
func (n *network) client() (held *proof.Checkpoint, show func(proof.Checkpoint)) {
	held = new(proof.Checkpoint)
	n.Hook = func(p *simloop.Packet) {
		n.observe(p)
		if m, ok := p.Message.(*wire.Certified); ok && m.Round.Header.Round > held.Round {
			*held = m.Round.Checkpoint()
		}
	}
	return held, func(round proof.Checkpoint) {
		for _, certifier := range n.Roster.Certifiers() {
			if gateway := n.Node("gateway-0"); gateway.Up() {
				gateway.Env.Send(certifier.Name, &wire.Witnessed{Round: round})
			}
		}
	}
}

// Every disk goes back, so only a client remembers. It reaches the gateway as soon as that is up.
func TestAClientStopsANetworkThatWentBackWhole(t *testing.T) {
	eachSeed(t, func(n *network, _ string) {
		held, show := n.client()
		n.goBack("nobody", 0)
		last := *held
		for range 1000 {
			show(last)
			n.Run(10 * time.Millisecond)
		}
		for _, node := range n.nodes { // and the client is gone
			node.Crash()
			n.After(n.upTo(2*time.Second), node.Restart)
		}
		n.Run(20 * time.Second)
		switch {
		case n.Err() != nil:
			n.t.Fatal(n.Err())
		case n.forked:
			n.t.Fatal("a round was certified twice")
		case n.archive == nil && !strings.Contains(n.reasons(), "a client holds round"):
			n.t.Fatalf("nobody says why rounds have stopped: %s", n.reasons())
		}
	})
}

func TestWitnessesNeverStopASoundNetwork(t *testing.T) {
	eachSeed(t, func(n *network, _ string) {
		held, show := n.client()
		for range 6 {
			node := n.nodes[n.Rand().IntN(roster.Seats)]
			node.Crash()
			n.After(n.upTo(3*time.Second), node.Restart)
			for range 80 {
				show(*held)
				n.Run(50 * time.Millisecond)
			}
		}
		if n.wantRounds(3); strings.Contains(n.reasons(), "a client") {
			n.t.Fatalf("a certifier is held: %s", n.reasons())
		}
	})
}

// Its answer would confirm to a client that a state is still unspent.
func TestACertifierThatMayLackARoundAnswersNoPoll(t *testing.T) {
	for name, learn := range map[string]func(w *world){
		"nothing":          nil,
		"a client's round": func(w *world) { w.witness(w.chain.Rounds[8].Checkpoint(), nil) },
		"a fork":           func(w *world) { w.witness(w.chain.Rounds[7].Checkpoint(), new(rivalChain().Latest().Checkpoint())) },
		"a round with no roots": func(w *world) {
			thin := w.latest(9)
			thin.Round.Roots = nil
			w.gate("certifier-0").Handle(w.Roster.Replicas(0)[0], &Answer{Latest: thin})
		},
		"that the replicas are silent": func(w *world) {
			w.partial = false
			w.addAll(proven, 6, append(certifiers(0, 1, 2, 3, 4), shardZero...)...)
			w.restartAll()
			for _, name := range shardZero {
				w.Node(name).Kill()
			}
		},
	} {
		w := witnessWorld(t)
		if learn != nil {
			learn(w)
		}
		logic := w.logic("certifier-0")
		if w.gate("certifier-0").Handle(w.Roster.Gateways()[0], new(wire.Poll)); logic.polled != (learn == nil) {
			t.Errorf("having learned %s, it answers: %v", name, logic.polled)
		}
	}
}
