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
		if table.Use(key(n)) {
			kept++
		}
	}
	uses := 0
	for last := key(199_999); uses < 100 && table.Use(last); uses++ {
		table.Grant(last) // a replay
	}
	if kept < 990 || uses != passes.Each || table.Use(key(-1)) {
		t.Fatalf("kept %d of the oldest 1,000, and the newest had %d passes", kept, uses)
	}
}
