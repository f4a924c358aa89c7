package tree

import (
	"errors"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
)

func (w *world) extend(draft *Overlay, candidates []proof.Leaf) *Overlay {
	w.Helper()
	o, err := w.tree.Extend(draft, candidates, nil)
	w.must(err)
	return o
}

// finished returns the model's version of a round that an overlay should be.
func (w *world) finished(o *Overlay, candidates []proof.Leaf) *version {
	leaves := slices.Concat(w.tip.leaves, treetest.Winners(w.tip.leaves, candidates, o.Round()))
	return &version{round: o.Round(), leaves: leaves, roots: treetest.Roots(w.shape, leaves), overlay: o}
}

func TestADraftOutlastsItsParentsCertificateAndFold(t *testing.T) {
	forEachShape(t, 3, 1000, func(w *world) {
		for range 4 {
			parent := w.fork(w.tip, w.candidates(300))
			candidates := treetest.Candidates(w.rng, parent.leaves, 300)
			draft, _ := w.forkParts(parent.overlay, parent.round+1, candidates[:100])
			w.certify(parent)
			draft = w.extend(draft, candidates[100:200])
			w.tree.Fold()
			w.certify(w.finished(w.extend(draft, candidates[200:]), candidates))
			for _, leaf := range w.tip.overlay.Leaves() {
				w.must(w.prove(w.tip, leaf.ID, false))
			}
		}
	})
}

func TestAFollowerReadsNothingThatAnyStepOpened(t *testing.T) {
	forEachShape(t, 3, 2000, func(w *world) {
		candidates := w.candidates(600)
		leader, _ := w.forkParts(nil, 1, nil)
		for step := range slices.Chunk(candidates, 100) {
			leader = w.extend(leader, step)
		}
		w.restart()
		w.tree.Offer(leader.Opened())
		w.wantReads(0, func() {
			if follower, _ := w.forkParts(nil, 1, candidates); follower.roots != leader.roots {
				w.Fatal("replay gives another round")
			}
		})
	})
}

func TestAWarmBucketServesEveryStep(t *testing.T) {
	w := standardWorld(t, 40)
	w.must(w.tip.snapshot.Warm(w.tip.leaves[0].ID))
	w.wantReads(0, func() {
		draft, _ := w.forkParts(nil, 1, []proof.Leaf{twin(w.tip.leaves[0])})
		for _, old := range w.tip.leaves[1:20] { // each clashes, in ever smaller buckets
			draft = w.extend(draft, append(crowd(w.rng, old.ID, 8, 20), twin(old)))
		}
	})
}

func TestOnlyALiveDraftIsExtended(t *testing.T) {
	w := standardWorld(t, 100)
	candidates := w.candidates(100)
	draft, _ := w.forkParts(nil, 1, candidates[:50])
	rival, _ := w.forkParts(nil, 1, w.candidates(50))
	child, _ := w.forkParts(draft, 2, w.candidates(50))
	w.certify(w.finished(w.extend(draft, candidates[50:]), candidates))
	for name, o := range map[string]*Overlay{"certified": w.tip.overlay, "used up": draft, "replaced": rival, "built on a draft": child} {
		if _, err := w.tree.Extend(o, w.candidates(5), nil); !errors.Is(err, ErrStale) {
			t.Errorf("extending an overlay that was %s: %v", name, err)
		}
		if _, err := w.tree.Certify(o, &o.roots); !errors.Is(err, ErrStale) {
			t.Errorf("certifying an overlay that was %s: %v", name, err)
		}
	}
}

func TestARoundTakesNoMoreMemoryForBeingBuiltInSteps(t *testing.T) {
	w := standardWorld(t, 5000)
	candidates := crowd(w.rng, proof.Hash{}, 8, 300)
	whole, _ := w.forkParts(nil, 1, candidates)
	stepped, _ := w.forkParts(nil, 1, nil)
	for step := range slices.Chunk(candidates, 50) {
		stepped = w.extend(stepped, step)
	}
	want := len(whole.own().changes[0].layer.arena)
	if got := cap(stepped.own().changes[0].layer.arena); got > want+want/8 {
		t.Fatalf("it takes %d bytes, and %d when built at once", got, want)
	}
}

func TestUncertifiedRoundsKeepBoundedHints(t *testing.T) {
	full := []*bucket{{count: proof.MaxCapacity, leaves: make([]proof.Leaf, proof.MaxCapacity)}}
	buckets := slices.Repeat(full, MaxOpenedBytes/proof.MaxCapacity/proof.LeafSize*3/4)
	var rounds []*round
	var sizes []int
	for range 4 {
		rounds = append(rounds, new(round))
		o := &Overlay{rounds: rounds}
		o.keepOpened(buckets)
		sizes = append(sizes, len(o.Opened()))
	}
	if sizes[1] != sizes[0] || sizes[2] == 0 || sizes[3] != 0 || sizes[0]+sizes[1]+sizes[2] > maxKeptOpened {
		t.Fatalf("they keep %v bytes", sizes)
	}
}
