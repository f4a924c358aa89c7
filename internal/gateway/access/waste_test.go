package access_test

import (
	"testing"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

func TestAStateOfTheGenesisIsOldInAYoungNetwork(t *testing.T) {
	var leaves []proof.Leaf
	for i := range 100 {
		leaves = append(leaves, proof.Leaf{ID: chaintest.Hash(string(rune(i)))})
	}
	tree, reader := chaintest.NewTree(proof.Standard, leaves), new(access.Caller)
	for _, leaf := range leaves {
		reader.Note(dispatch.Reply{ID: leaf.ID, Lookup: true, Outcome: pb.Outcome_OUTCOME_PROOF, Proof: tree.Prove(leaf.ID), Evidence: new(netview.Round)})
	}
	if waste := reader.Account.Waste(true); waste < 0.5 {
		t.Fatalf("its reader's waste is %v", waste)
	}
}

func TestARetryIsNoWasteButAReplayIs(t *testing.T) {
	network := chaintest.New("waste", proof.EmptyRoots(), 0)
	newest, err := proof.NewVerifier(network.Network).VerifyVotes(network.Keys.Sign(proof.Header{Network: network.Network.ID, Round: 100}))
	if err != nil {
		t.Fatal(err)
	}
	evidence := &netview.Round{Certified: newest}
	for age, wasteful := range map[uint64]bool{5: false, 20: true} {
		leaf := proof.Leaf{ID: chaintest.Hash("state"), Round: 100 - age}
		tree, caller := chaintest.NewTree(proof.Standard, []proof.Leaf{leaf}), new(access.Caller)
		for range 100 {
			caller.Note(dispatch.Reply{ID: leaf.ID, Outcome: pb.Outcome_OUTCOME_CERTIFIED, Proof: tree.Prove(leaf.ID), Evidence: evidence})
		}
		if waste := caller.Account.Waste(false); (waste > 0) != wasteful {
			t.Errorf("repeats of a spend from %d rounds before give a waste of %v", age, waste)
		}
	}
}
