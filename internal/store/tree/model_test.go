package tree

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
)

// TestRandomHistories builds, abandons, certifies, folds and restarts in any
// order. Every root, witness and proof must be the model's.
func TestRandomHistories(t *testing.T) {
	forEachShape(t, 6, 300, func(w *world) {
		var speculative, certified []*version
		for range 70 {
			switch step := w.rng.IntN(20); {
			case step < 8:
				parent := w.tip
				if len(speculative) > 0 {
					parent = speculative[len(speculative)-1]
				}
				n := []int{0, 1, 5, 40, 300}[w.rng.IntN(5)]
				speculative = append(speculative, w.fork(parent, treetest.Candidates(w.rng, parent.leaves, n)))
			case step < 14 && len(speculative) > 0:
				w.certify(speculative[0])
				speculative, certified = speculative[1:], append(certified, w.tip)
				if w.tip.snapshot.top[1] != w.tip.roots.Root() {
					w.Fatal("the snapshot has the wrong root")
				}
			case step < 17:
				w.tree.Fold()
			case step == 17:
				speculative = speculative[:w.rng.IntN(len(speculative)+1)]
			case step == 18:
				w.tree.cache.clear()
			case w.rng.IntN(3) == 0:
				w.restart()
				speculative, certified = nil, nil
			}
			for _, leaf := range treetest.Candidates(w.rng, w.tip.leaves, 10) {
				w.must(w.tip.snapshot.Warm(leaf.ID))
			}
			for batch, leaf := range Proving(w.tip.snapshot, append(w.candidates(15), w.sample(w.tip.leaves, 15)...), idOf) {
				w.must(w.prove(w.tip, leaf.ID, true))
				w.provesAlike(w.tip.snapshot, leaf.ID, batch)
				if len(certified) > 0 {
					if err := w.prove(certified[w.rng.IntN(len(certified))], leaf.ID, true); !errors.Is(err, ErrStale) {
						w.must(err)
					}
				}
			}
		}
		for _, leaf := range w.tip.leaves {
			w.must(w.prove(w.tip, leaf.ID, true))
		}
	})
}

func (w *world) sample(leaves []proof.Leaf, n int) (sample []proof.Leaf) {
	for range min(n, len(leaves)) {
		sample = append(sample, leaves[w.rng.IntN(len(leaves))])
	}
	return sample
}

func TestRecentRoundsNeedNoRead(t *testing.T) {
	forEachShape(t, 3, 1000, func(w *world) {
		for range 12 {
			w.advance(w.candidates(150))
			for _, leaf := range w.tip.leaves {
				if leaf.Round > 0 && leaf.Round+RecentRounds > w.tip.round {
					w.must(w.prove(w.tip, leaf.ID, false))
				}
			}
		}
	})
}

// TestLargeSubtree covers what only size reaches: loading in pieces, mapped
// memory, growth and compaction.
func TestLargeSubtree(t *testing.T) {
	rng, prefix := rand.New(rand.NewPCG(1, 1)), proof.Hash{7, 0xf3, 0x55}
	genesis := slices.Concat(crowd(rng, prefix, 8, 20000), crowd(rng, prefix, 22, 20000))
	w := newWorld(t, rng, proof.Standard, treetest.Winners(nil, genesis, 0))
	compacted := false
	for _, n := range []int{500, 500, 500, 500, 60000, 500} {
		w.advance(crowd(rng, prefix, 8, n))
		compacted = compacted || w.tree.bases[7].top.garbage == 0
		for _, leaf := range w.sample(w.tip.leaves, 200) {
			w.must(w.prove(w.tip, leaf.ID, true))
		}
	}
	perLeaf := float64(w.tree.MemoryBytes()) / float64(len(w.tip.leaves))
	if !compacted || !w.tree.bases[7].mapped || perLeaf > 4.5 {
		t.Errorf("compacted %v, mapped %v, %.2f bytes a leaf", compacted, w.tree.bases[7].mapped, perLeaf)
	}
	mapped := MappedBytes() - w.tree.MemoryBytes()
	w.tree.Close()
	if MappedBytes() != mapped {
		t.Errorf("%d bytes are mapped after Close, want %d", MappedBytes(), mapped)
	}
	w.restart()
	if root, err := SubtreeRoot(w.shape, w.store.Scan(7, w.tip.round, 100000)); err != nil || root != w.tip.roots[7] {
		t.Errorf("SubtreeRoot gives %s, %v", root, err)
	}
}

func TestDeepestBuckets(t *testing.T) {
	forEachShape(t, 1, 0, func(w *world) {
		for _, prefix := range []proof.Hash{{}, proof.Hash(slices.Repeat([]byte{0xff}, 32))} {
			for range 4 {
				w.advance(crowd(w.rng, prefix, 248, 200))
			}
		}
		for _, leaf := range w.tip.leaves {
			w.must(w.prove(w.tip, leaf.ID, true))
		}
		w.restart()
	})
}

// TestConcurrentUse is for the race detector. A proof is right for its
// snapshot's root or is ErrStale, whatever runs beside it.
func TestConcurrentUse(t *testing.T) {
	forEachShape(t, 2, 1000, func(w *world) {
		var latest atomic.Pointer[version]
		var stop atomic.Bool
		var wg sync.WaitGroup
		defer wg.Wait()
		defer stop.Store(true)
		latest.Store(w.tip)
		tolerate := func(err error) {
			if err != nil && !errors.Is(err, ErrStale) {
				w.Error(err)
			}
		}
		for reader := range 3 {
			wg.Go(func() {
				for rng := rand.New(rand.NewPCG(uint64(reader), 0)); !stop.Load(); {
					v := latest.Load()
					candidates := treetest.Candidates(rng, v.leaves, 30)
					for batch, leaf := range Proving(v.snapshot, candidates, idOf) {
						w.provesAlike(v.snapshot, leaf.ID, batch)
						tolerate(w.prove(v, leaf.ID, true))
					}
					tolerate(v.snapshot.Warm(candidates[0].ID))
					rival, err := w.tree.Fork(v.overlay, v.round+1, candidates, nil)
					tolerate(err)
					if err == nil {
						w.tree.Offer(rival.Opened())
					}
				}
			})
		}
		next := w.fork(w.tip, w.candidates(300))
		for range 10 {
			w.certify(next)
			latest.Store(next)
			wg.Go(w.tree.Fold)
			next = w.fork(next, w.candidates(300))
		}
		w.tree.Close()
	})
}
