package access_test

import (
	"testing"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

func TestAStateOfTheGenesisIsOldInAYoungNetwork(t *testing.T) {
	var leaves []proof.Leaf
	for i := range 100 {
		leaves = append(leaves, proof.Leaf{ID: chaintest.Hash(string(rune(i)))})
	}
	tree, reader := chaintest.NewTree(proof.Standard, leaves), new(access.Caller)
	for _, leaf := range leaves {
		reader.Note(dispatch.Reply{ID: leaf.ID, Lookup: true, Outcome: pb.Outcome_OUTCOME_PROOF, Proof: tree.Prove(leaf.ID), Evidence: new(dispatch.Round)})
	}
	if waste := reader.Account.Waste(true); waste < 0.5 {
		t.Fatalf("its reader's waste is %v", waste)
	}
}
