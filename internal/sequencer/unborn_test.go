package sequencer

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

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
