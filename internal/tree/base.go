package tree

import (
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/proof"
)

// base is one subtree as of some certified round, changed in place by Fold.
//
// It does not know its round. A reader works back from the root that it wants,
// through the changes that it holds, until it meets the base's hash; so a base
// that is too new, too old or dropped is never mistaken for the right one.
type base struct {
	mu sync.RWMutex // also guards change.layer for this subtree
	contents
	size atomic.Int64 // len(arena)
}

type contents struct {
	region
	root    ref // absent while empty
	hash    proof.Hash
	garbage int // bytes of buckets that moved or split
}

func (c *contents) layer() layer {
	if c.root == absent {
		return emptyLayer
	}
	return layer{c.arena, c.root}
}

// replace frees the subtree and puts another in its place.
func (b *base) replace(c contents) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free()
	b.contents = c
	b.size.Store(int64(len(b.arena)))
}

// fold applies a change and takes its memory away.
func (b *base) fold(c *change, subtree int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.hash == c.before { // otherwise it was loaded or dropped since
		b.reserve(len(c.layer.arena))
		stack{b.layer(), c.layer}.touch(c.leaves, false)
		b.root, b.hash = b.merge(b.root, c.layer.arena, c.layer.root), c.after
		// Subtrees differ in how much garbage they bear, so they do not all compact in one round.
		if b.garbage > len(b.arena)/1024*(24+subtree/8) {
			b.compact()
		}
		b.size.Store(int64(len(b.arena)))
	}
	recycle(c.layer.arena)
	c.layer = layer{}
}

// merge writes a changed record and those under it over the record at the same
// position, and returns where it now is. Room has been reserved.
func (c *contents) merge(old ref, from arena, changed ref) ref {
	if changed == absent {
		return old
	}
	if !changed.isNode() {
		record := from.record(changed)
		if old == absent || len(c.arena.record(old)) != len(record) {
			old = c.move(old, len(record), bucketKind)
		}
		copy(c.arena[old.offset():], record)
		return old
	}
	left, right := absent, absent
	if old.isNode() {
		left, right = c.arena.child(old, 0), c.arena.child(old, 1)
	} else {
		old = c.move(old, nodeSize, nodeKind)
	}
	*c.arena.hash(old) = *from.hash(changed)
	left = c.merge(left, from, from.child(changed, 0))
	right = c.merge(right, from, from.child(changed, 1))
	c.arena.setChildren(old, left, right)
	return old
}

// move gives up a bucket's record, if any, for a new record at the end.
func (c *contents) move(old ref, size int, kind ref) ref {
	if old != absent {
		c.garbage += len(c.arena.record(old))
	}
	end := len(c.arena)
	c.arena = c.arena[:end+size]
	return makeRef(end, kind)
}

// packer is the scratch memory of a compaction.
type packer struct {
	arena arena
	nodes []ref // copied, in breadth-first order
}

var packers = sync.Pool{New: func() any { return new(packer) }}

// compact drops the garbage and lays the records out level by level, so that
// siblings share cache lines and the upper levels share pages.
func (c *contents) compact() {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.arena, p.nodes = slices.Grow(p.arena[:0], len(c.arena)), p.nodes[:0]
	c.root, c.garbage = p.copy(c.arena, c.root), 0
	for i := 0; i < len(p.nodes); i++ {
		node := p.nodes[i] // its children are still the old arena's
		left := p.copy(c.arena, p.arena.child(node, 0))
		right := p.copy(c.arena, p.arena.child(node, 1))
		p.arena.setChildren(node, left, right)
	}
	c.truncate(copy(c.arena, p.arena))
}

func (p *packer) copy(from arena, r ref) ref {
	copied := makeRef(len(p.arena), r&kindMask)
	p.arena = append(p.arena, from.record(r)...)
	if r.isNode() {
		p.nodes = append(p.nodes, copied)
	}
	return copied
}

// spareArenas holds the arenas of folded changes for the next round's.
var spareArenas sync.Pool

func recycle(a arena) { spareArenas.Put(&a) }

// cloneArena copies records into a spare arena of about the right size.
func cloneArena(records arena) arena {
	if a, ok := spareArenas.Get().(*arena); ok && cap(*a) >= len(records) && cap(*a) <= 2*len(records) {
		return append((*a)[:0], records...)
	}
	return append(make(arena, 0, len(records)+len(records)/8), records...)
}
