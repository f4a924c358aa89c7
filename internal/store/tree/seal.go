package tree

import (
	"sync/atomic"

	"keelstone.example/keelstone/internal/crypto/hashbatch"
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// unhashed is in place of the hash of each node that a patch has passed.
var unhashed proof.Hash

// sealHashes is about how many hashes go in one plan: enough to fill the lanes, and few enough to stay in cache.
const sealHashes = 2048

// Seal hashes what patches have changed in the subtrees first to last, from the buckets
// up, and lists those that then have the wanted roots. Every tag and chain in those is
// the certified one. It drops the others. With no roots wanted, it only saves
// a later Seal the work, and drops just the subtrees that lack a place.
func (t *Tree) Seal(first, last uint8, want *proof.Roots, workers int) (sealed []uint8) {
	var jobs []func()
	var lacking [proof.Subtrees]atomic.Bool
	for i := int(first); i <= int(last); i++ {
		b := &t.bases[i]
		b.mu.Lock()
		b.eachZone(&b.top, b.layer().root, func(root ref) {
			jobs = append(jobs, func() {
				if _, whole := rehash(t.shape, layer{b.layer().arena, root}); !whole {
					lacking[i].Store(true)
				}
			})
		})
	}
	each(jobs, workers, func(job func()) { job() })
	for i := int(first); i <= int(last); i++ {
		b := &t.bases[i]
		b.hash, _ = rehash(t.shape, b.layer())
		if !lacking[i].Load() && (want == nil || b.hash == want[i]) {
			sealed = append(sealed, uint8(i))
		} else {
			b.set(t.empty(uint8(i)))
		}
		b.mu.Unlock()
	}
	return sealed
}

// eachZone visits the roots of the undivided zones.
func (c *contents) eachZone(z *zone, root ref, visit func(ref)) {
	if z.halves == nil {
		visit(root)
		return
	}
	for side := range byte(2) {
		c.eachZone(z.half(side), c.arena.child(root, side), visit)
	}
}

// rehash works out the hash of each unhashed node. They mean nothing if a place is absent.
func rehash(shape proof.Shape, l layer) (root proof.Hash, whole bool) {
	h := rehasher{arena: l.arena, walker: insert.NewWalker(shape), whole: true}
	defer h.walker.Release()
	h.visit(l.root, proof.TopDepth)
	h.run()
	return *h.walker.Hash(h.open[0]), h.whole
}

type rehasher struct {
	arena  arena
	walker *insert.Walker
	open   []insert.Ref // of the records visited whose parents are not
	blanks []blank
	whole  bool
}

func (h *rehasher) visit(r ref, depth int) {
	a, w, hash := h.arena, h.walker, hashbatch.Zero
	switch {
	case r == absent:
		h.whole = false
	case r.isTwig():
		hash = a.askTwig(w, depth, r)
	case !r.isNode():
		hash = askBucket(w, a.tags(r), a.hash(r))
	case *a.hash(r) != unhashed:
		hash = w.Known(a.hash(r))
	default:
		h.visit(a.child(r, 0), depth+1)
		h.visit(a.child(r, 1), depth+1)
		n := len(h.open) - 2
		hash = w.Node(depth, h.open[n], h.open[n+1])
		h.open, h.blanks = h.open[:n], append(h.blanks, blank{r.offset(), hash})
	}
	h.open = append(h.open, hash)
	if w.Len() >= sealHashes {
		h.run()
	}
}

// run computes the plan, and starts another with the hashes that are still wanted.
func (h *rehasher) run() {
	w, kept := h.walker, make([]proof.Hash, 0, usualDepth)
	w.Run()
	fill(h.arena, h.blanks, w)
	for _, hash := range h.open {
		kept = append(kept, *w.Hash(hash))
	}
	w.Reset()
	for i := range kept {
		h.open[i] = w.Known(&kept[i])
	}
	h.blanks = h.blanks[:0]
}
