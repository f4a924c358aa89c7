package witness_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

type step struct {
	added   []proof.Leaf
	witness []byte
}

// stepAfter returns the honest step that follows some earlier leaves.
func (e example) stepAfter(earlier, added []proof.Leaf) step {
	return step{added, appendStep([]byte{1}, e.shape, 0, 8, e.old, earlier, added)}
}

// deal shares the example's new leaves out at random among n honest steps.
func (e example) deal(rng *rand.Rand, n int) (steps []step) {
	hands := make([][]proof.Leaf, n)
	for _, leaf := range e.added {
		i := rng.IntN(n)
		hands[i] = append(hands[i], leaf)
	}
	for i, hand := range hands {
		steps = append(steps, e.stepAfter(slices.Concat(hands[:i]...), hand))
	}
	return steps
}

// forEachSteppedExample gives examples with enough new leaves that steps share
// buckets, clash with each other, and split what later ones add to.
func forEachSteppedExample(test func(example, []step)) {
	rng := rand.New(rand.NewPCG(1, 1))
	forEachExample(func(e example) {
		candidates := treetest.Candidates(rng, e.old, 12)
		for i := range candidates {
			candidates[i].ID[0] = 0
		}
		e.added = treetest.Winners(e.old, candidates, 3)
		test(e, e.deal(rng, 3))
	})
}

// acceptsSteps is accepts for a round in steps.
func (e example) acceptsSteps(t *testing.T, steps ...step) bool {
	t.Helper()
	r, added := witness.NewRound(e.shape, 3), []proof.Leaf(nil)
	for i, s := range steps {
		if err := r.Step(0, 0, s.added, s.witness, i < len(steps)-1); err != nil {
			if !errors.Is(err, proof.ErrInvalid) {
				t.Fatalf("%v is not an ErrInvalid", err)
			}
			return false
		}
		added = append(added, s.added...)
	}
	if r.Before[0] != e.before {
		return false
	}
	slices.SortFunc(added, func(a, b proof.Leaf) int { return a.ID.Compare(b.ID) })
	e.wantRoot(t, added, r.After[0])
	return true
}

func TestTheRootDoesNotDependOnTheSteps(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	forEachSteppedExample(func(e example, _ []step) {
		for n := 1; n <= 20; n++ {
			if !e.acceptsSteps(t, e.deal(rng, n)...) {
				t.Fatalf("%d honest steps are refused", n)
			}
		}
	})
}

func TestEveryByteOfEveryStepCounts(t *testing.T) {
	forEachSteppedExample(func(e example, steps []step) {
		for i, s := range steps {
			altered := slices.Clone(steps[:i+1])
			for altered[i].witness = range alterations(s.witness) {
				if e.acceptsSteps(t, altered...) {
					t.Fatalf("step %d is accepted with an altered witness: %x", i, altered[i].witness)
				}
			}
		}
	})
}

// A step may fit another place, but only to give the true root of the steps taken.
func TestEverySequenceOfSteps(t *testing.T) {
	forEachSteppedExample(func(e example, steps []step) {
		// Each also comes as if it were the first, and as if the earlier leaves were old.
		choices := slices.Clone(steps)
		for i, s := range steps[1:] {
			aged := e
			for _, earlier := range steps[:i+1] {
				aged.old = slices.Concat(aged.old, earlier.added)
			}
			choices = append(choices, e.stepAfter(nil, s.added), aged.stepAfter(nil, s.added))
		}
		var extend func([]step)
		extend = func(taken []step) {
			for _, s := range choices {
				if longer := append(slices.Clip(taken), s); e.acceptsSteps(t, longer...) && len(longer) < 4 {
					extend(longer)
				}
			}
		}
		extend(nil)
	})
}

func TestNoStateIsBoundInTwoSteps(t *testing.T) {
	forEachSteppedExample(func(e example, steps []step) {
		earlier := slices.Concat(steps[0].added, steps[1].added)
		for _, leaf := range slices.Concat(e.old, earlier) {
			rival := []proof.Leaf{{ID: leaf.ID, Payload: proof.Hash{1}, Round: 3}}
			other := rival[0]
			other.ID[31] ^= 1
			hidden := slices.DeleteFunc(slices.Clone(earlier), func(l proof.Leaf) bool { return l == leaf })
			for name, w := range map[string][]byte{
				"honestly":            e.stepAfter(earlier, rival).witness,
				"as for another ID":   e.stepAfter(earlier, []proof.Leaf{other}).witness,
				"without the first":   e.stepAfter(hidden, rival).witness,
				"without any earlier": e.stepAfter(nil, rival).witness,
				"under a bare hash":   e.stepAfter(earlier, nil).witness,
			} {
				if e.acceptsSteps(t, steps[0], steps[1], step{rival, w}) {
					t.Fatalf("%s: a state is bound again", name)
				}
			}
		}
	})
}

