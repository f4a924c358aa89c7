package inspect_test

import (
	"flag"
	"os"
	"testing"

	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
)

var open = flag.Bool("open", false, "also run the tests of the README's known issues, which are expected to fail")

func TestOpenZeroedRootsOfAnEarlierReleaseAreNotIntact(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
	r := inspecttest.New(t)
	r.Store(r.Source.Scan)
	storeLeaf(t, r, addRoundWith(t, r, true))
	check(t, os.Truncate(r.Path("data/history/rounds.synced"), 512)) // what follows notes the stored roots, and is new
	check(t, run(t, r).Err())
	roots := r.Path("data/history/roots")
	info, err := os.Stat(roots)
	check(t, err)
	check(t, os.WriteFile(roots, make([]byte, info.Size()), 0o600))
	if run(t, r).Err() == nil {
		t.Error("the replica is intact")
	}
}
