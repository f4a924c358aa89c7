package tree

import (
	"errors"
	"testing"

	"keelstone.example/keelstone/proof"
)

// The bucket has the same position in both rounds, and one leaf more in the later.
func TestABatchServesNoOtherRoundsBucket(t *testing.T) {
	w := standardWorld(t, 40)
	before, old := w.tip, w.tip.leaves[0].ID
	w.certify(w.fork(before, crowd(w.rng, proof.Hash{}, 8, 1)))
	for _, pair := range [][2]*version{{before, w.tip}, {w.tip, before}} {
		w.tree.cache.clear()
		batch, err := pair[0].snapshot.Open([]proof.Hash{old})
		w.must(err)
		if _, _, _, err := pair[1].snapshot.Prove(nil, old, batch); !errors.Is(err, ErrNeedsRead) {
			t.Errorf("round %d, with a batch of round %d: %v", pair[1].round, pair[0].round, err)
		}
		batch.Release()
	}
}

func TestFindingThatAStateNeedsAReadAllocatesNothing(t *testing.T) {
	w := standardWorld(t, 5000)
	if n := allocations(func() {
		for _, leaf := range w.tip.leaves[:100] {
			if _, _, _, err := w.tip.snapshot.Prove(nil, leaf.ID, nil); !errors.Is(err, ErrNeedsRead) {
				t.Errorf("proving an old state from memory: %v", err)
			}
		}
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}
