package carry

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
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

func partOf(head Head, body Body) Part {
	part := Part{Head: head, Size: len(body.Witness), Read: func() Body { return body }}
	for i := range body.Leaves {
		part.States = append(part.States, PrintOf(&body.Leaves[i].ID))
	}
	return part
}

var builds atomic.Uint64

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
	slice := Slice{Round: round, Build: builds.Add(1)}
	for number, step := range slices.Collect(slices.Chunk(added, len(added)/3+1)) {
		step = slices.Clone(step)
		for i := range step {
			step[i].Round = round
		}
		emit := func(p tree.Part) {
			body := Body{Witness: slices.Clone(p.Witness)}
			for _, pick := range p.Picks {
				body.Leaves = append(body.Leaves, step[pick])
			}
			part := partOf(Head{Slice: slice, Step: uint8(number), First: p.First, Last: p.Last}, body)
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

// passRound has each seat go on from where the last stopped, by way of the wire's form, until none can add anything.
func passRound(t *testing.T, shape proof.Shape, seats [][]Part, id, root proof.Hash) *branch.Descent {
	t.Helper()
	d := branch.NewDescent(shape, id, root)
	for before := -1; d.Progress() > before; {
		before = d.Progress()
		for _, parts := range seats {
			if Carry(shape, parts, []Ask{{ID: id, Descent: d}}); d.Done() {
				return d
			}
			var err error
			if d, err = branch.ParseDescent(shape, id, root, d.Bytes()); err != nil {
				t.Fatal(err)
			}
		}
	}
	return d
}

// history is three certified rounds. From before each there forks an attempt that is three rounds long, and never certified.
type history struct {
	slices [][]Part
	leaves []proof.Leaf // the certified ones
	states []proof.Hash // of every step
}

func newHistory(t *testing.T, rng *rand.Rand, shape proof.Shape, first int) (h history) {
	h.leaves = treetest.Winners(nil, candidates(rng, nil, first), 1)
	extend := func(round uint64, old []proof.Leaf) []proof.Leaf {
		parts, leaves := build(t, shape, round, old, candidates(rng, h.leaves, 12))
		for _, leaf := range leaves[len(old):] {
			h.states = append(h.states, leaf.ID)
		}
		h.slices = append(h.slices, parts)
		return leaves
	}
	for round := uint64(2); round <= 5; round++ {
		extend(round+2, extend(round+1, extend(round, h.leaves)))
		if round < 5 {
			h.leaves = extend(round, h.leaves)
		}
	}
	return h
}

func TestTheWitnessesProveEveryStateOfAnyStepInTheLastCertifiedTree(t *testing.T) {
	for seed := range uint64(4) {
		for _, shape := range treetest.Shapes {
			h := newHistory(t, rand.New(rand.NewPCG(seed, 0)), shape, 50*int(seed))
			roots, all := treetest.Roots(shape, h.leaves), slices.Concat(h.slices...)
			for _, id := range h.states {
				want := prove(shape, h.leaves, id)
				for name, seats := range map[string][][]Part{"one seat with all": {all}, "a seat for each slice": h.slices} {
					if got := passRound(t, shape, seats, id, roots[id[0]]).Bytes(); !slices.Equal(got, want) || !Has(all, &id) {
						t.Fatalf("seed %d, shape %v, %s: the branch of %v is\n%x, want\n%x", seed, shape, name, id, got, want)
					}
				}
			}
		}
	}
}

func TestALargeHistoryIsReplayedInGroupsWithTheSameResult(t *testing.T) {
	shape := proof.Standard
	h := newHistory(t, rand.New(rand.NewPCG(1, 0)), shape, 300)
	roots, all := treetest.Roots(shape, h.leaves), slices.Concat(h.slices...)
	all[0].Size = fewBytes + 1
	var asks []Ask
	for _, id := range h.states {
		asks = append(asks, Ask{ID: id, Descent: branch.NewDescent(shape, id, roots[id[0]])})
	}
	Carry(shape, all, asks)
	for _, a := range asks {
		if !slices.Equal(a.Bytes(), prove(shape, h.leaves, a.ID)) {
			t.Fatalf("the branch of %v is %x", a.ID, a.Bytes())
		}
	}
}

func TestOnlyTheSlicesThatAreNeededAreRead(t *testing.T) {
	rng, shape := rand.New(rand.NewPCG(1, 0)), proof.Standard
	second, leaves := build(t, shape, 2, treetest.Winners(nil, candidates(rng, nil, 200), 1), candidates(rng, nil, 30))
	third, leaves := build(t, shape, 3, leaves, candidates(rng, nil, 30))
	for i := range second {
		second[i].Read = func() Body { t.Error("an old slice is read"); return Body{} }
	}
	id, unknown := leaves[len(leaves)-1].ID, proof.Hash{1}
	asks := []Ask{
		{ID: id, Descent: branch.NewDescent(shape, id, treetest.Roots(shape, leaves)[id[0]])},
		{ID: unknown, Descent: branch.NewDescent(shape, unknown, proof.Hash{}), Since: 3},
	}
	if Carry(shape, slices.Concat(second, third), asks); !asks[0].Done() || asks[1].Done() || Has(third, &unknown) {
		t.Fatal("it does not prove exactly the state that it has")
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
	left, right := a.Read(), b.Read()
	return []Part{partOf(Head{a.Slice, a.Step, 0, 1}, Body{Leaves: slices.Concat(left.Leaves, right.Leaves), Witness: slices.Concat(left.Witness, right.Witness[1:])})}
}

func TestAProofIsCarriedPastTheStepsOfASubtreeThatNobodyWants(t *testing.T) {
	rng, shape := rand.New(rand.NewPCG(1, 0)), proof.Standard
	built, leaves := build(t, shape, 2, treetest.Winners(nil, candidates(rng, nil, 200), 1), candidates(rng, nil, 90))
	id := leaves[200+slices.IndexFunc(leaves[200:], func(leaf proof.Leaf) bool { return leaf.ID[0] == 1 })].ID
	later, roots := slices.Concat(join(t, built[2:4]), join(t, built[4:])), treetest.Roots(shape, leaves)
	for name, parts := range map[string][]Part{"one part": join(t, built[:2]), "two parts": built[:2]} {
		if got := passRound(t, shape, [][]Part{slices.Concat(parts, later)}, id, roots[1]); !slices.Equal(got.Bytes(), prove(shape, leaves, id)) {
			t.Errorf("a first step in %s gives %x", name, got.Bytes())
		}
	}
}

// An earlier release's stash has such proofs.
func TestAnOldAbsenceProofIsCarriedThroughLaterRounds(t *testing.T) {
	for _, shape := range treetest.Shapes {
		rng := rand.New(rand.NewPCG(1, 0))
		first := treetest.Winners(nil, candidates(rng, nil, 100), 1)
		second, leaves := build(t, shape, 2, first, candidates(rng, nil, 30))
		for _, asked := range candidates(rng, nil, 40) {
			id := asked.ID
			old := partOf(Head{Slice: Slice{Round: 1}, Last: 255}, Body{Absences: wire.AppendBranch(nil, id, prove(shape, first, id))})
			if got := passRound(t, shape, [][]Part{append(second, old)}, id, treetest.Roots(shape, leaves)[id[0]]); !slices.Equal(got.Bytes(), prove(shape, leaves, id)) {
				t.Fatalf("shape %v: the branch of %v is %x", shape, id, got.Bytes())
			}
		}
	}
}

// The seat has only the last round, so some descents stop at a node, and some inside a bucket.
func TestNoDescentIsTakenFromFalseBytes(t *testing.T) {
	inBuckets := 0
	for _, shape := range treetest.Shapes {
		h := newHistory(t, rand.New(rand.NewPCG(1, 0)), shape, 50)
		roots := treetest.Roots(shape, h.leaves)
		for _, id := range h.states {
			d := passRound(t, shape, h.slices[len(h.slices)-4:][:1], id, roots[id[0]])
			sound := d.Bytes()
			if d.Done() {
				continue
			}
			if len(sound) > 2+(int(sound[1])-proof.TopDepth+1)*proof.HashSize {
				inBuckets++
			}
			for i := range sound {
				altered := slices.Clone(sound)
				altered[i] ^= 1
				for _, wrong := range [][]byte{altered, sound[:i], append(slices.Clip(sound), make([]byte, i+1)...)} {
					if _, err := branch.ParseDescent(shape, id, roots[id[0]], wrong); err == nil {
						t.Fatalf("%x is taken for %x", wrong, sound)
					}
				}
			}
		}
	}
	if inBuckets == 0 {
		t.Fatal("no descent stopped inside a bucket")
	}
}
