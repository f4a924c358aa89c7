package proof_test

import (
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/evidence"
)

// Honest seats 1 and 2 and lying seats 5 and 6 signed a round, which was abandoned
// for want of a fifth vote. Seat 0's key can add that vote once it has retired.
func TestARetiredKeyCompletesNoAbandonedRound(t *testing.T) {
	id := chaintest.Hash("state")
	history := func(payload string, seats ...uint8) (*chaintest.Chain, []byte) {
		c := chaintest.New("abandoned", proof.EmptyRoots(), 0)
		tree := chaintest.NewTree(proof.Standard, []proof.Leaf{{ID: id, Payload: chaintest.Hash(payload), Round: 1}})
		header := c.Add(tree.Roots(), 1).Header
		c.Rounds[1].Certificate = c.Keys.Sign(header, seats...).Certificate
		return c, tree.Prove(id)
	}
	truth, trueProof := history("shop B", 0, 3, 4, 5, 6) // until it gets its late votes
	abandoned, abandonedProof := history("shop A", 0, 1, 2, 5, 6)
	withLateVotes := truth.Keys.Sign(truth.Rounds[1].Header, 0, 1, 2, 3, 4, 5, 6)
	next := truth.Keys
	next[0] = chaintest.Key("successor")
	handover, _ := truth.HandOver(next).Handover()
	truth.Network.Handovers = []proof.Handover{handover}
	v := proof.NewVerifier(truth.Network)

	for name, c := range map[string]struct {
		checkpoint proof.Checkpoint
		stateProof []byte
		want       error
	}{
		"the abandoned round":             {abandoned.Rounds[1].Checkpoint(), abandonedProof, proof.ErrNeedsRefresh},
		"the true one, which looks alike": {truth.Rounds[1].Checkpoint(), trueProof, proof.ErrNeedsRefresh},
		"the true one, with late votes":   {withLateVotes, trueProof, nil},
	} {
		_, alone := v.Verify(c.checkpoint)
		_, file := v.VerifyFile(v.StateFile(c.checkpoint, id, c.stateProof, nil), proof.Freshness{MaxAge: proof.AnyAge})
		_, bundle := v.VerifyBundle(v.Bundle(c.checkpoint, []proof.ProvedState{{ID: id, Proof: c.stateProof}}), proof.Freshness{MaxAge: proof.AnyAge})
		span := v.VerifyConsistency(proof.Consistency{From: c.checkpoint.Header, To: c.checkpoint})
		for kind, err := range map[string]error{"alone": alone, "in a file": file, "in a bundle": bundle, "in a consistency proof": span} {
			if !errors.Is(err, c.want) || errors.Is(err, proof.ErrInvalid) {
				t.Errorf("%s, %s: %v", name, kind, err)
			}
		}
	}

	// Nor may it pass as evidence against seats 1 and 2, which did nothing wrong.
	fork := evidence.New(evidence.NewSide(withLateVotes, nil), evidence.NewSide(abandoned.Rounds[1].Checkpoint(), nil))
	if _, err := fork.Verify(truth.Network); !errors.Is(err, proof.ErrNeedsRefresh) {
		t.Errorf("as evidence of a fork: %v", err)
	}
}

// A handover can be abandoned like any other round. If a retired key completes it,
// the strangers that it names can sign whatever they like.
func TestAFileCannotBringAnAbandonedHandover(t *testing.T) {
	id := chaintest.Hash("state")
	tree := chaintest.NewTree(proof.Standard, []proof.Leaf{{ID: id, Payload: chaintest.Hash("shop A"), Round: 1}})
	truth := chaintest.New("abandoned", proof.EmptyRoots(), 0)
	for seat := range 2 {
		truth.Idle()
		next := truth.Keys
		next[seat] = chaintest.Key("successor", seat)
		handover, _ := truth.HandOver(next).Handover()
		truth.Network.Handovers = append(truth.Network.Handovers, handover)
	}
	for before := range 3 { // the true handover is round 2, and this one is round 1, 2 or 3
		forged := chaintest.New("abandoned", proof.EmptyRoots(), 0)
		for range before {
			forged.Idle()
		}
		handover, _ := forged.HandOver(chaintest.NewKeys("strangers")).Handover()
		c := forged.Add(tree.Roots(), 1).Checkpoint()
		forger := proof.NewVerifier(forged.Network)
		if err := forger.Learn(handover); err != nil {
			t.Fatal(err)
		}
		file, bundle := forger.StateFile(c, id, tree.Prove(id), nil), forger.Bundle(c, []proof.ProvedState{{ID: id, Proof: tree.Prove(id)}})
		if _, err := forger.VerifyFile(file, proof.Freshness{MaxAge: proof.AnyAge}); err != nil {
			t.Fatalf("the forgery has some other fault: %v", err)
		}
		for _, known := range [][]proof.Handover{truth.Network.Handovers[:1], truth.Network.Handovers} {
			network := *truth.Network
			network.Handovers = known
			v := proof.NewVerifier(&network)
			_, errFile := v.VerifyFile(file, proof.Freshness{MaxAge: proof.AnyAge})
			_, errBundle := v.VerifyBundle(bundle, proof.Freshness{MaxAge: proof.AnyAge})
			if !errors.Is(errFile, proof.ErrInvalid) || !errors.Is(errBundle, proof.ErrInvalid) || int(v.Epoch()) != len(known) {
				t.Errorf("round %d, with %d handovers known: the file %v, the bundle %v, epoch %d", handover.Round, len(known), errFile, errBundle, v.Epoch())
			}
		}
	}
}
