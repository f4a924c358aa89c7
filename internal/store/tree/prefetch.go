package tree

import (
	"iter"
	"unsafe"

	"keelstone.example/keelstone/internal/crypto/insert"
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

	recordLines     = 5
	linesTogether   = 64
	maxTouchedBytes = 512 << 10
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

// small reports whether a subtree is too small for prefetching to pay.
func (s stack) small() bool { return len(s[len(s)-1].arena) <= maxHeapRegion }

// prefetcher is the memory for loading a part of a subtree, level by level.
type prefetcher struct {
	forks []branching
	lines lines
}

// branching is a node, and the bounds of the leaves that lie under it.
type branching struct {
	place
	start, end uint32
}

// touchUnder loads the paths from one position to some leaves, and the records beside them. It passes each node once.
func (p *prefetcher) touchUnder(s stack, at []place, depth int, leaves []proof.Leaf) {
	forks := p.forks[:0]
	for _, root := range at {
		if root.ref.isNode() {
			forks = append(forks, branching{root, 0, uint32(len(leaves))})
		}
	}
	for done := 0; done < len(forks); depth++ {
		level := forks[done:]
		done = len(forks)
		for _, f := range level {
			a, mid := s[f.layer].arena, f.start+uint32(insert.Split(leaves[f.start:f.end], depth))
			left, right := a.child(f.ref, 0), a.child(f.ref, 1)
			p.lines.add(a, left)
			p.lines.add(a, right)
			// A twig beside a path has its hash worked out from its buckets.
			if left.isTwig() || left.isNode() && mid > f.start {
				forks = append(forks, branching{place{f.layer, left}, f.start, mid})
			}
			if right.isTwig() || right.isNode() && mid < f.end {
				forks = append(forks, branching{place{f.layer, right}, mid, f.end})
			}
		}
		p.lines.flush()
	}
	p.forks = forks
}

// overlap is a node of a change, and the node that it replaces.
type overlap struct{ changed, old ref }

// touchReplaced loads the records of old that changed replaces.
func touchReplaced(changed, old layer) {
	var lines lines
	nodes, level := make([]overlap, 0, 2*maxPaths), make([]overlap, 0, 2*maxPaths)
	if changed.root.isNode() && old.root.isNode() {
		nodes = append(nodes, overlap{changed.root, old.root})
	}
	for ; len(nodes) > 0; lines.flush() {
		level, nodes = nodes, level[:0]
		for _, n := range level {
			for side := range byte(2) {
				if c := changed.arena.child(n.changed, side); c != absent {
					o := old.arena.child(n.old, side)
					lines.add(old.arena, o)
					if c.isNode() && o.isNode() {
						nodes = append(nodes, overlap{c, o})
					}
				}
			}
		}
	}
}

// touchAll loads a list that is about to be read out of order, unless it would not stay in the cache.
func touchAll[T any](list []T) {
	var lines lines
	start := address(unsafe.SliceData(list))
	if size := uintptr(len(list)) * unsafe.Sizeof(list[0]); size <= maxTouchedBytes {
		for offset := uintptr(0); offset < size; offset += recordLines * cacheLine {
			lines.addFrom(start+offset, recordLines)
		}
		lines.flush()
	}
}

// touchCandidates loads those that a part of a fork's order names.
func touchCandidates(candidates []proof.Leaf, order []uint64) {
	var lines lines
	for _, entry := range order {
		lines.addFrom(address(&candidates[uint32(entry)]), 2)
	}
	lines.flush()
}

// touchPaths takes one step on every path, then the next.
func (s stack) touchPaths(paths []path, siblings bool) {
	var lines lines
	for len(paths) > 0 {
		going := paths[:0]
		for _, p := range paths {
			if !p.ref.isNode() {
				continue
			}
			a, side := s[p.layer].arena, byte(p.bits>>31)
			if siblings {
				lines.add(a, a.child(p.ref, 1-side))
			}
			p.ref, p.bits = a.child(p.ref, side), p.bits<<1
			lines.add(a, p.ref)
			going = append(going, p)
		}
		lines.flush()
		paths = going
	}
}

// lines gathers addresses, since a call for each would cost more than its hint.
type lines struct {
	count     int
	addresses [linesTogether + recordLines]uintptr
}

// covers says where each kind of record starts, and its usual size. A twig's includes its two buckets.
var covers = [kindMask + 1]struct{ skip, size uintptr }{
	nodeKind: {0, nodeSize}, tailKind: {0, nodeSize}, bucketKind: {0, 2 * cacheLine}, twigKind: {proof.HashSize, 4 * cacheLine},
}

func (l *lines) add(a arena, r ref) {
	cover := covers[r&kindMask]
	start := address(unsafe.SliceData(a)) + uintptr(r.offset()) + cover.skip
	l.addFrom(start, int((start%cacheLine+cover.size+cacheLine-1)/cacheLine))
}

// addFrom always writes recordLines addresses, as a branch on the count would be mispredicted.
func (l *lines) addFrom(start uintptr, count int) {
	next := (*[recordLines]uintptr)(l.addresses[l.count:])
	next[0], next[1], next[2], next[3], next[4] = start, start+cacheLine, start+2*cacheLine, start+3*cacheLine, start+4*cacheLine
	if l.count += count; l.count >= linesTogether {
		l.flush()
	}
}

func (l *lines) flush() {
	hint(l.addresses[:l.count])
	l.count = 0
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
