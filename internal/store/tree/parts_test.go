package tree_test

import (
	"sync/atomic"
	"testing"

	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
)

func TestALightStepIsOnePartAndAHeavyOneMany(t *testing.T) {
	for count, want := range map[int]int32{200: 1, 512: 4, 8192: 32} {
		built := tree.New(proof.Standard, new(treetest.Store))
		built.Start(0, 0, proof.Subtrees-1, proof.EmptyRoots())
		leaves := make([]proof.Leaf, count)
		for i := range leaves {
			leaves[i].ID = proof.Hash{byte(i), byte(i >> 8)}
		}
		var parts atomic.Int32
		if _, err := built.Fork(nil, 1, leaves, func(tree.Part) { parts.Add(1) }); err != nil || parts.Load() != want {
			t.Errorf("%d leaves made %d parts, want %d: %v", count, parts.Load(), want, err)
		}
		built.Close()
	}
}
