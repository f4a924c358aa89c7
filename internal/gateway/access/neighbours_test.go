package access

import (
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// A spent state may come before or after its neighbours, with other leaves between them.
func TestOnlyAnUnspentStatesNeighboursAreWithheld(t *testing.T) {
	id := func(middle, tag byte) proof.Hash { return proof.Hash{0: 7, 16: middle, 31: tag} }
	var leaves []proof.Leaf
	for i, tag := range []byte{1, 2, 3, 2, 2, 4} {
		leaves = append(leaves, proof.Leaf{ID: id(byte(i), tag), Payload: id(99, 2), Round: 1})
	}
	tree := chaintest.NewTree(proof.Standard, leaves)
	for _, leaf := range leaves {
		if showsOnlyNeighbours(leaf.ID, tree.Prove(leaf.ID)) {
			t.Errorf("the spent state %v is taken for a made-up one", leaf.ID)
		}
		// With tag 2, this ID is in the proof too, as a payload.
		madeUp := id(99, leaf.ID[31])
		if !showsOnlyNeighbours(madeUp, tree.Prove(madeUp)) {
			t.Errorf("the made-up ID %v shows a leaf unnoticed", madeUp)
		}
	}
	if lonely := id(99, 5); showsOnlyNeighbours(lonely, tree.Prove(lonely)) {
		t.Error("a proof that shows no leaf is withheld")
	}
}
