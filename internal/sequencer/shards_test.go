package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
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
	// It returns with a backlog, and is waited for at once.
	n.shards[1].buildTime = func(int) time.Duration { return 350 * ms }
	n.shards[1].node.Restart()
	n.wantRounds(1, 2*time.Second)
	if !n.includes(n.round(), 1) {
		t.Fatal("the returning shard was left out")
	}
	n.wantAllIn(2 * time.Second)
}

func TestAShardThatIsBehindDoesNotStarve(t *testing.T) {
	n := newNet(t, 21, 2, Config{})
	n.wantRounds(1, time.Second)
	n.shards[1].node.Crash()
	n.wantRounds(4, 5*time.Second)
	// Each round that it misses makes its next slice slower still.
	n.shards[1].buildTime = func(spends int) time.Duration { return time.Duration(spends) * 45 * ms }
	n.shards[1].node.Restart()
	n.wantRounds(2, 4*time.Second)
	if n.includes(6, 1) || !n.includes(7, 1) {
		t.Fatalf("cuts %v then %v, want one miss and then a long wait", n.rounds[6].Cut, n.rounds[7].Cut)
	}
	n.wantRounds(4, 5*time.Second)
	if !n.includes(10, 1) || !n.includes(11, 1) {
		t.Fatal("it did not stay in")
	}
}

func TestABacklogTooLargeForAnyWaitGoesInSmallerSlices(t *testing.T) {
	n := newNet(t, 22, 2, Config{MaxSpends: 40})
	n.shards[1].node.Crash()
	n.wantRounds(10, 11*time.Second)
	n.shards[1].loaded = false
	n.shards[1].buildTime = func(spends int) time.Duration { return time.Duration(spends) * 60 * ms }
	n.shards[1].node.Restart()
	n.wantAllIn(20 * time.Second)
}

func TestAStuckShardHoldsUpOnlyItsFirstTwoRounds(t *testing.T) {
	n := newNet(t, 23, 2, Config{})
	n.shards[1].buildTime = func(int) time.Duration { return time.Hour }
	n.wantRounds(60, 62*time.Second)
	for round := uint64(3); round <= 60; round++ {
		if n.wait(round) > 130*ms {
			t.Fatalf("round %d took %v", round, n.wait(round))
		}
	}
	n.shards[1].buildTime = func(int) time.Duration { return 20 * ms }
	n.wantAllIn((maxLead + 2) * time.Second)
}

func TestASlowShardDelaysOnlyItselfAndMeetsItsDeadlines(t *testing.T) {
	const known = 9 // rounds, until it is known to be slow
	for build, gap := range map[time.Duration]uint64{600 * ms: 1, 1200 * ms: 2, 1900 * ms: 3} {
		n := newNet(t, 27, 2, Config{})
		n.shards[1].buildTime = func(int) time.Duration { return build }
		n.wantRounds(30, 31*time.Second)
		var last uint64
		for round := uint64(1); round <= 30; round++ {
			if round-last > 4 || round > known && (round-last > gap || n.wait(round) > 130*ms) {
				t.Fatalf("building in %v: round %d took %v, and it was last in round %d", build, round, n.wait(round), last)
			}
			if n.includes(round, 1) {
				last = round
			}
		}
		n.shards[1].buildTime = func(int) time.Duration { return 20 * ms }
		n.wantRounds(2*maxLead+1, 10*time.Second)
		if n.sequencer.attempt.asked[1] != nil || !n.includes(n.round(), 1) {
			t.Fatalf("after building in %v, it is quick again, and still booked or left out", build)
		}
	}
}

func TestShardsThatAreAllSlowAreNeitherLeftOutNorBooked(t *testing.T) {
	n := newNet(t, 30, 4, Config{})
	for i, build := range []time.Duration{250 * ms, 400 * ms, 550 * ms, 700 * ms} {
		n.shards[i].buildTime = func(int) time.Duration { return build }
	}
	n.wantRounds(1, 2*time.Second)
	for range 6 {
		n.wantRounds(1, 2*time.Second)
		if !n.includes(n.round(), 3) || len(n.sequencer.attempt.asked) > 0 {
			t.Fatalf("round %d has cut %v, and %d shards are booked", n.round(), n.latest().Cut, len(n.sequencer.attempt.asked))
		}
	}
}

func TestASlowShardIsNotStarvedByShortRounds(t *testing.T) {
	n := newNet(t, 28, 2, Config{RoundLength: 100 * ms})
	n.shards[1].buildTime = func(int) time.Duration { return 1200 * ms }
	n.Run(10 * time.Second)
	n.wantAllIn(10 * time.Second)
}

