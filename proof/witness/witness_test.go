package witness_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

// appendWitness writes the witness of a round that has one step.
func appendWitness(w []byte, shape proof.Shape, subtree uint8, depth int, old, added []proof.Leaf) []byte {
	return appendStep(w, shape, subtree, depth, old, nil, added)
}

// appendStep writes a step's witness straight from the format's description.
func appendStep(w []byte, shape proof.Shape, subtree uint8, depth int, old, earlier, added []proof.Leaf) []byte {
	capacity := shape.Capacity(subtree)
	if len(added) == 0 {
		hash := treetest.HashAt(shape, capacity, depth, slices.Concat(old, earlier))
		return append(w, hash[:]...)
	}
	if len(old)+len(earlier) <= capacity {
		return appendBucket(w, shape, slices.SortedFunc(slices.Values(old), proof.ChainOrder), len(earlier), added)
	}
	w = append(w, 0xff)
	for side := range byte(2) {
		here := func(leaves []proof.Leaf) []proof.Leaf {
			return slices.DeleteFunc(slices.Clone(leaves), func(leaf proof.Leaf) bool { return leaf.ID.Bit(depth) != side })
		}
		w = appendStep(w, shape, subtree, depth+1, here(old), here(earlier), here(added))
	}
	return w
}

func appendBucket(w []byte, shape proof.Shape, old []proof.Leaf, earlier int, added []proof.Leaf) []byte {
	tags, chain := treetest.Bucket(shape, old)
	w = append(append(w, byte(len(old))), tags...)
	clashes := func(leaf proof.Leaf) bool { return proof.FindTag(tags, shape.Tag(leaf.ID)) < len(old) }
	if len(old) > 0 && len(old)+earlier+len(added) <= shape.Capacity(added[0].ID[0]) && !slices.ContainsFunc(added, clashes) {
		return append(w, chain[:]...)
	}
	return appendLeaves(w, old)
}

func appendLeaves(w []byte, leaves []proof.Leaf) []byte {
	for _, leaf := range leaves {
		w = leaf.Append(w)
	}
	return w
}

// example is subtree 0 gaining leaves in round 3.
type example struct {
	shape      proof.Shape
	old, added []proof.Leaf
	before     proof.Hash
	witness    []byte
}

func newExample(shape proof.Shape, seed uint64) example {
	rng, e := rand.New(rand.NewPCG(seed, 0)), example{shape: shape}
	for i, n := range []int{int(seed) * shape.Capacity(0) / 3, 2, 2, 6} {
		e.old = append(e.old, e.added...)
		candidates := treetest.Candidates(rng, e.old, n)
		for i := range candidates {
			candidates[i].ID[0] = 0
		}
		e.added = treetest.Winners(e.old, candidates, uint64(i))
	}
	e.before, e.witness = treetest.Roots(shape, e.old)[0], appendWitness([]byte{1}, shape, 0, 8, e.old, e.added)
	return e
}

func forEachExample(test func(example)) {
	for _, shape := range treetest.Shapes {
		for seed := range uint64(7) {
			test(newExample(shape, seed))
		}
	}
}

// accepts reports whether a witness passes as starting from the example's root,
// in which case it must lead to the root of the old leaves and all the added.
func (e example) accepts(t *testing.T, added []proof.Leaf, w []byte) bool {
	t.Helper()
	before, after, err := witness.Check(e.shape, 0, 0, 3, added, w)
	if err != nil && !errors.Is(err, proof.ErrInvalid) {
		t.Fatalf("%v is not an ErrInvalid", err)
	}
	if err != nil || before[0] != e.before {
		return false
	}
	e.wantRoot(t, added, after[0])
	return true
}

// wantRoot checks that new leaves in ID order are fit to add, and give a root.
func (e example) wantRoot(t *testing.T, added []proof.Leaf, after proof.Hash) {
	t.Helper()
	if !slices.Equal(treetest.Winners(e.old, added, 3), added) {
		t.Fatal("a witness inserts a leaf that is repeated, unsorted or of another round")
	}
	if after != treetest.Roots(e.shape, slices.Concat(e.old, added))[0] {
		t.Fatal("a witness leads to a root that its leaves do not give")
	}
}

// alterations yields b with one bit of each byte flipped, cut short, and extended.
func alterations(b []byte) func(func([]byte) bool) {
	return func(yield func([]byte) bool) {
		for i := range b {
			flipped := slices.Clone(b)
			flipped[i] ^= 1 << (i % 7)
			if !yield(flipped) || !yield(b[:i:i]) {
				return
			}
		}
		yield(append(slices.Clone(b), 0))
	}
}

func TestEveryByteCounts(t *testing.T) {
	forEachExample(func(e example) {
		if !e.accepts(t, e.added, e.witness) {
			t.Fatal("an honest witness is refused")
		}
		for altered := range alterations(e.witness) {
			if e.accepts(t, e.added, altered) {
				t.Fatalf("an altered witness is accepted: %x", altered)
			}
		}
	})
}

