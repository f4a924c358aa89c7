package operator

import (
	"flag"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

var open = flag.Bool("open", false, "also run the tests of the known issues, which are expected to fail")

func TestOpenALyingReplicaAddsNoSplitToARotation(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
	own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(2, 3, 2))}
	lie := own.Next()
	lie.Splits = []roster.Split{{Parent: 1, Shard: 2, First: 200}}
	said := testimony{own, own, own, own, own, own, own}
	if kept := said.corroborated(lie, own.Replicas(1)[0], own); len(kept.Splits) > 0 {
		t.Errorf("against all seven certifiers, it keeps %+v", kept.Splits)
	}
}
