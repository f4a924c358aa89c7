package sequencer

import (
	"math"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// rival signs a ballot as replica 2, which does not lead.
func (n *net) rival(b proof.Ballot) *ballot.Open {
	name := roster.AggregatorName(0, 2)
	return new(ballot.SignOpen(ballot.CurrentEpoch(n.Network, nil), b, name, n.Keys[name]))
}

func TestTwoLiarsWithAFormerKeyEndNoAttempt(t *testing.T) {
	for _, b := range []proof.Ballot{{Term: 1, Attempt: 9}, {Term: 1, Attempt: math.MaxUint64}, {Term: 2}, {Term: math.MaxUint64 - 1}} {
		n := newNet(t, 80, 1, Config{})
		forged := n.rival(b)
		n.Rekey(forged.Owner)
		n.hook = func(p *simloop.Packet) {
			m, ok := p.Message.(*ballot.PrepareVote)
			if ok && (p.From == n.certifier(0) || p.From == n.certifier(1)) {
				p.Message = &ballot.Refusal{Reply: m.Reply, Beaten: forged}
			}
		}
		n.wantRounds(5, 4200*ms)
		if n.sequencer.ballot.Attempt != 1 {
			t.Fatalf("shown %v, it went on to %v", b, n.sequencer.ballot)
		}
	}
}

func TestAReplicaCannotUseUpTheAttemptsOfAnothersTerm(t *testing.T) {
	n := newLeasedNet(t)
	rival := n.Node(roster.AggregatorName(0, 2))
	n.delays = map[string]time.Duration{rival.Name: time.Second} // so that it is never the one to be paused
	for _, attempt := range []uint64{math.MaxUint64, fence.Ceiling(simloop.Start, 0)} {
		leader := n.Node(n.sequencers()[0])
		n.fit = false
		leader.Pause() // so that its lease runs out
		n.Run(time.Second)
		for seat := range proof.CommitteeSize {
			rival.Env.Send(n.certifier(seat).Name, n.rival(proof.Ballot{Term: 1, Attempt: attempt}))
		}
		n.Run(time.Second)
		n.fit = true
		leader.Resume()
		n.wantRounds(3, 4*time.Second)
	}
}
