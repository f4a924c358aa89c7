package rotation

import (
	"slices"
	"testing"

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
