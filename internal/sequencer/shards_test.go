package sequencer

import (
	"strconv"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

func TestADeadShardDelaysOnlyItself(t *testing.T) {
	n := newNet(t, 20, 3, Config{})
	n.wantRounds(2, 2*time.Second)
	n.shards[1].node.Crash()
	n.wantRounds(12, 13*time.Second)
	for round := uint64(3); round <= n.round(); round++ {
		if n.wait(round) > 130*ms || n.includes(round, 1) || !n.includes(round, 2) {
			t.Fatalf("round %d took %v, with cut %v", round, n.wait(round), n.rounds[round].Cut)
		}
	}
	n.shards[1].node.Restart()
	n.wantRounds(2, 3*time.Second) // the certifiers must first ask for the entries that they missed
	if !n.includes(n.round(), 1) && !n.includes(n.round()-1, 1) {
		t.Fatal("the returning shard was left out")
	}
	n.wantAllIn(2 * time.Second)
}

func TestAStuckShardCostsTheOthersOnlyTheLeastWait(t *testing.T) {
	n := newNet(t, 23, 2, Config{})
	n.shards[1].buildTime = func(int) time.Duration { return time.Hour }
	n.wantRounds(60, 62*time.Second)
	for round := uint64(2); round <= 60; round++ {
		if n.wait(round) > 130*ms {
			t.Fatalf("round %d took %v", round, n.wait(round))
		}
	}
	n.shards[1].buildTime = func(int) time.Duration { return 20 * ms }
	n.wantAllIn(2 * time.Second)
}

// Were the idle shard's answer not enough, it would soon refuse spends for want of rounds.
func TestRoundsGoOnWhenTheOnlyBusyShardDies(t *testing.T) {
	n := newNet(t, 31, 2, Config{})
	n.shards[0].loaded = false
	n.wantRounds(2, 2*time.Second)
	n.shards[1].node.Crash()
	n.wantRounds(10, 11*time.Second)
}

func TestNoRoundIsMadeUntilSomeShardHasOffered(t *testing.T) {
	n := newNet(t, 32, 2, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hook = drop[wire.Offer]
	n.wantPause(3 * time.Second)
	n.hook = nil
	n.wantRounds(1, resendEvery+50*ms)
}

func TestALateShardLosesOnlyItsLastStep(t *testing.T) {
	n := newNet(t, 21, 2, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Offer); ok && m.Final && p.From == n.shards[1].node {
			p.Delay = 200 * ms
		}
	}
	n.wantRounds(3, 4*time.Second)
	for round := uint64(3); round <= 5; round++ {
		if moved := n.rounds[round].Cut[1].Index - n.rounds[round-1].Cut[1].Index; moved != 1 || n.wait(round) > 130*ms {
			t.Fatalf("round %d took %v, and %d of the shard's entries", round, n.wait(round), moved)
		}
	}
	n.hook = nil
	n.wantAllIn(2 * time.Second)
}

func TestTheFurthestOfferIsTakenWhateverTheOrder(t *testing.T) {
	n := newNet(t, 33, 2, Config{})
	n.wantRounds(2, 2*time.Second)
	n.shards[0].buildTime = func(int) time.Duration { return 80 * ms }
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Offer); ok && !m.Final && p.From == n.shards[1].node {
			p.Delay = 20 * ms
		}
	}
	n.wantRounds(1, 2*time.Second)
	if cut := n.latest().Cut[1]; cut.Position != n.shards[1].offers[1].Cut {
		t.Fatalf("cut %v", cut)
	}
}

func TestShardsThatAreAllSlowAreAllWaitedFor(t *testing.T) {
	n := newNet(t, 30, 4, Config{})
	for i, build := range []time.Duration{150 * ms, 220 * ms, 300 * ms, 400 * ms} {
		n.shards[i].buildTime = func(int) time.Duration { return build }
	}
	n.wantRounds(1, 2*time.Second)
	for range 6 {
		n.wantRounds(1, 2*time.Second)
		if !n.includes(n.round(), 3) {
			t.Fatalf("round %d has cut %v", n.round(), n.latest().Cut)
		}
	}
}

func TestShardsThatAreMostlyDeadAreNotWaitedFor(t *testing.T) {
	n := newNet(t, 34, 4, Config{})
	n.wantRounds(2, 2*time.Second)
	for _, s := range n.shards[1:] {
		s.node.Crash()
	}
	n.wantRounds(3, 4*time.Second)
	if wait := n.wait(5); wait > 130*ms {
		t.Fatalf("a round took %v", wait)
	}
}

