package roster_test

import (
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/proof"
)

func TestARestartChangesEveryKeyAndOnlyMovesOn(t *testing.T) {
	c := simloop.NewCast(1, simloop.Options{Shards: 2})
	restart := func(term, index uint64, replicas int) (before, after *roster.Roster) {
		before = c.Roster
		for _, n := range before.Replicas(1)[:replicas] {
			c.Rekey(n.Name)
		}
		c.Roster.SetRestart(roster.Restart{Shard: 1, Replaces: 3, At: proof.Position{Term: term, Index: index}})
		return before, c.Roster
	}
	refused := func(before, after *roster.Roster, why string) {
		t.Helper()
		if err := before.CheckSuccessor(after); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
		c.Roster = before
	}

	before, after := restart(10, 10, 2)
	refused(before, after, "must give aggregator-1-2 a new key")
	before, after = restart(10, 10, 3)
	if err := before.CheckSuccessor(after); err != nil || after.Check() != nil || after.CheckSuccessor(after.Next()) != nil {
		t.Fatalf("a sound restart is refused: %v", err)
	}
	dropped := after.Next()
	dropped.Restarts = nil
	refused(after, dropped, "only for a later one")
	for _, at := range []proof.Position{{Term: 10, Index: 20}, {Term: 20, Index: 10}} {
		before, after = restart(at.Term, at.Index, 3)
		refused(before, after, "only for a later one")
	}
	if _, after = restart(3, 20, 3); after.Check() == nil {
		t.Error("a restart in the term that it replaces is taken")
	}
}
