package tree

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

// world is a tree beside the model of it.
type world struct {
	testing.TB
	rng   *rand.Rand
	shape proof.Shape
	store *treetest.Store
	tree  *Tree
	tip   *version // the latest certified
}

// version is one round as the model has it.
type version struct {
	round    uint64
	leaves   []proof.Leaf
	roots    *proof.Roots
	overlay  *Overlay
	snapshot *Snapshot
}

// forEachShape runs a test once for each shape and seed.
func forEachShape(t *testing.T, seeds, genesis int, test func(*world)) {
	for i, shape := range treetest.Shapes {
		for seed := range seeds {
			t.Run(fmt.Sprintf("shape%d/seed%d", i, seed), func(t *testing.T) {
				t.Parallel()
				rng := rand.New(rand.NewPCG(uint64(seed), uint64(i)))
				test(newWorld(t, rng, shape, treetest.Winners(nil, treetest.Candidates(rng, nil, genesis*(seed%3)), 0)))
			})
		}
	}
}

func newWorld(t testing.TB, rng *rand.Rand, shape proof.Shape, genesis []proof.Leaf) *world {
	w := &world{TB: t, rng: rng, shape: shape, store: new(treetest.Store)}
	w.store.Add(genesis...)
	w.tip = &version{leaves: genesis, roots: treetest.Roots(shape, genesis)}
	w.restart()
	return w
}

// restart loads a new tree from the store.
func (w *world) restart() {
	w.tree = New(w.shape, w.store)
	w.Cleanup(w.tree.Close)
	for i, want := range w.tip.roots {
		root, err := w.tree.Load(uint8(i), w.tip.round, w.store.Scan(uint8(i), w.tip.round, 1+w.rng.IntN(3000)))
		if err != nil || root != want {
			w.Fatalf("subtree %d loads as %s, %v; want %s", i, root, err, want)
		}
	}
	w.tip = &version{round: w.tip.round, leaves: w.tip.leaves, roots: w.tip.roots, snapshot: w.tree.Start(w.tip.round, 0, 255, w.tip.roots)}
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// fork builds a round, half the time in several steps, and checks its leaves,
// roots and witnesses against the model.
func (w *world) fork(parent *version, candidates []proof.Leaf) *version {
	w.Helper()
	v := &version{round: parent.round + 1}
	checked := witness.NewRound(w.shape, v.round)
	for rest, more := candidates, true; more; {
		step := rest
		more = w.rng.IntN(2) == 0 || v.overlay != nil && w.rng.IntN(2) == 0
		if more {
			step = rest[:w.rng.IntN(len(rest)+1)]
		}
		var parts []Part
		rest = rest[len(step):]
		if v.overlay == nil {
			v.overlay, parts = w.forkParts(parent.overlay, v.round, step)
		} else {
			v.overlay, parts = w.parts(func(emit func(Part)) (*Overlay, error) { return w.tree.Extend(v.overlay, step, emit) })
		}
		for _, part := range parts {
			w.must(checked.Step(part.First, part.Last, picked(part, step, v.round), part.Witness, more))
		}
	}
	winners := treetest.Winners(parent.leaves, candidates, v.round)
	if !slices.Equal(v.overlay.Leaves(), winners) {
		w.Fatalf("round %d inserts %d leaves, which are not the model's %d", v.round, len(v.overlay.Leaves()), len(winners))
	}
	v.leaves = slices.Concat(parent.leaves, winners)
	v.roots = treetest.Roots(w.shape, v.leaves)
	if v.overlay.roots != *v.roots || checked.Before != *parent.roots || checked.After != *v.roots {
		w.Fatalf("round %d: the overlay, its witnesses and the model disagree", v.round)
	}
	return v
}

func (w *world) forkParts(parent *Overlay, round uint64, candidates []proof.Leaf) (*Overlay, []Part) {
	w.Helper()
	return w.parts(func(emit func(Part)) (*Overlay, error) { return w.tree.Fork(parent, round, candidates, emit) })
}

// parts returns what build emits, in order.
func (w *world) parts(build func(emit func(Part)) (*Overlay, error)) (*Overlay, []Part) {
	w.Helper()
	var mu sync.Mutex
	var parts []Part
	o, err := build(func(p Part) {
		mu.Lock()
		defer mu.Unlock()
		parts = append(parts, p)
	})
	w.must(err)
	slices.SortFunc(parts, func(a, b Part) int { return int(a.First) - int(b.First) })
	return o, parts
}

func picked(part Part, candidates []proof.Leaf, round uint64) (leaves []proof.Leaf) {
	for _, i := range part.Picks {
		leaves = append(leaves, proof.Leaf{ID: candidates[i].ID, Payload: candidates[i].Payload, Round: round})
	}
	return leaves
}

func (w *world) certify(v *version) {
	w.Helper()
	w.store.Add(v.overlay.Leaves()...)
	var err error
	v.snapshot, err = w.tree.Certify(v.overlay, v.roots)
	w.must(err)
	w.tip = v
}

// advance runs one whole round.
func (w *world) advance(candidates []proof.Leaf) *version {
	w.Helper()
	w.certify(w.fork(w.tip, candidates))
	w.tree.Fold()
	return w.tip
}

func (w *world) candidates(n int) []proof.Leaf { return treetest.Candidates(w.rng, w.tip.leaves, n) }

func idOf(leaf *proof.Leaf) *proof.Hash { return &leaf.ID }

// crowd returns fresh leaves under one prefix.
func crowd(rng *rand.Rand, prefix proof.Hash, bits, n int) []proof.Leaf {
	leaves := make([]proof.Leaf, n)
	for i := range leaves {
		leaves[i] = proof.Leaf{ID: treetest.Near(rng, prefix, bits), Payload: treetest.Hash(rng)}
	}
	return leaves
}

// prove returns Prove's error. A proof that does not give the model's answer fails the test.
func (w *world) prove(v *version, id proof.Hash, mayRead bool) error {
	w.Helper()
	out, leaf, spent, err := v.snapshot.Prove(nil, id, nil)
	if mayRead {
		out, leaf, spent, err = v.snapshot.ReadAndProve(id)
	}
	if err != nil {
		return err
	}
	want, wantLeaf := proof.Answer{ID: id, AsOf: v.round}, proof.Leaf{}
	if found := w.store.Under(id, 256, v.round); len(found) > 0 {
		wantLeaf = found[0]
		want.Spent, want.Payload, want.Round = true, wantLeaf.Payload, wantLeaf.Round
	}
	got, err := proof.VerifyState(w.shape, v.snapshot.top[1], v.round, id, out)
	if err != nil || got != want || spent != want.Spent || leaf != wantLeaf {
		w.Errorf("round %d proves %+v, %v; want %+v", v.round, got, err, want)
	}
	if clash, _ := v.snapshot.Peek(id); spent && !clash {
		w.Errorf("Peek calls %s unspent", id)
	}
	return nil
}

// provesAlike checks that a batch from Proving changes no proof.
func (w *world) provesAlike(s *Snapshot, id proof.Hash, batch *Batch) {
	w.Helper()
	together, _, _, err := s.Prove(nil, id, batch)
	alone, _, _, aloneErr := s.Prove(nil, id, nil)
	if err == nil && aloneErr == nil && !bytes.Equal(together, alone) {
		w.Errorf("the proof of %s differs in a batch", id)
	}
}