func TestABookedShardThatDiesIsAskedAtEachCloseAgain(t *testing.T) {
	n := newNet(t, 29, 2, Config{})
	n.shards[1].buildTime = func(int) time.Duration { return 1900 * ms }
	n.wantRounds(10, 13*time.Second)
	if booked := n.sequencer.attempt.asked[1]; booked == nil || booked.lead != maxLead {
		t.Fatal("the shard is not booked")
	}
	n.shards[1].node.Crash()
	n.wantRounds(maxLead, 4*time.Second)
	n.shards[1].buildTime = func(int) time.Duration { return 20 * ms }
	n.shards[1].node.Restart()
	n.wantRounds(1, 2*time.Second)
	if !n.includes(n.round(), 1) {
		t.Fatal("the returning shard was left out")
	}
}

func TestAShardWhoseSliceWentMissingIsLeftOutOnce(t *testing.T) {
	n := newNet(t, 24, 2, Config{})
	n.wantRounds(2, 2*time.Second)
	// Shard 1 reaches three honest certifiers. Two liars confirm its slice, and never vote.
	for _, seat := range []int{3, 4} {
		n.Cut(n.shards[1].node.Name, n.certifier(seat).Name)
	}
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*ballot.PrepareVote); ok && m.Ballot.Attempt == 1 && (p.From == n.certifier(5) || p.From == n.certifier(6)) {
			p.Drop = true
		}
	}
	n.wantRounds(2, 7*time.Second)
	if n.includes(3, 1) || !n.includes(3, 0) || !n.includes(4, 1) {
		t.Fatalf("cuts %v then %v", n.rounds[3].Cut, n.rounds[4].Cut)
	}
}

func TestABadAnswerFromOneShardSpoilsNoHeader(t *testing.T) {
	for name, spoil := range map[string]func(*wire.SliceReady){
		"roots missing":     func(m *wire.SliceReady) { m.Roots = m.Roots[1:] },
		"cut goes back":     func(m *wire.SliceReady) { m.Cut = proof.Position{} },
		"no count":          func(m *wire.SliceReady) { m.Inserted = 0 },
		"wrong count":       func(m *wire.SliceReady) { m.Inserted++ },
		"unproven root":     func(m *wire.SliceReady) { m.Roots[3][0]++ },
		"split elsewhere":   func(m *wire.SliceReady) { m.Split = &wire.Split{Shard: 2, First: 7} },
		"split onto shard0": func(m *wire.SliceReady) { m.Split = &wire.Split{First: 200} },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNet(t, 25, 2, Config{})
			n.wantRounds(2, 2*time.Second)
			n.hook = func(p *simloop.Packet) {
				if m, ok := p.Clone().(*wire.SliceReady); ok && p.From == n.shards[1].node {
					spoil(m)
					p.Message = m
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

func TestAShardIsNotBookedForWhatTheCommitteeLacked(t *testing.T) {
	n := newNet(t, 21, 2, Config{})
	n.wantRounds(1, time.Second)
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*ballot.SliceHeld); ok && m.Shard == 1 && p.From.Name >= roster.CertifierName(4) {
			p.Drop = true
		}
	}
	n.wantRounds(5, 10*time.Second) // a miss, a long wait, and the rest after it
	n.hook = nil
	n.wantRounds(1, 3*time.Second)
	if n.includes(6, 1) || !n.includes(7, 1) {
		t.Fatalf("cuts %v then %v, want it in as soon as five hold its slice", n.rounds[6].Cut, n.rounds[7].Cut)
	}
}

// A real shard builds nothing on such a split, and would be booked ahead for being late.
func TestAShardIsNotAskedToBuildOnItsUncertifiedSplit(t *testing.T) {
	n := newNet(t, 26, 2, Config{CertifyDelay: 3 * time.Second, Timeout: 10 * time.Second})
	n.wantRounds(2, 10*time.Second)
	others := 0
	n.hook = func(p *simloop.Packet) {
		m, ok := p.Message.(*wire.SliceRequest)
		if !ok || len(m.Steps[0].Cut) == len(m.Steps[len(m.Steps)-1].Cut) {
			return
		}
		if p.To.Name == roster.AggregatorName(1, 0) || p.To.Name == roster.AggregatorName(2, 0) {
			t.Errorf("%s is asked for round %d", p.To.Name, m.Round)
		}
		others++
	}
	n.Split(1, 192)
	n.shards[1].split = &wire.Split{Shard: 2, First: 192}
	n.wantRounds(8, 20*time.Second)
	if cut := n.latest().Cut; len(cut) != 3 || others == 0 || !n.includes(n.round(), 1) {
		t.Fatalf("cut %v, and %d requests while the split was uncertified", cut, others)
	}
}
