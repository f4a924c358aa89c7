package proof_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// bundleWorld is a crowded tree, certified in a second epoch.
type bundleWorld struct {
	*chaintest.Chain
	leaves []proof.Leaf
	tree   *chaintest.Tree
}

func newBundleWorld() bundleWorld {
	leaves := crowdedLeaves(rand.New(rand.NewPCG(1, 1)), 900)
	w := bundleWorld{chaintest.New("bundles", proof.EmptyRoots(), 0), leaves, chaintest.NewTree(proof.Standard, leaves)}
	w.HandOver(chaintest.NewKeys("second"))
	for range lastRound {
		w.Add(w.tree.Roots(), uint64(len(leaves)))
	}
	return w
}

// bundle proves spent states, unspent ones in the same buckets, and some far away.
func (w bundleWorld) bundle(rng *rand.Rand, count int) *proof.Bundle {
	b := &proof.Bundle{
		Handovers:  []proof.Handover{{Checkpoint: w.Rounds[1].Checkpoint(), Next: w.Keys.Committee()}},
		Checkpoint: w.Latest().Checkpoint(),
	}
	for range count {
		id := []proof.Hash{w.leaves[rng.IntN(len(w.leaves))].ID, crowdedID(rng), chaintest.Hash(rng.Uint64())}[rng.IntN(3)]
		b.States = append(b.States, proof.ProvedState{ID: id, Proof: w.tree.Prove(id)})
	}
	return b
}

func (w bundleWorld) verify(data []byte, fresh proof.Freshness) (*proof.Bundle, []proof.Answer, error) {
	b, err := proof.ParseBundle(data)
	if err != nil {
		return nil, nil, err
	}
	answers, err := proof.NewVerifier(w.Network).VerifyBundle(b, fresh)
	return b, answers, err
}

// expectTrue requires what the tree holds, whichever states the answers are about.
func (w bundleWorld) expectTrue(t *testing.T, answers []proof.Answer) {
	t.Helper()
	for _, a := range answers {
		want := proof.Answer{ID: a.ID, AsOf: a.AsOf}
		if i := slices.IndexFunc(w.leaves, func(l proof.Leaf) bool { return l.ID == a.ID }); i >= 0 {
			want.Spent, want.Payload, want.Round = true, w.leaves[i].Payload, w.leaves[i].Round
		}
		if a != want && a.AsOf > 1 {
			t.Fatalf("got %+v, want %+v", a, want)
		}
	}
}

func encoded(t testing.TB, b *proof.Bundle) []byte {
	t.Helper()
	data, err := b.Encode()
	must(t, err)
	return data
}

func TestABundleGivesBackEachStateProof(t *testing.T) {
	w, rng := newBundleWorld(), rand.New(rand.NewPCG(2, 2))
	for count := 1; count <= proof.MaxBundleStates; count++ {
		b := w.bundle(rng, count)
		parsed, answers, err := w.verify(encoded(t, b), proof.Freshness{})
		must(t, err)
		if !reflect.DeepEqual(parsed, b) || len(answers) != count {
			t.Fatalf("a bundle of %d states comes back as another", count)
		}
		w.expectTrue(t, answers)
	}
}

// A changed ID may name another state of which the same bucket truly speaks.
func TestAnAlteredBundleFailsOrIsStillTrue(t *testing.T) {
	w, rng := newBundleWorld(), rand.New(rand.NewPCG(3, 3))
	b := w.bundle(rng, 3)
	alterations(rng, encoded(t, b), func(altered []byte) {
		parsed, answers, err := w.verify(altered, proof.Freshness{})
		if err != nil {
			return
		}
		w.expectTrue(t, answers)
		if slices.EqualFunc(parsed.States, b.States, func(a, b proof.ProvedState) bool { return a.ID == b.ID }) {
			t.Fatal("a byte that is in no ID does not matter")
		}
	})
}

func TestABundleIsHeldToFreshnessAndItsBounds(t *testing.T) {
	w, rng := newBundleWorld(), rand.New(rand.NewPCG(4, 4))
	b, later := w.bundle(rng, 9), proof.Freshness{MinRound: 99}
	if _, _, err := w.verify(encoded(t, b), later); !errors.Is(err, proof.ErrStale) {
		t.Errorf("old unspent states: %v", err)
	}
	b.States = []proof.ProvedState{{ID: w.leaves[0].ID, Proof: w.tree.Prove(w.leaves[0].ID)}}
	_, _, err := w.verify(encoded(t, b), later)
	must(t, err)

	b.States[0].ID = w.leaves[1].ID
	for what, bad := range map[string]*proof.Bundle{"another state's proof": b, "no states": w.bundle(rng, 0), "too many": w.bundle(rng, proof.MaxBundleStates+1)} {
		_, err := bad.Encode()
		refused(t, what, err)
	}
}

func FuzzBundle(f *testing.F) {
	w, rng := newBundleWorld(), rand.New(rand.NewPCG(5, 5))
	for _, count := range []int{1, 2, 6} {
		b := w.bundle(rng, count)
		f.Add(encoded(f, b))
		b.Handovers = nil
		f.Add(encoded(f, b))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		b, answers, err := w.verify(data, proof.Freshness{})
		if err != nil {
			return
		}
		w.expectTrue(t, answers)
		if !bytes.Equal(encoded(t, b), data) {
			t.Fatal("one bundle has two binary forms")
		}
	})
}
