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
	size    atomic.Int64 // len(arena)
	offHeap int64        // its share of mappedBytes
	spare   atomic.Pointer[arena]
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
	b.spare.Store(nil)
	b.account()
}

// mappedBytes is the memory that all the process's trees hold outside Go's heap.
var mappedBytes atomic.Int64

// MappedBytes returns how much memory the process's trees hold that the Go
// runtime does not know of. That includes the subtrees that are loading.
func MappedBytes() int64 { return mappedBytes.Load() }

func (b *base) account() {
	size, was := int64(len(b.arena)), b.offHeap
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
		b.reserve(len(c.layer.arena) + len(c.leaves)*bucketSize(proof.MaxCapacity)) // every tail may move its bucket
		stack{c.layer, b.layer()}.touch(c.leaves, false)
		b.root, b.hash = b.merge(b.root, c.layer.arena, c.layer.root), c.after
		// Subtrees differ in how much garbage they bear, so they do not all compact in one round.
		if b.garbage > len(b.arena)/1024*(24+subtree/8) {
			b.compact()
		}
		b.account()
	}
	b.recycle(c.layer.arena)
	c.layer = layer{}
}

// merge writes a changed record and those under it over the record at the same
// position, and returns where it now is. Room has been reserved.
func (c *contents) merge(old ref, from arena, changed ref) ref {
	if changed == absent {
		return old
	}
	if !changed.isNode() {
		count := from.count(changed)
		bucket := c.refit(old, count, changed.isTail())
		*c.arena.hash(bucket) = *from.hash(changed)
		c.arena.setTags(bucket, count, from.tags(changed))
		return bucket
	}
	left, right := absent, absent
	if old.isNode() {
		left, right = c.arena.child(old, 0), c.arena.child(old, 1)
	} else {
		old = c.move(old, nodeSize, nodeKind)
	}
	left = c.merge(left, from, from.child(changed, 0))
	right = c.merge(right, from, from.child(changed, 1))
	node := c.link(old, left, right)
	if !node.isTwig() {
		*c.arena.hash(node) = *from.hash(changed)
	}
	return node
}

// link gives a node its children, and returns where it now is: a twig one of whose
// buckets has split needs room for a hash. Room has been reserved.
func (c *contents) link(node, left, right ref) ref {
	if node.isTwig() && (!left.isBucket() || !right.isBucket()) {
		node = c.move(node, nodeSize, nodeKind)
	}
	c.arena.setChildren(node, left, right)
	return node
}

// refit returns a record of the size for count tags, in place of a bucket's old
// one, if any. Room has been reserved.
func (c *contents) refit(old ref, count int, keepTags bool) ref {
	if old != absent && len(c.arena.record(old)) == bucketSize(count) {
		return old
	}
	moved := c.move(old, bucketSize(count), bucketKind)
	if keepTags {
		copy(c.arena[moved.offset():], c.arena.record(old))
	}
	return moved
}

// move gives up a record, if any, for a new one at the end.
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
// siblings share cache lines and the upper levels share pages. A twig's buckets
// follow it at once, since whoever reads one needs the other's hash.
func (c *contents) compact() {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.arena, p.nodes = p.arena[:0], p.nodes[:0]
	if cap(p.arena) < len(c.arena) {
		p.arena = make(arena, 0, len(c.arena)+len(c.arena)/8)
	}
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
	if r == absent { // in a subtree that is still being patched
		return absent
	}
	if isRoot := len(p.arena) == 0; !isRoot && r.isNode() && from.child(r, 0).isBucket() && from.child(r, 1).isBucket() {
		twig := makeRef(p.arena.extend(twigSize)-proof.HashSize, twigKind)
		left := p.arena.appendRecord(from, from.child(r, 0))
		right := p.arena.appendRecord(from, from.child(r, 1))
		p.arena.setChildren(twig, left, right)
		return twig
	}
	copied := p.arena.appendRecord(from, r)
	if r.isNode() {
		p.nodes = append(p.nodes, copied)
	}
	return copied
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