// Other leaves may fit the same witness, but only to give their own true root.
func TestAlteredLeaves(t *testing.T) {
	forEachExample(func(e example) {
		for altered := range alterations(appendLeaves(nil, e.added)) {
			e.accepts(t, decodeLeaves(altered), e.witness)
		}
		backward := slices.Clone(e.added)
		slices.Reverse(backward)
		for _, added := range [][]proof.Leaf{backward, slices.Concat(e.added[:1], e.added)} {
			if e.accepts(t, added, appendWitness([]byte{1}, e.shape, 0, 8, e.old, added)) {
				t.Error("leaves that are not in strict ID order are accepted")
			}
		}
	})
}

func decodeLeaves(b []byte) (leaves []proof.Leaf) {
	for ; len(b) >= proof.LeafSize; b = b[proof.LeafSize:] {
		leaves = append(leaves, proof.DecodeLeaf(b))
	}
	return leaves
}

func TestNoStateIsBoundTwice(t *testing.T) {
	forEachExample(func(e example) {
		for _, leaf := range e.old {
			rival := []proof.Leaf{{ID: leaf.ID, Payload: proof.Hash{1}, Round: 3}}
			other := rival[0]
			other.ID[31] ^= 1 // the same bucket, left closed unless it must split
			for name, w := range map[string][]byte{
				"opened":            appendWitness([]byte{1}, e.shape, 0, 8, e.old, rival),
				"closed":            appendWitness([]byte{1}, e.shape, 0, 8, e.old, []proof.Leaf{other}),
				"pruned":            append([]byte{1}, e.before[:]...),
				"hung on one side":  append([]byte{1, 0xff, 0}, e.before[:]...),
				"hung on the other": append(append([]byte{1, 0xff}, e.before[:]...), 0),
				"empty":             {1, 0},
			} {
				if e.accepts(t, rival, w) {
					t.Fatalf("%s: a spent state is bound again", name)
				}
			}
		}
	})
}

// Even a root that was built dishonestly cannot be extended through its fault.
func TestDishonestBucketsAreRefused(t *testing.T) {
	shape := proof.Shape{TagBits: 8, Capacities: [4]int{3, 3, 3, 3}}
	leaf := func(subtree, id byte, round uint64) proof.Leaf {
		return proof.Leaf{ID: proof.Hash{subtree, id}, Round: round}
	}
	added := []proof.Leaf{leaf(0, 9, 3)}
	bucket := func(old ...proof.Leaf) []byte { return appendBucket([]byte{1}, shape, old, 0, added) }
	honest := bucket(leaf(0, 2, 1), leaf(0, 1, 2))
	if _, _, err := witness.Check(shape, 0, 0, 3, added, honest); err != nil {
		t.Fatal(err)
	}
	wrongTag := slices.Clone(honest)
	wrongTag[3] = 1
	for name, w := range map[string][]byte{
		"one ID twice":        bucket(leaf(0, 1, 1), leaf(0, 1, 2)),
		"IDs out of order":    bucket(leaf(0, 2, 1), leaf(0, 1, 1)),
		"rounds out of order": bucket(leaf(0, 1, 2), leaf(0, 2, 1)),
		"from the future":     bucket(leaf(0, 1, 3)),
		"off the path":        bucket(leaf(1, 1, 1)),
		"over capacity":       bucket(leaf(0, 1, 1), leaf(0, 2, 1), leaf(0, 3, 1), leaf(0, 4, 1)),
		"wrong tag":           wrongTag,
		"endless nodes":       append([]byte{1}, slices.Repeat([]byte{0xff}, 10000)...),
	} {
		if _, _, err := witness.Check(shape, 0, 0, 3, added, w); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestRangeAndRound(t *testing.T) {
	empty := proof.BucketHash(nil, proof.Hash{})
	for _, c := range []struct {
		first, last, subtree uint8
		round, leafRound     uint64
		ok                   bool
	}{
		{4, 4, 4, 3, 3, true}, {4, 4, 3, 3, 3, false}, {4, 4, 5, 3, 3, false}, {5, 4, 4, 3, 3, false},
		{4, 4, 4, 3, 2, false}, {4, 4, 4, 3, 4, false}, {4, 4, 4, 0, 0, false},
	} {
		leaves := []proof.Leaf{{ID: proof.Hash{c.subtree}, Round: c.leafRound}}
		if _, _, err := witness.Check(proof.Standard, c.first, c.last, c.round, leaves, []byte{1, 0}); (err == nil) != c.ok {
			t.Errorf("%+v: %v", c, err)
		}
		if _, _, err := witness.Check(proof.Standard, c.first, c.last, c.round, leaves, append([]byte{1}, empty[:]...)); err == nil {
			t.Errorf("%+v: the leaf is skipped", c)
		}
	}
}

func FuzzCheck(f *testing.F) {
	var examples []example
	forEachExample(func(e example) {
		f.Add(uint8(len(examples)), appendLeaves(nil, e.added), e.witness)
		examples = append(examples, e)
	})
	f.Fuzz(func(t *testing.T, which uint8, leaves, w []byte) {
		examples[int(which)%len(examples)].accepts(t, decodeLeaves(leaves), w)
	})
}
