package passes_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/proof"
)

func key(n int) passes.Key { return passes.KeyOf(new(proof.Hash(sha256.Sum256(fmt.Append(nil, n))))) }

func TestPassesOutlastTenRoundsAndRunOut(t *testing.T) {
	table := passes.New(1 << 20)
	for n := range 200_000 {
		table.Grant(key(n))
	}
	kept := 0
	for n := range 1000 {
		if table.Use(passes.Question{State: key(n)}) {
			kept++
		}
	}
	uses := 0
	for last := key(199_999); uses < 100 && table.Use(passes.Question{State: last}); uses++ {
		table.Grant(last) // a replay
	}
	if kept < 990 || uses != passes.Each || table.Use(passes.Question{State: key(-1)}) {
		t.Fatalf("kept %d of the oldest 1,000, and the newest had %d passes", kept, uses)
	}
}

func TestStrangersUseUpOnlyTheirOwnPasses(t *testing.T) {
	table := passes.New(1 << 10)
	table.Grant(key(1))
	for asker := range passes.Asker(10_000) { // far more than the table has places
		uses := 0
		for uses < 100 && table.Use(passes.Question{State: key(1), Asker: asker}) {
			uses++
		}
		if uses != passes.Each {
			t.Fatalf("after %d others, a caller had %d passes", asker, uses)
		}
	}
}
