package proof_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestEveryStateProvesItsAnswer(t *testing.T) {
	for name, shape := range shapes {
		for _, size := range []int{0, 1, 7, 200, 1500} {
			rng := rand.New(rand.NewPCG(1, uint64(size)))
			leaves := crowdedLeaves(rng, size)
			tree := chaintest.NewTree(shape, leaves)
			if tree.Roots().Root() != tree.Root() {
				t.Fatalf("%s, %d leaves: the subtree roots give another root", name, size)
			}
			check := func(want proof.Answer) {
				got, err := proof.VerifyState(shape, tree.Root(), lastRound, want.ID, tree.Prove(want.ID))
				if err != nil || got != want {
					t.Fatalf("%s, %d leaves: got %+v, %v; want %+v", name, size, got, err, want)
				}
			}
			for _, leaf := range leaves {
				check(proof.Answer{ID: leaf.ID, Spent: true, Payload: leaf.Payload, Round: leaf.Round, AsOf: lastRound})
			}
			for range 200 {
				check(proof.Answer{ID: crowdedID(rng), AsOf: lastRound})
			}
		}
	}
}

func TestNoAlteredStateProofVerifies(t *testing.T) {
	for name, shape := range shapes {
		rng := rand.New(rand.NewPCG(2, 0))
		leaves := crowdedLeaves(rng, 600)
		tree := chaintest.NewTree(shape, leaves)
		for i := range 20 {
			id := leaves[i].ID
			if i%2 == 0 {
				id = crowdedID(rng)
			}
			alterations(rng, tree.Prove(id), func(altered []byte) {
				_, err := proof.VerifyState(shape, tree.Root(), lastRound, id, altered)
				refused(t, name, err)
			})
		}
	}
}

// One state's proof may also serve a neighbour, but only to give the truth.
func TestAnotherStatesProofNeverLies(t *testing.T) {
	for name, shape := range shapes {
		rng := rand.New(rand.NewPCG(3, 0))
		leaves := crowdedLeaves(rng, 120)
		tree := chaintest.NewTree(shape, leaves)
		served := 0
		for i := range 2 * len(leaves) {
			other := crowdedID(rng)
			if i < len(leaves) {
				other = leaves[i].ID
			}
			borrowed := tree.Prove(other)
			for _, leaf := range leaves {
				got, err := proof.VerifyState(shape, tree.Root(), lastRound, leaf.ID, borrowed)
				if err == nil && (!got.Spent || got.Payload != leaf.Payload || got.Round != leaf.Round) {
					t.Fatalf("%s: %+v proved as %+v", name, leaf, got)
				}
				if err == nil && other != leaf.ID {
					served++
				}
			}
		}
		if served == 0 {
			t.Errorf("%s: no proof served a neighbour, so nothing was tested", name)
		}
	}
}

func TestProverTakesAnyTailThatReachesTheMatch(t *testing.T) {
	for name, shape := range shapes {
		leaves := crowdedLeaves(rand.New(rand.NewPCG(4, 0)), 150)
		tree := chaintest.NewTree(shape, leaves)
		for _, leaf := range leaves {
			siblings, bucket := tree.Path(leaf.ID)
			tags := chaintest.Tags(shape, bucket)
			for split := range proof.FindTag(tags, shape.Tag(leaf.ID)) + 1 {
				got := proof.AppendStateProof(nil, shape, leaf.ID, siblings, tags, chaintest.ChainOf(bucket[:split]), bucket[split:])
				if !bytes.Equal(got, tree.Prove(leaf.ID)) {
					t.Fatalf("%s: a tail from %d gives another proof", name, split)
				}
			}
		}
	}
}

// A prover that could pick where the opening starts, or which leaves it shows,
// would prove a spent state unspent under an honest root. Try every pick.
func TestProverCannotChooseTheOpening(t *testing.T) {
	shape := proof.Shape{TagBits: 1, Capacities: [4]int{6, 6, 6, 6}}
	leaves := crowdedLeaves(rand.New(rand.NewPCG(5, 0)), 40)
	tree := chaintest.NewTree(shape, leaves)
	for _, leaf := range leaves {
		siblings, bucket := tree.Path(leaf.ID)
		honest := tree.Prove(leaf.ID)
		head := honest[:2+len(siblings)*proof.HashSize+1+len(bucket)*proof.TagSize]
		for start := range len(bucket) + 1 {
			for shown := range 1 << (len(bucket) - start) {
				forged := appendOpening(slices.Clone(head), bucket, start, shown)
				_, err := proof.VerifyState(shape, tree.Root(), lastRound, leaf.ID, forged)
				if (err == nil) != bytes.Equal(forged, honest) {
					t.Fatalf("an opening from %d showing %b: %v", start, shown, err)
				}
			}
		}
	}
}

func appendOpening(dst []byte, bucket []proof.Leaf, start, shown int) []byte {
	if chain := chaintest.ChainOf(bucket[:start]); start > 0 {
		dst = append(dst, chain[:]...)
	}
	for i, leaf := range bucket[start:] {
		if hash := proof.LeafHash(leaf); shown>>i&1 == 0 {
			dst = append(dst, hash[:]...)
		} else {
			dst = leaf.Append(dst)
		}
	}
	return dst
}

