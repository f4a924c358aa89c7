package proof_test

import (
	"math/rand/v2"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func certify(t testing.TB, shape proof.Shape, root proof.Hash) *proof.Certified {
	c := idleChain("memo", 100)
	header := c.Latest().Header
	header.Root = root
	round, err := proof.NewShapedVerifier(c.Network, shape).Verify(c.Keys.Sign(header))
	must(t, err)
	return round
}

// Once a round has checked many proofs it remembers the tops of their paths.
// That must change no verdict.
func TestABusyRoundIsAsStrict(t *testing.T) {
	shape, rng := shapes["two bits"], rand.New(rand.NewPCG(8, 0))
	leaves := crowdedLeaves(rng, 100) // with buckets above and below the remembered depth
	tree := chaintest.NewTree(shape, leaves)
	round := certify(t, shape, tree.Root())
	for i := range 6000 {
		leaf := leaves[i%len(leaves)]
		if answer, err := round.State(leaf.ID, tree.Prove(leaf.ID), proof.Freshness{MaxAge: proof.AnyAge}); err != nil || answer.Payload != leaf.Payload {
			t.Fatalf("proof %d: %v", i, err)
		}
	}
	for _, leaf := range leaves {
		good := tree.Prove(leaf.ID)
		alterations(rng, good, func(altered []byte) {
			for range 2 { // nor is a bad proof remembered
				_, err := round.State(leaf.ID, altered, proof.Freshness{MaxAge: proof.AnyAge})
				refused(t, "an altered proof", err)
			}
		})
		for bit := range 12 { // nor does one path's top serve another
			neighbour := leaf.ID
			neighbour[bit/8] ^= 0x80 >> (bit % 8)
			if answer, err := round.State(leaf.ID, tree.Prove(neighbour), proof.Freshness{MaxAge: proof.AnyAge}); err == nil && !answer.Spent {
				t.Fatalf("a spent state proved unspent by the path that differs at bit %d", bit)
			}
		}
	}
}

func BenchmarkBusyRound(b *testing.B) {
	root, id, siblings, bucket := deepProof()
	p := proof.AppendStateProof(nil, proof.Standard, id, siblings, chaintest.Tags(proof.Standard, bucket), proof.Hash{}, bucket)
	for round := certify(b, proof.Standard, root); b.Loop(); {
		if _, err := round.State(id, p, proof.Freshness{MaxAge: proof.AnyAge}); err != nil {
			b.Fatal(err)
		}
	}
}
