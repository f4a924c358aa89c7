package rotation

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Five certifiers are held, so their rounds may be from before the restart was certified.
func TestARotationDropsNoRecoveryOnTheWordOfStoredRounds(t *testing.T) {
	own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(2, 3, 2))}
	recovered := own.Next()
	recovered.SetRestart(roster.Restart{Shard: 1, At: proof.Position{Term: 100, Index: 1}})
	f := findingsOf(own, recovered)
	if f.seen.Running = make([]string, proof.Quorum-1); f.awaited(true) == "" {
		t.Error("it would judge which restarts have happened by four certifiers' rounds")
	}
	if f.seen.Running, f.seen.Held = nil, make([]string, proof.Quorum); f.awaited(false) == "" {
		t.Error("the rotation goes ahead without the restart")
	}
	if awaited := f.awaited(true); awaited != "" {
		t.Error("in spite of --force, it waits for", awaited)
	}
	f.seen.Running, f.seen.Held = f.seen.Held, nil
	if awaited := f.awaited(false); awaited != "" {
		t.Error("though the newest round is known, it waits for", awaited)
	}
}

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
