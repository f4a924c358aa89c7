package split

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestAStretchGivesEachRoundItsOwnLeavesOnce(t *testing.T) {
	leaf := func(subtree byte, round uint64) proof.Leaf { return proof.Leaf{ID: proof.Hash{subtree}, Round: round} }
	st := newStretch(5, 7, [][]proof.Leaf{{leaf(0, 4), leaf(0, 7), leaf(0, 5)}, {leaf(1, 8), leaf(1, 5)}})
	if _, ok := st.take(6); ok {
		t.Fatal("round 6 was given before round 5")
	}
	for i, want := range [][]proof.Leaf{{leaf(0, 5), leaf(1, 5)}, nil, {leaf(0, 7)}} {
		got, ok := st.take(5 + uint64(i))
		if !ok || !slices.Equal(got, want) {
			t.Errorf("round %d has %v, want %v", 5+i, got, want)
		}
	}
	if _, ok := st.take(8); ok {
		t.Error("a round past the end was given")
	}
}
