package rotation

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// The parent's log may hold the split's entry, and the new replicas may be gone.
func TestARotationRevivesNoSplitThatWasCalledOff(t *testing.T) {
	before := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(1, 3, 1))}
	asked := before.Next()
	shard := asked.AddSplit(0, 128)
	asked.Nodes = append(asked.Nodes, withKeys(roster.NewReplicas(shard, 0, 3))...)
	forbidden := asked.Next()
	forbidden.Cancelled = []uint16{shard}
	dropped := forbidden.Next()
	dropped.SettleCancellations(proof.EvenCut(1))

	for name, c := range map[string]struct {
		own, seats *roster.Roster
		listed     bool
	}{
		"this folder dropped it":                   {dropped, dropped, false},
		"this folder forbade it":                   {forbidden, forbidden, true},
		"another copy dropped it":                  {before, dropped, false},
		"another copy forbade this folder's split": {asked, forbidden, true},
		"another copy dropped this folder's split": {asked, dropped, true},
	} {
		f := findingsOf(c.own, c.seats)
		first := f.reclaim(config.Trust{Key: proof.PublicKey(unheldKey())})
		if err := first.Check(); err != nil || !first.CallsOff(shard) {
			t.Errorf("%s, and the roster no longer calls it off (%v)", name, err)
		}
		// Whoever else dropped it may be a thief, who has not waited for the rounds in flight.
		if listed := len(first.Replicas(shard)) > 0; listed != c.listed {
			t.Errorf("%s, and its replicas are listed: %t", name, listed)
		}
	}
}
