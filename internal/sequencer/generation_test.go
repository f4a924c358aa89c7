package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// admitBack has a seat that hideRound put on a backup know that it is.
func (n *net) admitBack(seat int) {
	n.seats[seat].Restore(n.certifier(seat), n.certifier(seat).Disk)
}

// Two liars and the restored seat are three of the five that locked the round, and no holder in reach has its record.
func TestARestoredSeatHidesNoRoundThoughEveryCopyOfTheRecordIsLost(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hideRound(func(to string) bool { return to != "aggregator-0-2" })
	n.admitBack(2)
	n.wipe("aggregator-0-0")
	n.wipe("aggregator-0-1")
	n.elect()
	n.wantPause(3 * time.Second)
	n.Heal()
	n.fit = true
	n.wantRounds(2, 5*time.Second)
}

// Replicas that have just joined may be the only nodes with a round, and none of these knows of them.
func TestThreeWipedSeatsPauseTheRoundsThoughAllHaveAnswered(t *testing.T) {
	for wiped, goOn := range map[int]bool{2: true, 3: false} {
		n := newNet(t, 40, 1, Config{})
		n.wantRounds(1, 2*time.Second)
		for seat := range wiped {
			n.seats[seat].Restore(n.certifier(seat), nil)
		}
		if goOn {
			n.wantRounds(2, 3*time.Second)
		} else {
			n.wantPause(time.Minute)
		}
	}
}

func TestASeatThatHasRejoinedCountsBesideTwoDeadOnesAndRestartedHolders(t *testing.T) {
	n := newNet(t, 40, 3, Config{})
	n.wantRounds(2, 2*time.Second)
	n.seats[2].Restore(n.certifier(2), nil)
	n.RunUntil(3*time.Second, n.seats[2].Intact)
	n.crash("certifier-5", "certifier-6", "aggregator-2-1")
	for _, replica := range n.Roster.Replicas(0) {
		n.Node(replica.Name).Restart()
	}
	n.elect()
	n.wantRounds(2, 3*time.Second)
}

// Seat 0 and two liars lock a round, and seat 0 is wiped. Its peers get the request only once they have briefed it.
func TestAWipedSeatsLockVoteCompletesNoQuorum(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.leader.View = n.View()
	var late []func()
	n.hook = func(p *simloop.Packet) {
		drop[wire.Counted](p) // so the sequencer stays in its ballot
		if m, ok := p.Message.(*ballot.Commit); ok && p.To.Name > "certifier-2" {
			from, to := p.From, p.To.Name
			p.Drop, late = true, append(late, func() { from.Env.Send(to, m) })
		}
	}
	untilSent[ballot.LockVote](n)
	n.Run(50 * ms)
	if n.seats[0].Restore(n.certifier(0), nil); !n.RunUntil(3*time.Second, n.seats[0].Intact) {
		t.Fatal("the script is wrong: the seat has not rejoined")
	}
	n.hook = func(p *simloop.Packet) {
		drop[wire.Counted](p)
		if m, ok := p.Message.(*ballot.Commit); ok && m.Locked != nil {
			t.Fatal("five have locked the round, and one of them has forgotten it")
		}
	}
	runAll(late)
	n.wantPause(time.Second)
	n.hook, n.leader.View = nil, nil
	n.wantRounds(2, 2*time.Second)
}

// Of the five seats in reach, two lie, two have missed the calling off, and one is restored.
func TestADroppedShardIsNotBornOfOldRosters(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.Split(0, 128)
	asked := n.View()
	n.Roster = n.Roster.Next()
	n.Roster.Cancelled = []uint16{1}
	n.wantRounds(5, 6*time.Second)
	for _, node := range append(n.Roster.Certifiers()[2:], n.Roster.Replicas(0)...) {
		n.Node(node.Name).View = asked
	}
	n.Isolate(n.certifier(0).Name, n.certifier(1).Name)
	n.seats[2].Restore(n.certifier(2), nil)
	n.elect()
	n.shards[0].split = &wire.Split{Shard: 1, First: 128}
	n.wantPause(time.Minute)
}

// A seat is wiped at each moment of a round in turn, with one round in flight or three.
func TestANewGenerationFailsNoAttemptAndDropsNoRound(t *testing.T) {
	for _, delay := range []time.Duration{0, 2500 * ms} {
		var worst time.Duration
		for offset := 900 * ms; offset < 1100*ms; offset += 10 * ms {
			n := newNet(t, 40, 2, Config{CertifyDelay: delay})
			n.wantRounds(2, 5*time.Second)
			n.untilClosed()
			first, agenda := n.round(), n.sequencer.attempt.agenda
			headers := map[uint64]any{}
			n.hook = func(p *simloop.Packet) {
				if m, ok := p.Message.(*ballot.Prepare); ok {
					header := m.Proposal.Block.Header
					if earlier, sealed := headers[header.Round]; sealed && earlier != header {
						t.Fatalf("round %d is sealed twice", header.Round)
					}
					headers[header.Round] = header
				}
			}
			n.Run(offset)
			n.seats[3].Restore(n.certifier(3), nil)
			n.wantRounds(5, 7*time.Second)
			if a := n.sequencer.attempt; a.open.Generation == 0 || a.agenda != agenda || !n.seats[3].Intact() {
				t.Fatalf("wiped after %v: the ballot is of generation %d, and the shards are told of %v", offset, a.open.Generation, a.agenda)
			}
			for round := first + 1; delay == 0 && round <= n.round(); round++ { // otherwise the newest round's delay holds those under it
				worst = max(worst, n.certified[round]-n.certified[first]-time.Duration(round-first)*time.Second)
				if gap := n.certified[round] - n.certified[round-1]; gap < time.Second/2 {
					t.Fatalf("wiped after %v: round %d follows in %v", offset, round, gap)
				}
			}
		}
		t.Logf("with a delay of %v, a round is at most %v late", delay, worst)
		if worst > maxSpareWait+50*ms { // any restart of a seat can cost one wait for its spare vote
			t.Errorf("with a delay of %v, a round is %v late", delay, worst)
		}
	}
}
