package rotation

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Five seats showed the split to its shard. Two now deny it, and one is down.
func TestARotationKeepsASplitThatItsShardMayHaveLogged(t *testing.T) {
	own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(2, 3, 2))}
	split := own.Next()
	split.Splits = []roster.Split{{Parent: 1, Shard: 2, First: 200}}
	var answers []heldRoster
	for seat, held := range []*roster.Roster{split, split, own, own, own, own} {
		answers = append(answers, heldRoster{held, own.Certifiers()[seat], true})
	}
	for _, n := range own.Replicas(1) {
		answers = append(answers, heldRoster{split, n, true})
	}
	f := &findings{own: own}
	f.weigh(answers)
	if !slices.ContainsFunc(f.rosters, func(r *roster.Roster) bool { return len(r.Splits) > 0 }) {
		t.Error("the split is dropped")
	}
}

// Five certifiers wait at their start, so their rounds may be from before the restart was certified.
func TestARotationDropsNoRecoveryOnTheWordOfStoredRounds(t *testing.T) {
	own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(2, 3, 2))}
	recovered := own.Next()
	recovered.SetRestart(roster.Restart{Shard: 1, At: proof.Position{Term: 100, Index: 1}})
	first, f := firstRosterAfter(own, slices.Repeat([]*roster.Roster{recovered}, proof.Quorum))
	f.bearers, f.answered, f.down = proof.Quorum, map[string]bool{}, map[string]bool{}
	for _, n := range own.Certifiers()[:proof.Quorum] {
		f.answered[n.Name], f.seen.Held = true, append(f.seen.Held, n.Name)
	}
	for _, n := range own.Servers() {
		f.down[n.Name] = !f.answered[n.Name]
	}
	waits := f.awaited(false, func(roster.Node) bool { return false }) != ""
	if !waits && len(first.Restarts) == 0 {
		t.Error("the rotation goes ahead without the restart")
	}
	forced := patience{force: true, giveUp: 1}
	if awaited := forced.awaited(f, 2*laggardPatience); awaited != "" {
		t.Error("in spite of --force, it waits for", awaited)
	}
	f.seen.Running, f.seen.Held = f.seen.Held, nil
	if awaited := f.awaited(false, func(roster.Node) bool { return false }); awaited != "" {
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
		"another copy dropped it":                  {before, dropped, true},
		"another copy forbade this folder's split": {asked, forbidden, true},
		"another copy dropped this folder's split": {asked, dropped, true},
	} {
		// One seat and a replica of the parent missed both rosters, and two seats are down.
		answers := []heldRoster{{asked, before.Replicas(0)[0], true}}
		for seat, held := range []*roster.Roster{asked, c.seats, c.seats, c.seats, c.seats} {
			answers = append(answers, heldRoster{held, before.Certifiers()[seat], true})
		}
		f := &findings{own: c.own, genesis: proof.EvenCut(1)}
		f.latest.Cut = f.genesis
		f.weigh(answers)
		f.rosters = append(f.rosters, c.own)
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
