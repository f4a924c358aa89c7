package archiver

import (
	"testing"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// The tree grows so fast that each base is stale again before its next turn.
func TestEverySubtreeHasItsTurnForANewBase(t *testing.T) {
	store, err := leafstore.Open(disk.NewMem(), leafstore.Tiny)
	if err == nil {
		err = store.FillFrom(0, proof.Subtrees-1, proof.Subtrees, func(uint8, func([]proof.Leaf) error) error { return nil })
	}
	a, claimErr := archive.Claim(t.Context(), new(buckettest.Memory), proof.Hash{1})
	if err != nil || claimErr != nil {
		t.Fatal(err, claimErr)
	}
	w, v := &baseWriter{newest: map[uint8]base{}}, view{archive: a, store: store, leading: true}
	v.round.Cut = proof.EvenCut(1)
	for subtree := range proof.Subtrees {
		w.newest[uint8(subtree)] = base{exists: true}
	}
	for range proof.Subtrees {
		v.round.Header.Round++
		v.round.Header.Leaves += 2 * minBaseGrowth
		if _, err := w.work(t.Context(), v); err != nil {
			t.Fatal(err)
		}
	}
	if written, err := a.NewestBases(t.Context(), 0, proof.Subtrees-1); err != nil || len(written) != proof.Subtrees {
		t.Fatalf("%d subtrees have had a base: %v", len(written), err)
	}
}