func TestABallotsFirstRoundWaitsForABacklog(t *testing.T) {
	n := newNet(t, 35, 2, Config{})
	n.wantRounds(2, 2*time.Second)
	n.Run(900 * ms)
	n.shards[1].buildTime = func(int) time.Duration { return 400 * ms }
	n.lag = func() int { return 0 }
	n.elect()
	n.wantRounds(2, 3*time.Second)
	if !n.includes(3, 1) || n.includes(4, 1) {
		t.Fatalf("cuts %v then %v", n.rounds[3].Cut, n.rounds[4].Cut)
	}
}

// Each shard misses two certifiers, so only three have seen both slices.
func TestAnyFiveMayAttestAndAnyFiveVote(t *testing.T) {
	n := newNet(t, 24, 2, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.SlicePart); ok {
			to, _ := n.Roster.Node(p.To.Name)
			p.Drop = to.Index/2 == int(m.First>>7)
		}
	}
	n.wantRounds(3, 4*time.Second)
	for round := uint64(3); round <= 5; round++ {
		if !n.includes(round, 0) || !n.includes(round, 1) || n.wait(round) > 60*ms {
			t.Fatalf("round %d took %v, with cut %v", round, n.wait(round), n.rounds[round].Cut)
		}
	}
}

// It stands on the very roots and cut that the next round does. But its leaves
// carry the round that it missed, so replicas would replay it to another root.
func TestALateOfferIsNotTakenInTheNextRound(t *testing.T) {
	n := newNet(t, 36, 2, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Offer); ok && p.From == n.shards[1].node {
			p.Drop, p.Delay = m.Round != 3, time.Second
		}
	}
	n.wantRounds(3, 4*time.Second)
	if n.rounds[5].Cut[1] != n.rounds[2].Cut[1] || n.sequencer.ballot.Attempt != 1 {
		t.Fatalf("cut %v in attempt %d", n.rounds[5].Cut, n.sequencer.ballot.Attempt)
	}
}

func TestALeaderHearsWhetherMostOthersAreLate(t *testing.T) {
	n := newNet(t, 37, 4, Config{})
	n.wantRounds(1, time.Second)
	pulse := func(shard int) (othersLate bool) {
		n.hook = func(p *simloop.Packet) {
			if m, ok := p.Message.(*wire.PulseAnswer); ok && m.Sent == 7 {
				othersLate = m.OthersLate
			}
		}
		n.shards[shard].env.Send(n.leader.Name, &wire.Pulse{Sent: 7, Late: true})
		n.Run(10 * ms)
		return othersLate
	}
	pulse(1) // a shard counts once
	if pulse(1) || pulse(2) || !pulse(3) {
		t.Fatal("want it said only once two of the three others are late")
	}
	n.Run(pulseMemory)
	if pulse(3) {
		t.Fatal("it is still said when they are no longer late")
	}
}

func TestALeaderHearsWhichOfItsReplicasShareAMachineWithALeader(t *testing.T) {
	n := newNet(t, 37, 3, Config{})
	n.wantRounds(1, time.Second)
	asker, other := n.shards[1].env.Name, n.shards[2].env.Name
	for i, node := range n.Roster.Nodes {
		if node.Name == other || node.Name == roster.AggregatorName(1, 2) {
			n.Roster.Nodes[i].Address = "shared.invalid:" + strconv.Itoa(i)
		}
	}
	var heard [roster.MaxReplicas]uint8
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.PulseAnswer); ok && p.To.Name == asker {
			heard = m.Neighbours
		}
	}
	for _, shard := range []int{2, 1} {
		n.shards[shard].env.Send(n.leader.Name, &wire.Pulse{})
		n.Run(10 * ms)
	}
	if heard != [roster.MaxReplicas]uint8{2: 1} {
		t.Fatalf("it hears %v", heard)
	}
}

