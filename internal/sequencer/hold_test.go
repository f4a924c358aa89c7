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
