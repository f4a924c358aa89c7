package vectors

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

type bundleCase struct {
	verdict
	Handovers []proof.HexBytes `json:"handovers,omitzero"` // known beforehand
	Bundle    proof.HexBytes   `json:"bundle"`
	States    []bundledState   `json:"states,omitzero"`
}

type bundledState struct {
	StateID proof.Hash `json:"state_id"`
	Answer  answer     `json:"answer"`
}

func TestBundles(t *testing.T) {
	run(t, "bundles.json", bundleCases(t), func(t *testing.T, v *proof.Verifier, c bundleCase) error {
		if err := learn(v, c.Handovers); err != nil {
			t.Fatal(err)
		}
		b, err := proof.ParseBundle(c.Bundle)
		if err != nil {
			return err
		}
		answers, err := v.VerifyBundle(b, proof.Freshness{MaxAge: proof.AnyAge})
		if err != nil {
			return err
		}
		if !slices.EqualFunc(answers, c.States, func(a proof.Answer, s bundledState) bool { return a.ID == s.StateID }) {
			t.Fatalf("the answers are %+v", answers)
		}
		for i, s := range c.States {
			s.Answer.check(t, answers[i])
		}
		return nil
	})
}

// bundleCases come from another history of the same network. Round 1 binds 60
// states, which split subtree 0, and round 2 replaces the whole committee.
func bundleCases(t *testing.T) []bundleCase {
	leaves := make([]proof.Leaf, 60)
	for i := range leaves {
		leaves[i] = proof.Leaf{ID: chaintest.Hash("bundled", i), Payload: chaintest.Hash(i), Round: 1}
		leaves[i].ID[0] = 0
	}
	slices.SortFunc(leaves, proof.ChainOrder)
	tree, c := chaintest.NewTree(proof.Standard, leaves), chaintest.New("vectors", proof.EmptyRoots(), 0)
	c.Add(tree.Roots(), uint64(len(leaves)))
	handover, _ := c.HandOver(chaintest.NewKeys("successors")).Handover()
	c.Idle()

	bound := func(i int) bundledState { return bundledState{leaves[i].ID, spent(leaves[i])} }
	valid := func(name string, round int, handovers []proof.Handover, states ...bundledState) bundleCase {
		b := proof.Bundle{Handovers: handovers, Checkpoint: c.Rounds[round].Checkpoint()}
		for _, s := range states {
			b.States = append(b.States, proof.ProvedState{ID: s.StateID, Proof: tree.Prove(s.StateID)})
		}
		data, err := b.Encode()
		if err != nil {
			t.Fatal(err)
		}
		return bundleCase{verdict{Name: name, Valid: true}, nil, data, states}
	}
	invalid := func(name string, data []byte) bundleCase {
		return bundleCase{verdict: verdict{Name: name}, Bundle: data}
	}

	far, sameTag := bundledState{proof.Hash{200, 1}, unspent}, bundledState{leaves[58].ID, unspent}
	sameTag.StateID[16]++
	one, pair := valid("one state", 1, nil, bound(59)), valid("two states in one bucket", 1, nil, bound(59), bound(58))
	known := valid("its handover is known already", 3, nil, bound(59))
	known.Handovers = []proof.HexBytes{handover.Append(nil)}
	const head = len(proof.BundleMagic) + 1 + 2
	countAt := head + len(c.Rounds[1].Checkpoint().Append(nil))
	depthAt := countAt + 1 + proof.HashSize

	return []bundleCase{
		one,
		pair,
		valid("spent and unspent, at two depths, in no order", 1, nil, far, bound(59), bound(25), sameTag),
		valid("one state twice", 1, nil, bound(59), bound(59)),
		valid("in the second epoch", 3, []proof.Handover{handover}, bound(59), far),
		known,
		{verdict: verdict{Name: "its signers have retired", NeedsRefresh: true}, Handovers: known.Handovers, Bundle: one.Bundle},
		invalid("its handover is missing", known.Bundle),
		invalid("not a bundle", changed(one.Bundle, 0)),
		invalid("unknown version", changed(one.Bundle, len(proof.BundleMagic))),
		invalid("no states", append(slices.Clone(one.Bundle[:countAt]), 0)),
		invalid("a vote is forged", changed(one.Bundle, countAt-1)),
		invalid("another depth", changed(one.Bundle, depthAt)),
		invalid("two depths for one bucket", changed(pair.Bundle, depthAt)),
		invalid("two sets of tags for one bucket", changed(pair.Bundle, depthAt+2)),
		invalid("another payload", changed(one.Bundle, -9*proof.HashSize-9)),
		invalid("another sibling", changed(one.Bundle, -1)),
		invalid("cut short", one.Bundle[:len(one.Bundle)-1]),
		invalid("a byte left over", longer(one.Bundle)),
	}
}