func TestABadAnswerFromOneShardSpoilsNoHeader(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Offer){
		"roots missing":     func(m *wire.Offer) { m.Roots = m.Roots[1:] },
		"cut goes back":     func(m *wire.Offer) { m.Cut = proof.Position{} },
		"no count":          func(m *wire.Offer) { m.Added = 0 },
		"wrong count":       func(m *wire.Offer) { m.Added++ },
		"unproven root":     func(m *wire.Offer) { m.Roots[3][0]++ },
		"four attestations": func(m *wire.Offer) { m.Votes = m.Votes[1:] },
		"another parent":    func(m *wire.Offer) { m.Parent.Index-- },
		"another ballot":    func(m *wire.Offer) { m.Ballot.Attempt++ },
		"split elsewhere":   func(m *wire.Offer) { m.Split = &wire.Split{Shard: 2, First: 7} },
		"split not listed":  func(m *wire.Offer) { m.Split = &wire.Split{Shard: 2, First: 200} },
		"blank split":       func(m *wire.Offer) { m.Split = &wire.Split{} },
		"last index":        func(m *wire.Offer) { m.Cut.Index = 1 << 63 },
		"last term":         func(m *wire.Offer) { m.Cut.Term = 1 << 63 },
		"split onto shard0": func(m *wire.Offer) { m.Split = &wire.Split{First: 200} },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNet(t, 25, 2, Config{})
			n.wantRounds(2, 2*time.Second)
			n.hook = func(p *simloop.Packet) {
				if m, ok := p.Clone().(*wire.Offer); ok && p.From == n.shards[1].node {
					spoil(m)
					p.Message = n.shards[1].sign(m)
				}
			}
			n.wantRounds(1, 2*time.Second)
			if n.includes(3, 1) || !n.includes(3, 0) || n.sequencer.ballot.Attempt != 1 {
				t.Fatalf("cut %v in attempt %d", n.latest().Cut, n.sequencer.ballot.Attempt)
			}
		})
	}
}

func TestASplitGivesTheTopOfARangeToANewShard(t *testing.T) {
	n := newNet(t, 26, 2, Config{})
	n.wantRounds(2, 2*time.Second)
	n.Split(0, 64)
	n.shards[0].split = &wire.Split{Shard: 2, First: 64}
	n.wantRounds(2, 3*time.Second) // the new shard is not up yet
	if cut := n.latest().Cut; len(cut) != 3 || cut[0].Last != 63 || cut[1] != (proof.ShardCut{Shard: 2, First: 64, Last: 127}) {
		t.Fatalf("cut %v", cut)
	}
	n.addShard()
	n.wantRounds(2, 3*time.Second)
	if !n.includes(n.round(), 2) {
		t.Fatal("the new shard's spends are not certified")
	}
	n.wantAllIn(2 * time.Second)
}

func TestASoleShardsLastStepIsWaitedForLonger(t *testing.T) {
	n := newNet(t, 38, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	if patience := untilSent[wire.Agenda](n).Patience; patience != DefaultTimeout/2 {
		t.Fatalf("it is told %v", patience)
	}
	round := n.round() + 2
	n.hook = func(p *simloop.Packet) {
		if o, ok := p.Message.(*wire.Offer); ok {
			p.Drop = o.Final && o.Round == round
		}
	}
	n.wantRounds(3, 7*time.Second)
	if wait := n.wait(round); wait < DefaultTimeout/2 || wait > DefaultTimeout/2+100*ms || !n.includes(round, 0) {
		t.Fatalf("without its last step the round took %v, with cut %v", wait, n.rounds[round].Cut)
	}
}

func TestARoundWhoseOffersCameEarlyIsSealedAsItCloses(t *testing.T) {
	n := newNet(t, 39, 1, Config{})
	s := n.shards[0]
	s.loaded = false
	n.wantRounds(2, 2*time.Second)
	early := *s.offers[0]
	early.Round, early.Parent = 3, early.Cut
	s.buildTime = func(int) time.Duration { return time.Hour }
	s.env.Send(s.sequencer, s.sign(&early))
	n.wantRounds(1, 2*time.Second)
	if n.wait(3) > 30*ms {
		t.Fatalf("it took %v", n.wait(3))
	}
}

func TestAnOfferThatItsShardDidNotSignSpoilsNoHeader(t *testing.T) {
	n := newNet(t, 25, 2, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Clone().(*wire.Offer); ok && p.From == n.shards[1].node {
			m.Cut.Index++
			p.Message = m
		}
	}
	n.wantRounds(1, 2*time.Second)
	if n.includes(3, 1) || !n.includes(3, 0) || n.sequencer.ballot.Attempt != 1 {
		t.Fatalf("cut %v in attempt %d", n.latest().Cut, n.sequencer.ballot.Attempt)
	}
}

// A ballot's first round waits longest for a missing shard, and that wait is no failure.
func TestAShortTimeoutLeavesRoomToWaitForADeadShard(t *testing.T) {
	n := newCommittee(t, 32, 2, Config{Timeout: 100 * ms})
	n.shards[1].node.Crash()
	n.elect()
	n.wantRounds(3, 6*time.Second)
}
