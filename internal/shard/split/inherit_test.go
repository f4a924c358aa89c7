package split

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestAStretchGivesEachRoundItsOwnLeavesOnce(t *testing.T) {
	leaf := func(subtree byte, round uint64) proof.Leaf { return proof.Leaf{ID: proof.Hash{subtree}, Round: round} }
	st := newStretch(5, 7, []*part{{last: 7, leaves: []proof.Leaf{leaf(0, 4), leaf(0, 7), leaf(0, 5)}}, {last: 7, leaves: []proof.Leaf{leaf(1, 8), leaf(1, 5)}}})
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

func TestAStretchEndsSoonerIfOnePartHasNoRoom(t *testing.T) {
	crowded, quiet := &part{first: 1, last: 8, room: 30}, &part{first: 1, last: 8, room: 30}
	for i := range 80 {
		_ = crowded.add([]proof.Leaf{{ID: proof.Hash{0, byte(i)}, Round: uint64(1 + i%8)}}, false)
		if len(crowded.leaves) > crowded.room {
			t.Fatalf("it holds %d leaves", len(crowded.leaves))
		}
	}
	_ = quiet.add([]proof.Leaf{{ID: proof.Hash{1}, Round: 2}, {ID: proof.Hash{2}, Round: 8}}, true)
	st := newStretch(1, 8, []*part{crowded, quiet})
	if len(st.rounds) != 2 || len(st.rounds[0]) != 10 || len(st.rounds[1]) != 11 {
		t.Errorf("the stretch is %v", st.rounds)
	}
}