// The cases are in one bucket of capacity 3, which has one old leaf.
func TestEarlierLeavesCountTowardsTheirBucket(t *testing.T) {
	leaf := func(id byte, round uint64) []proof.Leaf {
		return []proof.Leaf{{ID: proof.Hash{1: id << 5, 30: id, 31: id}, Round: round}}
	}
	e := example{shape: proof.Shape{TagBits: 8, Capacities: [4]int{3, 3, 3, 3}}, old: leaf(3, 1)}
	e.before = treetest.Roots(e.shape, e.old)[0]
	earlier, added := slices.Concat(leaf(2, 3), leaf(6, 3)), leaf(1, 3)
	first, split := e.stepAfter(nil, earlier), e.stepAfter(earlier, added)
	if !e.acceptsSteps(t, first, split, e.stepAfter(slices.Concat(earlier, added), leaf(7, 3))) {
		t.Fatal("honest steps are refused")
	}
	for name, steps := range map[string][]step{
		"left closed as it overflows": {first, e.stepAfter(nil, added)},
		"shown with the earlier ones": {first, {added, appendBucket([]byte{1}, e.shape, slices.Concat(e.old, earlier), 0, added)}},
		"shown whole after it split":  {first, split, {leaf(7, 3), split.witness}},
	} {
		if e.acceptsSteps(t, steps...) {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestABucketCannotStandForMoreEarlierLeavesThanFit(t *testing.T) {
	rng, leaves := rand.New(rand.NewPCG(4, 4)), make([]proof.Leaf, 300)
	for i := range leaves {
		leaves[i].ID = treetest.Near(rng, proof.Hash{}, proof.TopDepth)
	}
	leaves = treetest.Winners(nil, leaves, 3)
	e := example{shape: proof.Standard, before: proof.EmptyRoots()[0]}
	if e.acceptsSteps(t, e.stepAfter(nil, leaves[1:]), e.stepAfter(nil, leaves[:1])) {
		t.Fatal("a subtree that an earlier step split is accepted as an empty bucket")
	}
}

// The verifier keeps no leaves of a last step, so it could not tell a repeat.
func TestNoStepFollowsTheLast(t *testing.T) {
	forEachSteppedExample(func(e example, steps []step) {
		r := witness.NewRound(e.shape, 3)
		if err := r.Step(0, 0, steps[0].added, steps[0].witness, false); err != nil {
			t.Fatal(err)
		}
		e.old = slices.Concat(e.old, steps[0].added)
		if next := e.stepAfter(nil, steps[1].added); r.Step(0, 0, next.added, next.witness, false) == nil {
			t.Fatal("a step is accepted after the last")
		}
	})
}

func TestSubtreesTakeTheirStepsAtOnce(t *testing.T) {
	rng, shape := rand.New(rand.NewPCG(3, 3)), treetest.Shapes[2]
	all := treetest.Winners(nil, treetest.Candidates(rng, nil, 400), 1)
	r := witness.NewRound(shape, 1)
	var wg sync.WaitGroup
	for s := range proof.Subtrees {
		wg.Go(func() {
			leaves := slices.DeleteFunc(slices.Clone(all), func(leaf proof.Leaf) bool { return int(leaf.ID[0]) != s })
			low, high := leaves[:len(leaves)/2], leaves[len(leaves)/2:]
			err := errors.Join(
				r.Step(uint8(s), uint8(s), high, appendStep([]byte{1}, shape, uint8(s), 8, nil, nil, high), true),
				r.Step(uint8(s), uint8(s), low, appendStep([]byte{1}, shape, uint8(s), 8, nil, high, low), false))
			if err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	if r.Before != *proof.EmptyRoots() || r.After != *treetest.Roots(shape, all) {
		t.Error("the roots are not the model's")
	}
}

// FuzzSteps replaces one of three honest steps.
func FuzzSteps(f *testing.F) {
	var examples []example
	var honest [][]step
	forEachSteppedExample(func(e example, steps []step) {
		for i, s := range steps {
			f.Add(uint8(len(examples)), uint8(i), appendLeaves(nil, s.added), s.witness)
		}
		examples, honest = append(examples, e), append(honest, steps)
	})
	f.Fuzz(func(t *testing.T, which, replaced uint8, leaves, w []byte) {
		e, steps := examples[int(which)%len(examples)], slices.Clone(honest[int(which)%len(examples)])
		i := int(replaced) % len(steps)
		steps[i] = step{decodeLeaves(leaves), w}
		if e.acceptsSteps(t, steps[:i+1]...) {
			e.acceptsSteps(t, steps...)
		}
	})
}
