package proof_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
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
		parsed, answers, err := w.verify(encoded(t, b), proof.Freshness{MaxAge: proof.AnyAge})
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
		parsed, answers, err := w.verify(altered, proof.Freshness{MaxAge: proof.AnyAge})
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
		b, answers, err := w.verify(data, proof.Freshness{MaxAge: proof.AnyAge})
		if err != nil {
			return
		}
		w.expectTrue(t, answers)
		if !bytes.Equal(encoded(t, b), data) {
			t.Fatal("one bundle has two binary forms")
		}
	})
}

// sampleTree is as deep and as full around each of ids as a tree of so many leaves
// would be. A share of its leaves, later, were bound after those states.
func sampleTree(rng *rand.Rand, ids []proof.Hash, leaves int, later float64) *chaintest.Tree {
	prefixBits := max(proof.TopDepth, bits.Len(uint(leaves))-10)
	var sample []proof.Leaf
	for _, id := range ids {
		sample = append(sample, proof.Leaf{ID: id, Round: 1})
		for range leaves >> prefixBits {
			near := proof.Leaf{ID: chaintest.Hash(rng.Uint64())}
			binary.BigEndian.PutUint64(near.ID[:], binary.BigEndian.Uint64(id[:])^rng.Uint64()>>prefixBits)
			if rng.Float64() < later {
				near.Round = 2
			}
			sample = append(sample, near)
		}
	}
	return chaintest.NewTree(proof.Standard, sample)
}

// BenchmarkBundleSize reports the mean size of a bundle with seven votes and no
// handover, and of the proof files that it replaces.
func BenchmarkBundleSize(b *testing.B) {
	for _, c := range []struct {
		leaves int
		later  float64
	}{{1e4, 0}, {1e6, 0}, {200e6, 0}, {2e9, 0}, {200e6, 0.1}, {200e6, 0.5}} {
		for _, count := range []int{1, 2, 3, 6} {
			b.Run(fmt.Sprintf("leaves=%d/later=%v/states=%d", c.leaves, c.later, count), func(b *testing.B) {
				rng, v := rand.New(rand.NewPCG(6, 6)), proof.NewVerifier(&proof.Network{})
				var bundles, files int
				for b.Loop() {
					ids := make([]proof.Hash, count)
					for i := range ids {
						ids[i] = chaintest.Hash(rng.Uint64())
					}
					tree := sampleTree(rng, ids, c.leaves, c.later)
					bundle := v.Bundle(chaintest.NewKeys("sizes").Sign(proof.Header{Round: 2, Root: tree.Root()}, 0, 1, 2, 3, 4, 5, 6), nil)
					for _, id := range ids {
						bundle.States = append(bundle.States, proof.ProvedState{ID: id, Proof: tree.Prove(id)})
						files += len(v.StateFile(bundle.Checkpoint, id, tree.Prove(id), nil).Encode())
					}
					bundles += len(encoded(b, bundle))
				}
				b.ReportMetric(float64(bundles/b.N), "B/bundle")
				b.ReportMetric(float64(files/b.N), "B/files")
			})
		}
	}
}
