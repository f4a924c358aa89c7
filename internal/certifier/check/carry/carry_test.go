package carry

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
)

// candidates crowd into two subtrees, so that buckets clash and split.
func candidates(rng *rand.Rand, known []proof.Leaf, n int) []proof.Leaf {
	leaves := treetest.Candidates(rng, known, n)
	for i := range leaves {
		leaves[i].ID[0] %= 2
	}
	return leaves
}

// build makes a round's slice in three steps with the real tree, and returns all the leaves after it.
func build(t *testing.T, shape proof.Shape, round uint64, old, added []proof.Leaf) ([]Part, []proof.Leaf) {
	store := new(treetest.Store)
	store.Add(old...)
	built, roots := tree.New(shape, store), *proof.EmptyRoots()
	defer built.Close()
	built.UseSmallParts()
	for s := range uint8(2) {
		var err error
		if roots[s], err = built.Load(s, round-1, store.Scan(s, round-1, 1024)); err != nil {
			t.Fatal(err)
		}
	}
	built.Start(round-1, 0, 1, &roots)
	var mu sync.Mutex
	var overlay *tree.Overlay
	var parts []Part
	slice := Slice{Round: round, Build: uint64(len(added))}
	for number, step := range slices.Collect(slices.Chunk(added, len(added)/3+1)) {
		step = slices.Clone(step)
		for i := range step {
			step[i].Round = round
		}
		emit := func(p tree.Part) {
			part := Part{Slice: slice, Step: uint8(number), First: p.First, Last: p.Last, Witness: slices.Clone(p.Witness)}
			for _, pick := range p.Picks {
				part.Leaves = append(part.Leaves, step[pick])
			}
			mu.Lock()
			defer mu.Unlock()
			parts = append(parts, part)
		}
		var err error
		if overlay == nil {
			overlay, err = built.Fork(nil, round, step, emit)
		} else {
			overlay, err = built.Extend(overlay, step, emit)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return parts, slices.Concat(old, overlay.Leaves())
}

// prove writes a branch straight from the leaves.
func prove(shape proof.Shape, leaves []proof.Leaf, id proof.Hash) branch.Branch {
	siblings, capacity := make([]proof.Hash, proof.TopDepth), shape.Capacity(id[0])
	leaves = slices.DeleteFunc(slices.Clone(leaves), func(leaf proof.Leaf) bool { return leaf.ID[0] != id[0] })
	for depth := proof.TopDepth; len(leaves) > capacity; depth++ {
		var sides [2][]proof.Leaf
		for _, leaf := range leaves {
			sides[leaf.ID.Bit(depth)] = append(sides[leaf.ID.Bit(depth)], leaf)
		}
		siblings, leaves = append(siblings, treetest.HashAt(shape, capacity, depth+1, sides[1-id.Bit(depth)])), sides[id.Bit(depth)]
	}
	slices.SortFunc(leaves, proof.ChainOrder)
	tags, _ := treetest.Bucket(shape, leaves)
	return branch.Of(proof.AppendStateProof(nil, shape, id, siblings, tags, proof.Hash{}, leaves))
}

func carryOne(shape proof.Shape, parts []Part, id proof.Hash, from branch.Branch, to *proof.Roots) []byte {
	return branch.NewTop(to).Complete(id, Carry(shape, parts, []Ask{{id, from, to[id[0]]}})[0])
}

func TestACarriedProofShowsWhatTheLaterRoundHas(t *testing.T) {
	for seed := range uint64(6) {
		for _, shape := range treetest.Shapes {
			rng := rand.New(rand.NewPCG(seed, 0))
			first := treetest.Winners(nil, candidates(rng, nil, 30*int(seed)), 1)
			leaves, asked := first, candidates(rng, first, 40)
			var kept []Part
			for round := uint64(2); round <= 4; round++ {
				added := candidates(rng, slices.Concat(leaves, asked), 30)
				abandoned, _ := build(t, shape, round, leaves, slices.Concat(added[:15], asked[:10]))
				var certified []Part
				certified, leaves = build(t, shape, round, leaves, added)
				kept, asked = slices.Concat(kept, certified, abandoned), append(asked, added[:5]...)
			}
			roots := treetest.Roots(shape, leaves)
			for _, a := range asked {
				carried := carryOne(shape, kept, a.ID, prove(shape, first, a.ID), roots)
				got, err := proof.VerifyState(shape, roots.Root(), 4, a.ID, carried)
				if alone := carryOne(shape, kept, a.ID, nil, roots); got.Round > 1 && !slices.Equal(alone, carried) || got.Round <= 1 && alone != nil {
					t.Fatalf("seed %d, shape %v: with no proof to start from, %+v is proved by %x", seed, shape, got, alone)
				}
				if spent := slices.ContainsFunc(leaves, func(leaf proof.Leaf) bool { return leaf.ID == a.ID }); err != nil || got.Spent != spent {
					t.Fatalf("seed %d, shape %v: a state that is spent (%v) is proved as %+v, %v", seed, shape, spent, got, err)
				}
			}
		}
	}
}

// join makes one part of a step's two.
func join(t *testing.T, step []Part) []Part {
	a, b := step[0], step[1]
	if a.First > b.First {
		a, b = b, a
	}
	if a.Last != 0 || b.First != 1 {
		t.Fatal("the step has not one part for each subtree")
	}
	return []Part{{a.Slice, a.Step, 0, 0, 1, slices.Concat(a.Leaves, b.Leaves), slices.Concat(a.Witness, b.Witness[1:])}}
}

func TestAProofIsCarriedPastTheStepsOfASubtreeThatNobodyWants(t *testing.T) {
	rng, shape := rand.New(rand.NewPCG(1, 0)), proof.Standard
	first, id := treetest.Winners(nil, candidates(rng, nil, 200), 1), proof.Hash{1, 1}
	built, leaves := build(t, shape, 2, first, candidates(rng, nil, 90))
	later, roots := slices.Concat(join(t, built[2:4]), join(t, built[4:])), treetest.Roots(shape, leaves)
	for name, parts := range map[string][]Part{"one part": join(t, built[:2]), "two parts": built[:2]} {
		carried := carryOne(shape, slices.Concat(parts, later), id, prove(shape, first, id), roots)
		if _, err := proof.VerifyState(shape, roots.Root(), 2, id, carried); err != nil {
			t.Errorf("a first step in %s: %v", name, err)
		}
	}
}

func TestNoProofIsCarriedOverAGapOrFromFalseBytes(t *testing.T) {
	rng, shape := rand.New(rand.NewPCG(1, 0)), proof.Standard
	first, id := treetest.Winners(nil, candidates(rng, nil, 200), 1), proof.Hash{0, 1}
	second, leaves := build(t, shape, 2, first, candidates(rng, nil, 30))
	third, leaves := build(t, shape, 3, leaves, candidates(rng, nil, 30))
	old, roots, kept := prove(shape, first, id), treetest.Roots(shape, leaves), slices.Concat(second, third)
	if carryOne(shape, kept, id, old, roots) == nil || carryOne(shape, third, id, old, roots) != nil {
		t.Fatal("it is not carried exactly when every round is kept")
	}
	for i := range old {
		altered := slices.Clone(old)
		altered[i] ^= 1
		if carryOne(shape, kept, id, old[:i], roots) != nil || carryOne(shape, kept, id, altered, roots) != nil {
			t.Fatalf("a proof that is false at byte %d is carried", i)
		}
	}
}