// Absence ends only at a whole bucket: a path that stops at a node cannot pass
// that node's hash off as a chain.
func TestTruncatedPathProvesNothing(t *testing.T) {
	shape := shapes["two bits"]
	leaves := crowdedLeaves(rand.New(rand.NewPCG(6, 0)), 300)
	tree := chaintest.NewTree(shape, leaves)
	id := leaves[0].ID
	siblings, bucket := tree.Path(id)
	hash := proof.BucketHash(chaintest.Tags(shape, bucket), chaintest.ChainOf(bucket))
	for depth := len(siblings); depth >= 0; depth-- {
		for _, tags := range [][]byte{nil, {0, byte(shape.Tag(id) ^ 1)}} {
			forged := proof.AppendStateProof(nil, shape, id, siblings[:depth], tags, hash, nil)
			_, err := proof.VerifyState(shape, tree.Root(), lastRound, id, forged)
			refused(t, "a truncated path", err)
		}
		if depth > 0 {
			hash = climb(id, hash, siblings[:depth], depth-1)
		}
	}
}

// climb hashes from the end of siblings up to depth top.
func climb(id, hash proof.Hash, siblings []proof.Hash, top int) proof.Hash {
	for depth := len(siblings) - 1; depth >= top; depth-- {
		if id.Bit(depth) == 0 {
			hash = proof.NodeHash(hash, siblings[depth])
		} else {
			hash = proof.NodeHash(siblings[depth], hash)
		}
	}
	return hash
}

func TestFreshness(t *testing.T) {
	spent := proof.Leaf{ID: chaintest.Hash("spent"), Round: 1}
	tree := chaintest.NewTree(proof.Standard, []proof.Leaf{spent})
	c := chaintest.New("fresh", proof.EmptyRoots(), 0)
	round, err := proof.NewVerifier(c.Network).Verify(c.Add(tree.Roots(), 1).Checkpoint())
	must(t, err)
	dated := time.UnixMilli(round.Header().Time)
	for _, test := range []struct {
		fresh proof.Freshness
		want  error
	}{
		{proof.Freshness{Now: dated.Add(30 * time.Second)}, nil},
		{proof.Freshness{Now: dated.Add(31 * time.Second)}, proof.ErrStale},
		{proof.Freshness{MinRound: 1, Now: dated.Add(31 * time.Second)}, proof.ErrStale},
		{proof.Freshness{MinRound: 1, MaxAge: proof.AnyAge, Now: dated.AddDate(1000, 0, 0)}, nil},
		{proof.Freshness{MinRound: 2, MaxAge: proof.AnyAge}, proof.ErrStale},
		{proof.Freshness{MaxAge: time.Minute, Now: dated.Add(time.Minute)}, nil},
		{proof.Freshness{MaxAge: time.Minute, Now: dated.Add(time.Minute + time.Millisecond)}, proof.ErrStale},
	} {
		unspent := chaintest.Hash("unspent")
		if _, err := round.State(unspent, tree.Prove(unspent), test.fresh); !errors.Is(err, test.want) {
			t.Errorf("unspent under %+v: got %v, want %v", test.fresh, err, test.want)
		}
		if answer, err := round.State(spent.ID, tree.Prove(spent.ID), test.fresh); err != nil || !answer.Spent {
			t.Errorf("spent under %+v: %v", test.fresh, err)
		}
	}
}

// deepProof is as long as a fresh spend's in a tree of 200 million leaves.
func deepProof() (root, id proof.Hash, siblings []proof.Hash, bucket []proof.Leaf) {
	for i := range 22 {
		siblings = append(siblings, chaintest.Hash("sibling", i))
	}
	for i := range 48 {
		leaf := proof.Leaf{ID: chaintest.Hash("id", i), Round: uint64(i)}
		copy(leaf.ID[:], "abc")
		bucket, id = append(bucket, leaf), leaf.ID
	}
	hash := proof.BucketHash(chaintest.Tags(proof.Standard, bucket), chaintest.ChainOf(bucket))
	return climb(id, hash, siblings, 0), id, siblings, bucket
}

func TestProvingAndVerifyingAllocateNothing(t *testing.T) {
	root, id, siblings, bucket := deepProof()
	tags, buffer := chaintest.Tags(proof.Standard, bucket), make([]byte, 0, proof.MaxStateProofSize)
	allocations := testing.AllocsPerRun(10, func() {
		b := proof.AppendStateProof(buffer, proof.Standard, id, siblings, tags, proof.Hash{}, bucket)
		_, err := proof.VerifyState(proof.Standard, root, 100, id, b)
		must(t, err)
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func BenchmarkVerifyState(b *testing.B) {
	root, id, siblings, bucket := deepProof()
	p := proof.AppendStateProof(nil, proof.Standard, id, siblings, chaintest.Tags(proof.Standard, bucket), proof.Hash{}, bucket)
	for b.Loop() {
		if _, err := proof.VerifyState(proof.Standard, root, 100, id, p); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(p)), "bytes")
}

// Under an honest root, the only proof that verifies is the prover's.
func FuzzStateProof(f *testing.F) {
	shape := shapes["two bits"]
	leaves := crowdedLeaves(rand.New(rand.NewPCG(7, 0)), 60)
	tree := chaintest.NewTree(shape, leaves)
	for _, leaf := range leaves[:20] {
		f.Add(leaf.ID[:], tree.Prove(leaf.ID))
	}
	f.Fuzz(func(t *testing.T, idBytes, stateProof []byte) {
		var id proof.Hash
		copy(id[:], idBytes)
		if _, err := proof.VerifyState(shape, tree.Root(), lastRound, id, stateProof); (err == nil) != bytes.Equal(stateProof, tree.Prove(id)) {
			t.Fatalf("wrong verdict: %v", err)
		}
	})
}
