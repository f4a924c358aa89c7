package tree

import (
	"iter"
	"slices"
	"unsafe"

	"keelstone.example/keelstone/proof"
)

// A path through a large tree is about ten cache misses, each waiting for the
// one before. Walking many paths in step lets the processor overlap them, and
// the real walks that follow find their records in the cache. Nothing in this
// file can change a result.

const (
	prefetchIDs = 64
	maxPaths    = 4 * prefetchIDs // one for each ID and layer
	cacheLine   = 64
)

// Peeking yields items, and readies memory for a Peek at each one's ID. That
// makes a batch several times cheaper on a large tree.
func Peeking[T any](s *Snapshot, items []T, id func(*T) *proof.Hash) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) { prefetching(s, items, id, nil, yield) }
}

// Proving is Peeking for Prove. Pass that the batch which comes with each item.
func Proving[T any](s *Snapshot, items []T, id func(*T) *proof.Hash) iter.Seq2[*Batch, T] {
	return func(yield func(*Batch, T) bool) {
		batch := s.newBatch()
		defer batch.Release()
		prefetching(s, items, id, batch, func(_ int, item T) bool { return yield(batch, item) })
	}
}

// prefetching readies memory for proofs if it is given a batch.
func prefetching[T any](s *Snapshot, items []T, id func(*T) *proof.Hash, batch *Batch, yield func(int, T) bool) {
	var ids [prefetchIDs]*proof.Hash
	for i := range items {
		if i%prefetchIDs == 0 && len(items)-i > 1 {
			n := min(prefetchIDs, len(items)-i)
			for j := range n {
				ids[j] = id(&items[i+j])
			}
			s.prefetch(ids[:n], batch != nil)
			if batch != nil {
				batch.siblings.gather(s, batch.walker, ids[:n])
			}
		}
		if !yield(i, items[i]) {
			return
		}
	}
}

func (s *Snapshot) prefetch(ids []*proof.Hash, proofs bool) {
	var held [proof.Subtrees]bool
	v, layers, paths := s.view(), make(stack, 0, maxPaths+usualLayers), make([]path, 0, maxPaths)
	for _, id := range ids {
		// Waiting for one lock while holding another could deadlock.
		if !held[id[0]] {
			held[id[0]] = s.tree.bases[id[0]].mu.TryRLock()
		}
		if held[id[0]] && len(layers) < maxPaths {
			if more, ok := v.layers(layers, id[0]); ok {
				paths, layers = more.appendPaths(paths, len(layers), id), more
			}
		}
	}
	layers.touchPaths(paths, proofs)
	for _, id := range ids {
		if held[id[0]] {
			held[id[0]] = false
			v.unlock(id[0])
		}
	}
	if proofs && len(s.rounds) > 0 {
		s.rounds[len(s.rounds)-1].touchLeaves(ids)
	}
}

// path is a walk in progress through one layer. It holds no pointer, which
// would cost a write barrier at every step while the collector runs.
type path struct {
	place
	bits uint32 // the turns still to take; a deeper path goes left
}

// appendPaths starts an ID's path in each layer from first on, as far as there is room.
func (s stack) appendPaths(paths []path, first int, id *proof.Hash) []path {
	for i := first; i < len(s) && len(paths) < cap(paths); i++ {
		paths = append(paths, path{place{uint32(i), s[i].root}, keyOf(id)})
	}
	return paths
}

// touch loads the paths to some leaves of one subtree.
func (s stack) touch(leaves []proof.Leaf, siblings bool) {
	if len(s[len(s)-1].arena) <= maxHeapRegion { // too small to be worth it
		return
	}
	paths := make([]path, 0, maxPaths)
	for chunk := range slices.Chunk(leaves, prefetchIDs) {
		for i := range chunk {
			paths = s.appendPaths(paths, 0, &chunk[i].ID)
		}
		s.touchPaths(paths, siblings)
		paths = paths[:0]
	}
}

// touchPaths takes one step on every path, then the next.
func (s stack) touchPaths(paths []path, siblings bool) {
	lines := make([]uintptr, 0, 2*5*maxPaths)
	for len(paths) > 0 {
		going := paths[:0]
		for _, p := range paths {
			if !p.ref.isNode() {
				continue
			}
			a, side := s[p.layer].arena, byte(p.bits>>31)
			if siblings {
				lines = a.appendLines(lines, a.child(p.ref, 1-side))
			}
			p.ref, p.bits = a.child(p.ref, side), p.bits<<1
			lines, going = a.appendLines(lines, p.ref), append(going, p)
		}
		hint(lines)
		paths, lines = going, lines[:0]
	}
}

// appendLines covers a node, a tail, a bucket of the usual size, or a twig with its two.
func (a arena) appendLines(lines []uintptr, r ref) []uintptr {
	start := address(unsafe.SliceData(a)) + uintptr(r.offset())
	switch r & kindMask {
	case twigKind:
		start += proof.HashSize
		return append(lines, start, start+cacheLine, start+2*cacheLine, start+3*cacheLine, start+4*cacheLine)
	case bucketKind:
		return append(lines, start, start+cacheLine, start+2*cacheLine)
	}
	return append(lines, start, start+nodeSize-1)
}

func address[T any](p *T) uintptr { return uintptr(unsafe.Pointer(p)) }

// touchLeaves loads the round's leaves for some IDs, and the chains before them.
func (r *round) touchLeaves(ids []*proof.Hash) {
	for _, id := range ids {
		if c := r.changes[id[0]]; c != nil {
			i := min(c.search(keyOf(id)), len(c.keys)-1)
			hint([]uintptr{address(&c.leaves[i].ID), address(&c.leaves[i].Round), address(&c.previous[i])})
		}
	}
}
