package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
)

func TestASlowShardIsNotStarvedByShortRounds(t *testing.T) {
	n := newNet(t, 28, 2, Config{RoundLength: 100 * ms})
	n.shards[1].buildTime = func(int) time.Duration { return 1200 * ms }
	n.shards[1].mark()
	n.Run(10 * time.Second)
	n.wantAllIn(10 * time.Second)
}

// Seats 0 and 1 hear the shard, and the others do not. Seats 5 and 6 say that they are willing, and never vote.
func TestAHoldRunsOutAtAMinorityWhoseVotesAreNeeded(t *testing.T) {
	n := newNet(t, 30, 2, Config{})
	n.shards[1].buildTime = func(int) time.Duration { return time.Hour }
	n.shards[1].mark()
	n.hook = func(p *simloop.Packet) {
		_, note := p.Message.(*fence.Note)
		_, vote := p.Message.(*ballot.PrepareVote)
		p.Drop = note && p.To.Name >= "certifier-2" || vote && p.From.Name >= "certifier-5"
	}
	n.wantRounds(15, time.Minute)
}

func TestTwoLiarsHoldNoRound(t *testing.T) {
	n := newNet(t, 29, 2, Config{})
	n.hook = func(p *simloop.Packet) {
		if vote, ok := p.Message.(*ballot.CommitVote); ok && p.From.Name >= "certifier-5" {
			lie := *vote
			lie.Holds = []fence.Hold{{Shard: 1, Due: fence.Due{Round: vote.Round + 1, Index: 1 << 40}}}
			p.Message = &lie
		}
		if _, asks := p.Message.(*ballot.Wait); asks {
			t.Fatal("a round is held")
		}
	}
	n.wantRounds(5, 6*time.Second)
}

// The wait is no fault of the shard's. If it used up its allowance at the other four, any one of the three could end it.
func TestAWaitForSeatsThatCannotAttestCostsTheShardNothing(t *testing.T) {
	for name, dead := range map[string]int{"three disks are full": 0, "two seats are down and one disk is full": 2} {
		t.Run(name, func(t *testing.T) {
			n := newNet(t, 31, 2, Config{})
			n.Roster.Archive, n.shards[0].loaded = "somewhere", false
			for seat := range 3 {
				if node := n.certifier(seat); seat < dead {
					node.Kill()
				} else {
					node.Disk.SetFree(8 << 20)
				}
			}
			n.shards[1].buildTime = func(int) time.Duration { return time.Hour }
			n.shards[1].mark()
			n.Run(15 * time.Second)
			n.hook = func(p *simloop.Packet) {
				_, note := p.Message.(*fence.Note)
				p.Drop = note && p.To.Name == "certifier-2" && n.Elapsed() > time.Minute // so it takes the shard for down
				if _, sealed := p.Message.(*ballot.Prepare); sealed {
					t.Fatalf("the hold ended after %v", n.Elapsed())
				}
			}
			n.Run(time.Minute)
			n.hook = nil
			for seat := dead; seat < 3; seat++ {
				n.certifier(seat).Disk.SetFree(1 << 40)
			}
			n.wantRounds(1, 30*time.Second) // the shard is stuck, and now to blame
		})
	}
}
