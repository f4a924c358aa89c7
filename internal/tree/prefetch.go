package tree

import (
	"iter"
	"runtime"
	"slices"

	"keelstone.example/keelstone/proof"
)

// A path through a large tree is about ten cache misses, each waiting for the
// one before. Walking many paths in step lets the processor overlap them, and
// the real walks that follow find their records in the cache. Nothing in this
// file can change a result.

const (
	prefetchPaths = 64
	cacheLine     = 64
)

// Peeking yields items, and readies memory for a Peek at each one's ID. That
// makes a batch several times cheaper on a large tree.
func Peeking[T any](s *Snapshot, items []T, id func(*T) *proof.Hash) iter.Seq2[int, T] {
	return prefetching(s, items, id, false)
}

// Proving is Peeking for Prove.
func Proving[T any](s *Snapshot, items []T, id func(*T) *proof.Hash) iter.Seq2[int, T] {
	return prefetching(s, items, id, true)
}

func prefetching[T any](s *Snapshot, items []T, id func(*T) *proof.Hash, proofs bool) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		var ids [prefetchPaths]*proof.Hash
		for i := range items {
			if i%prefetchPaths == 0 && len(items)-i > 1 {
				n := min(prefetchPaths, len(items)-i)
				for j := range n {
					ids[j] = id(&items[i+j])
				}
				s.prefetch(ids[:n], proofs)
			}
			if !yield(i, items[i]) {
				return
			}
		}
	}
}

func (s *Snapshot) prefetch(ids []*proof.Hash, proofs bool) {
	var held [proof.Subtrees]bool
	v, paths := s.view(), make([]path, 0, 2*prefetchPaths)
	for _, id := range ids {
		// Waiting for one lock while holding another could deadlock.
		if held[id[0]] = held[id[0]] || s.tree.bases[id[0]].mu.TryRLock(); held[id[0]] {
			layers, _ := v.layers(make(stack, 0, usualLayers), id[0])
			paths = layers.appendPaths(paths, id)
		}
	}
	touchPaths(paths, proofs)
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

// path is a walk in progress through one layer.
type path struct {
	arena arena
	at    ref
	bits  uint32 // the turns still to take; a deeper path goes left
}

func (s stack) appendPaths(paths []path, id *proof.Hash) []path {
	for _, l := range s {
		paths = append(paths, path{l.arena, l.root, keyOf(id)})
	}
	return paths
}

// touch loads the paths to some leaves of one subtree.
func (s stack) touch(leaves []proof.Leaf, siblings bool) {
	paths := make([]path, 0, 4*prefetchPaths)
	for chunk := range slices.Chunk(leaves, prefetchPaths) {
		paths = paths[:0]
		for i := range chunk {
			paths = s.appendPaths(paths, &chunk[i].ID)
		}
		touchPaths(paths, siblings)
	}
}

// touchPaths takes one step on every path, then the next. Each step's loads are
// issued from a loop that does nothing else, so that many are in flight.
func touchPaths(paths []path, siblings bool) {
	lines := make([]*byte, 0, 8*prefetchPaths)
	for len(paths) > 0 {
		going := 0
		for i := range paths {
			p := &paths[i]
			if p.at.isNode() {
				side := byte(p.bits >> 31)
				if siblings {
					lines = p.arena.appendLines(lines, p.arena.child(p.at, 1-side))
				}
				p.at, p.bits = p.arena.child(p.at, side), p.bits<<1
				lines = p.arena.appendLines(lines, p.at)
				paths[going] = *p
				going++
			}
			if len(lines) > cap(lines)-8 {
				lines = loadLines(lines)
			}
		}
		paths, lines = paths[:going], loadLines(lines)
	}
}

// appendLines appends addresses that cover a node, or a bucket of the usual size.
func (a arena) appendLines(lines []*byte, r ref) []*byte {
	start, last := r.offset(), len(a)-1
	switch r & kindMask {
	case nodeKind:
		return append(lines, &a[start], &a[start+nodeSize-1])
	case bucketKind:
		return append(lines, &a[start], &a[min(start+cacheLine, last)], &a[min(start+2*cacheLine, last)])
	}
	return lines
}

func loadLines(lines []*byte) []*byte {
	var sum byte
	for _, line := range lines {
		sum += *line
	}
	runtime.KeepAlive(sum)
	return lines[:0]
}

// touchLeaves loads the round's leaves for some IDs, and the chains before them.
func (r *round) touchLeaves(ids []*proof.Hash) {
	var found [prefetchPaths]int
	var sum byte
	for i, id := range ids {
		if c := r.changes[id[0]]; c != nil {
			found[i] = min(c.search(keyOf(id)), len(c.keys)-1)
		}
	}
	for i, id := range ids {
		if c := r.changes[id[0]]; c != nil {
			leaf := &c.leaves[found[i]]
			sum += leaf.ID[0] + byte(leaf.Round) + c.previous[found[i]][0]
		}
	}
	runtime.KeepAlive(sum)
}
