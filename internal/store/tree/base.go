package tree

import (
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
	size    atomic.Int64 // of its memory
	offHeap int64        // its share of mappedBytes
	spare   atomic.Pointer[arena]
}

type contents struct {
	region
	root    ref // absent while empty
	hash    proof.Hash
	subtree uint8
	sizes   *sizes
	top     zone // of the whole subtree
	upper   zone // has the nodes of the zones that are divided

	blocksMu   *sync.Mutex // zones may be changed at once, if room has been reserved
	used       int         // of the arena
	freeBlocks []uint32
}

func (t *Tree) empty(subtree uint8) contents {
	return contents{hash: emptyRoot, subtree: subtree, sizes: t.sizes, blocksMu: new(sync.Mutex)}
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
	b.set(c)
}

// set is replace for a caller that has the lock.
func (b *base) set(c contents) {
	b.free()
	b.contents = c
	b.spare.Store(nil)
	b.account()
}

// mappedBytes is the memory that all the process's trees hold outside Go's heap.
var mappedBytes atomic.Int64

// MappedBytes returns how much memory the process's trees hold that the Go
// runtime does not know of. That includes the subtrees that are loading.
func MappedBytes() int64 { return mappedBytes.Load() }

func (b *base) account() {
	size, was := int64(b.used), b.offHeap
	if size >= minHugeRegion {
		size += hugePage
	}
	b.size.Store(size)
	b.offHeap = 0
	if b.mapped {
		b.offHeap = size
	}
	mappedBytes.Add(b.offHeap - was)
}

// fold applies a change and takes its memory away.
func (b *base) fold(c *change, subtree int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.hash == c.before { // otherwise it was loaded or dropped since
		touchAll(c.layer.arena)
		b.root, b.hash = b.mergeZone(&b.top, b.root, c.layer.arena, c.layer.root), c.after
		b.account()
	}
	b.recycle(c.layer.arena)
	c.layer = layer{}
}

// mergeZone is merge for the root of a zone.
func (c *contents) mergeZone(z *zone, old ref, from arena, changed ref) ref {
	if changed == absent {
		return old
	}
	if z.halves == nil {
		touchReplaced(layer{from, changed}, layer{c.arena, old})
		return c.tidy(z, c.merge(z, old, from, changed))
	}
	left := c.mergeZone(z.half(0), c.arena.child(old, 0), from, from.child(changed, 0))
	right := c.mergeZone(z.half(1), c.arena.child(old, 1), from, from.child(changed, 1))
	return c.link(&c.upper, old, left, right, from.hash(changed))
}

// merge writes a changed record and those under it over the record at the same
// position, and returns where it now is.
func (c *contents) merge(z *zone, old ref, from arena, changed ref) ref {
	if changed == absent {
		return old
	}
	if !changed.isNode() {
		count := from.count(changed)
		bucket := c.refit(z, old, count, changed.isTail())
		*c.arena.hash(bucket) = *from.hash(changed)
		c.arena.setTags(bucket, count, from.tags(changed))
		return bucket
	}
	left, right := absent, absent
	switch {
	case old.isNode():
		left, right = c.arena.child(old, 0), c.arena.child(old, 1)
	case from.overBuckets(changed):
		old = c.move(z, old, twigSize, twigKind)
	default:
		old = c.move(z, old, nodeSize, nodeKind)
	}
	left = c.merge(z, left, from, from.child(changed, 0))
	right = c.merge(z, right, from, from.child(changed, 1))
	return c.link(z, old, left, right, from.hash(changed))
}

// link gives a node its children and hash, and returns where it now is: a twig one of whose
// buckets has split needs room for the hash.
func (c *contents) link(z *zone, node, left, right ref, hash *proof.Hash) ref {
	if node.isTwig() && (!left.isBucket() || !right.isBucket()) {
		node = c.move(z, node, nodeSize, nodeKind)
	}
	c.arena.setChildren(node, left, right)
	if !node.isTwig() {
		*c.arena.hash(node) = *hash
	}
	return node
}

// refit returns a record of the size for count tags, in place of a bucket's old one, if any.
func (c *contents) refit(z *zone, old ref, count int, keepTags bool) ref {
	if old != absent && len(c.arena.record(old)) == bucketSize(count) {
		return old
	}
	moved := c.move(z, old, bucketSize(count), bucketKind)
	if keepTags {
		copy(c.arena[moved.offset():], c.arena.record(old))
	}
	return moved
}

// maxSpareBytes bounds the arena that a subtree keeps for its next change.
const maxSpareBytes = 512 << 10

// recycle keeps the arena of a change that nobody can read any more, if the change
// filled it. Otherwise one large round would make all later ones take as much.
func (b *base) recycle(a arena) {
	if cap(a) <= maxSpareBytes && cap(a) <= len(a)+len(a)/4 {
		b.spare.Store(&a)
	}
}

// clone copies a change's records over those of its draft if they fit, or into the
// spare arena if that is about the right size for them and the steps that may follow.
func (b *base) clone(records, draft arena) arena {
	if cap(draft) >= len(records) {
		return append(draft[:0], records...)
	}
	if a := b.spare.Swap(nil); a != nil && cap(*a) >= len(records) && cap(*a) <= 8*len(records) {
		return append((*a)[:0], records...)
	}
	return append(make(arena, 0, len(records)+len(records)/16), records...)
}
