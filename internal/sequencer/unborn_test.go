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

// Shards 1 and 2 would be a quorum for a moved certifier, though shard 0 alone is one for a seat from before the split.
func TestAReplicaAnswersAboutMovesOnlyOnceItsSplitIsCertified(t *testing.T) {
	for shards, want := range map[int]bool{2: false, 3: true} {
		n := newNet(t, 40, 3, Config{})
		n.Roster.Splits = []roster.Split{{Parent: 1, Shard: 2, First: 200}}
		c, answered := n.candidates["aggregator-2-0"], false
		c.host.(*fakeHost).known.Cut = proof.EvenCut(shards)
		n.hook = func(p *simloop.Packet) {
			if m, is := p.Message.(*wire.Instances); is && m.Nonce == 7 {
				answered = true
			}
		}
		c.Handle(n.Roster.Certifiers()[0], &wire.InstancesRequest{Nonce: 7})
		if n.Run(time.Second); answered != want {
			t.Errorf("with %d shards certified, it answers: %t", shards, answered)
		}
	}
}

// A split may be called off, and a lock that its replica had endorsed could then no longer be checked.
func TestAReplicaSequencesOnlyOnceItsSplitIsCertified(t *testing.T) {
	for shards, want := range map[int]bool{2: false, 3: true} {
		n := newNet(t, 40, 3, Config{})
		n.Roster.Splits, n.fit = []roster.Split{{Parent: 1, Shard: 2, First: 200}}, true
		c := n.candidates["aggregator-2-0"]
		c.host.(*fakeHost).known.Cut = proof.EvenCut(shards)
		for seat := range proof.Quorum {
			c.onVacant(seat, &ballot.Vacant{})
		}
		if stands := c.mayStand(); stands != want {
			t.Errorf("with %d shards certified, it stands: %t", shards, stands)
		}
	}
}
