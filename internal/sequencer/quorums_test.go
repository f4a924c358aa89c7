package sequencer

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

func (n *net) crash(names ...string) {
	for _, name := range names {
		n.Node(name).Crash()
	}
}

func TestRoundsGoOnWithoutAMinorityOfEachShard(t *testing.T) {
	for _, shards := range []int{4, 7} {
		n := newNet(t, 40, shards, Config{})
		n.wantRounds(1, 2*time.Second)
		for shard := range uint16(shards) {
			n.crash(roster.AggregatorName(shard, 0))
		}
		n.wantRounds(2, 3*time.Second)
		n.crash("aggregator-1-1", "aggregator-1-2")
		n.elect()
		n.wantRounds(2, 3*time.Second)
	}
}

func TestTheRecordWaitsForASplitToHappen(t *testing.T) {
	n := newNet(t, 40, 2, Config{})
	n.wantRounds(1, 2*time.Second)
	n.Split(1, 200)
	n.wantRounds(3, 4*time.Second)
	n.crash("aggregator-0-0", "aggregator-1-0", "aggregator-1-1")
	n.wantRounds(2, 3*time.Second)
}

// That release named seven holders one by one. Four of them need not be a quorum of today's set.
func TestARecordOfTheSixthReleaseIsReadFromItsHoldersAndMoves(t *testing.T) {
	n := newNet(t, 40, 4, Config{})
	n.wantRounds(1, 2*time.Second)
	seven := ballot.HolderSet{"aggregator-0-0", "aggregator-1-0", "aggregator-2-0", "aggregator-3-0", "aggregator-0-1", "aggregator-1-1", "aggregator-2-1"}
	n.Run(100 * ms)
	s := n.sequencer
	stored := Record{Prepared: &ballot.SignCommit(s.epoch, s.attempt.open, *s.attempt.newest, s.env.Key, seven).Prepared, Serial: 9}
	for _, name := range seven {
		s.env.Send(name, &Write{Bid: s.attempt.bid, Record: stored})
	}
	n.Run(100 * ms)
	n.crash(seven[:4]...)
	n.elect()
	n.wantPause(2 * time.Second)
	n.Node("aggregator-3-0").Restart()
	n.wantRounds(3, 4*time.Second)
	n.crash("aggregator-3-0")
	n.wantRounds(2, 3*time.Second)
}

func TestAnUnsureSeatCountsBesideAQuorumThatHasKeptRunning(t *testing.T) {
	n := newNet(t, 40, 3, Config{})
	n.wantRounds(2, 2*time.Second)
	n.crash("certifier-5", "certifier-6", "aggregator-2-1")
	n.hook = n.unsure
	n.wantRounds(2, 3*time.Second)
	n.elect()
	n.wantRounds(2, 3*time.Second)
	n.candidates[n.leader.Name].host.(*fakeHost).outdated = true
	n.wantPause(3 * time.Second)
}

func TestAnUnsureSeatDoesNotCountIfEveryCopyOfTheRecordIsLost(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hideRound(func(to string) bool { return to != "aggregator-0-2" })
	n.wipe("aggregator-0-0")
	n.wipe("aggregator-0-1")
	n.hook = n.unsure
	n.elect()
	n.wantPause(3 * time.Second)
	if awaited := untilSent[ballot.Renew](n).Awaited; !slices.Equal(awaited, []string{"certifier-0", "certifier-1"}) {
		t.Fatalf("before any attempt has failed, it awaits %v", awaited)
	}
	n.Heal()
	n.wantRounds(2, 2*time.Second)
}

// The test answers for the new machine, which has the old one's name.
func TestAMovedHoldersOldMachineHidesNoRound(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(3, 3*time.Second)
	moved, _ := n.Roster.Node("aggregator-0-0")
	n.hideRound(func(to string) bool {
		if s := n.sequencer; to == moved.Name {
			written := &Written{Bid: s.attempt.bid, Serial: s.attempt.serial}
			s.after(ms, func() { s.Handle(moved, written) })
		}
		return to == n.leader.Name
	})
	n.hook = func(p *simloop.Packet) {
		n.unsure(p)
		p.Drop = p.From.Name == "aggregator-0-1"
	}
	n.elect()
	n.wantPause(3 * time.Second)
	n.hook = n.unsure
	n.wantRounds(2, 2*time.Second)
}

// Replicas that have just joined may be the only nodes with a round, and none of these knows of them.
func TestThreeUnsureSeatsDoNotCountBesideUnsureHoldersThoughAllHaveAnswered(t *testing.T) {
	var awaited []string
	start := func(firstSure string) *net {
		n := newCommittee(t, 40, 1, Config{})
		n.hook = func(p *simloop.Packet) {
			if m, ok := p.Clone().(*ballot.Promised); ok && p.From.Name < firstSure {
				p.Message, m.Unsure = m, true
			}
			if m, ok := p.Message.(*ballot.Renew); ok && p.To == n.certifier(0) {
				awaited = m.Awaited
			}
		}
		n.elect()
		return n
	}
	start("certifier-2").wantRounds(1, 2*time.Second)
	if start("certifier-3").wantPause(2 * time.Second); len(awaited) != 3 {
		t.Fatalf("an unsure seat is told that rounds wait for %v", awaited)
	}
}

func TestAVoteThatTheHoldersDoNotMakeUpForIsNotCounted(t *testing.T) {
	for name, c := range map[string]struct {
		rounds uint64 // after two, the holders are sure
		edit   func(vote any)
	}{
		"a lock from a start after the record": {2, func(vote any) {
			if m, ok := vote.(*ballot.LockVote); ok {
				m.Unsure, m.Nonce = true, m.Round
			}
		}},
		"a commit vote from a start after the record": {2, func(vote any) {
			if m, ok := vote.(*ballot.CommitVote); ok {
				m.Unsure, m.Nonce = true, m.Round
			}
		}},
		"a commit vote beside unsure holders": {0, func(vote any) {
			if m, ok := vote.(*ballot.CommitVote); ok {
				m.Unsure = true
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNet(t, 40, 1, Config{})
			n.wantRounds(c.rounds, 2*time.Second)
			n.crash("certifier-5", "certifier-6")
			n.hook = func(p *simloop.Packet) {
				if p.From == n.certifier(2) {
					p.Message = p.Clone()
					c.edit(p.Message)
				}
			}
			n.wantPause(3 * time.Second)
		})
	}
}

func TestAHolderIsNotSureOnAWordForItsLastLife(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.wipe("aggregator-0-0")
	sure := &n.candidates["aggregator-0-0"].holder.process.Sure
	if n.wantRounds(2, 3*time.Second); *sure {
		t.Fatal("it is sure, and has seen no round through that was recorded after the sequencer met it")
	}
	if n.wantRounds(1, 2*time.Second); !*sure {
		t.Fatal("it is still unsure")
	}
}

func TestABallotWhoseReadBringsNewsGivesWayToAnother(t *testing.T) {
	hideTheRestart := func(n *net) { // which would be news too, and may come apart from any other
		n.hook = func(p *simloop.Packet) {
			if p.From.Name == "aggregator-0-1" {
				drop[Found](p)
			}
		}
	}
	for name, c := range map[string]struct {
		attempt uint64
		before  func(n *net)
	}{
		"none": {1, hideTheRestart},
		"a restarted holder": {2, func(n *net) {
			n.crash("aggregator-0-0", "aggregator-2-1", "aggregator-2-2") // so the last sequencer is needed
		}},
		"a later record": {2, func(n *net) {
			n.Isolate("aggregator-0-2")
			n.wantRounds(1, 2*time.Second)
			n.Heal()
			hideTheRestart(n)
		}},
	} {
		n := newNet(t, 40, 3, Config{})
		n.lag = func() int { return 0 }
		n.wantRounds(3, 3*time.Second)
		c.before(n)
		n.elect()
		if n.wantRounds(1, time.Second); n.latest().Certificate.Attempt != c.attempt {
			t.Errorf("%s: the round is of attempt %d", name, n.latest().Certificate.Attempt)
		}
	}
}
