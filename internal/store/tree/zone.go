package tree

import (
	"encoding/binary"
	"sync"

	"keelstone.example/keelstone/proof"
)

// A subtree of a 100-billion-leaf tree takes 1.4 GB. Compacting all that at once would stop
// its rounds for seconds, and need as much memory again. So its arena is given out in
// blocks to zones, each of which is compacted, patched and hashed by itself.

// sizes are in bytes.
type sizes struct {
	block int
	zone  int // a larger one is divided
	arena int // all that refs can reach
}

// sizesFor makes a few hundred leaves need many zones in the shapes that only tests and simulations use.
func sizesFor(shape proof.Shape) *sizes {
	if shape != proof.Standard {
		return &sizes{block: 512, zone: 4 << 10, arena: maxArenaBytes}
	}
	return &sizes{block: 16 << 10, zone: 2 << 20, arena: maxArenaBytes}
}

// padded is the most blocks' bytes that so many bytes of records can take.
func (s *sizes) padded(records int) int { return records + records/(s.block/maxRecord-1) + 2*s.block }

// zone holds the records under one position, unless it is divided. Then the position's
// own node is among the subtree's upper ones, which never move.
type zone struct {
	halves *[2]zone
	job    *zoneJob // while patches are being shared out

	blocks    []uint32 // their offsets
	next, end int      // the unused part of the last
	// Records that were given up are reused. These are the offsets of the first of each
	// size, or zero, and each begins with the next one's.
	unused  [maxRecord/bucketStep + 1]uint32
	garbage int // their bytes
	// tolerance is how much of each KiB may be garbage. Zones differ, so that they do not all compact in one round.
	tolerance int
}

func (z *zone) half(side byte) *zone { return &z.halves[side] }

// allocate returns a new record, which may hold anything. The arena may move.
func (c *contents) allocate(z *zone, size int, kind ref) ref {
	first := &z.unused[size/bucketStep]
	offset := int(*first)
	if offset != 0 {
		*first, z.garbage = binary.LittleEndian.Uint32(c.arena[offset:]), z.garbage-size
	} else {
		if z.next+size > z.end {
			c.addBlock(z)
		}
		offset, z.next = z.next, z.next+size
	}
	if kind == twigKind {
		offset -= proof.HashSize
	}
	return makeRef(offset, kind)
}

// move gives up a record, if any, for a new one. All but the old one's first bytes can still be read.
func (c *contents) move(z *zone, old ref, size int, kind ref) ref {
	moved := c.allocate(z, size, kind)
	if old != absent {
		record := c.arena.record(old)
		first := &z.unused[len(record)/bucketStep]
		binary.LittleEndian.PutUint32(record, *first)
		*first, z.garbage = uint32(cap(c.arena)-cap(record)), z.garbage+len(record)
	}
	return moved
}

func (c *contents) addBlock(z *zone) {
	c.blocksMu.Lock()
	defer c.blocksMu.Unlock()
	start := c.used
	if n := len(c.freeBlocks); n > 0 {
		start, c.freeBlocks = int(c.freeBlocks[n-1]), c.freeBlocks[:n-1]
	} else {
		c.used += c.sizes.block
		c.grow(c.used)
		if c.used == minHugeRegion {
			c.preferHugePages()
		}
	}
	z.tolerance = 16 + int(uint32(start/c.sizes.block+int(c.subtree)<<8)*0x9e3779b1>>27)
	// No record lies at the very start, as a twig's ref is lower than its offset.
	z.blocks, z.next, z.end = append(z.blocks, uint32(start)), max(start, proof.HashSize), start+c.sizes.block
}

// reserve makes sure that so many more bytes of blocks can be had without the arena moving.
func (c *contents) reserve(bytes int) error {
	if bytes > c.sizes.arena-c.used {
		return ErrFull
	}
	c.grow(c.used + bytes)
	return nil
}

func (c *contents) sizeOf(z *zone) int { return len(z.blocks) * c.sizes.block }

// adopt copies a record of another arena, and all under it, into a zone. Siblings
// are put side by side, since whoever reads one needs the other's hash.
func (c *contents) adopt(z *zone, from arena, r ref) ref {
	copied := c.adoptRecord(z, from, r)
	c.adoptChildren(z, from, r, copied)
	return copied
}

func (c *contents) adoptRecord(z *zone, from arena, r ref) ref {
	switch {
	case r == absent: // in a subtree that is still being patched
		return absent
	case r.isNode() && from.overBuckets(r):
		twig := c.allocate(z, twigSize, twigKind)
		left, right := c.adoptRecord(z, from, from.child(r, 0)), c.adoptRecord(z, from, from.child(r, 1))
		c.arena.setChildren(twig, left, right)
		return twig
	}
	record := from.record(r)
	copied := c.allocate(z, len(record), r&kindMask)
	copy(c.arena[copied.offset():], record)
	return copied
}

func (c *contents) adoptChildren(z *zone, from arena, r, copied ref) {
	if copied&kindMask == nodeKind {
		left, right := c.adoptRecord(z, from, from.child(r, 0)), c.adoptRecord(z, from, from.child(r, 1))
		c.arena.setChildren(copied, left, right)
		c.adoptChildren(z, from, from.child(r, 0), left)
		c.adoptChildren(z, from, from.child(r, 1), right)
	}
}

var scratchArenas = sync.Pool{New: func() any { return new(arena) }}

// vacate empties a zone, and lends refill a copy of what it held.
func (c *contents) vacate(z *zone, root ref, refill func(held layer) ref) ref {
	scratch := scratchArenas.Get().(*arena)
	defer scratchArenas.Put(scratch)
	if size := c.sizes.padded(c.sizeOf(z)); len(*scratch) < size {
		*scratch = make(arena, size+size/4)
	}
	held := contents{region: region{arena: *scratch}, sizes: c.sizes, blocksMu: new(sync.Mutex)}
	root = held.adopt(&held.top, c.arena, root)
	c.blocksMu.Lock()
	c.freeBlocks, *z = append(c.freeBlocks, z.blocks...), zone{}
	c.blocksMu.Unlock()
	return refill(layer{held.arena, root})
}

// compact drops an undivided zone's garbage if there is much, and returns where its root now is.
func (c *contents) compact(z *zone, root ref) ref {
	if z.garbage < max(c.sizes.block/4, c.sizeOf(z)/1024*z.tolerance) {
		return root
	}
	return c.vacate(z, root, func(held layer) ref { return c.adopt(z, held.arena, held.root) })
}

// tidy is compact, but divides a zone that has grown too large.
func (c *contents) tidy(z *zone, root ref) ref {
	if c.sizeOf(z)-z.garbage <= c.sizes.zone {
		return c.compact(z, root)
	}
	hash := *c.arena.hash(root)
	root = c.divide(z, root)
	left := c.tidy(z.half(0), c.arena.child(root, 0))
	right := c.tidy(z.half(1), c.arena.child(root, 1))
	return c.link(&c.upper, root, left, right, &hash)
}

// divide halves a zone whose root is a node, or absent. It returns the new root, which lacks its hash.
func (c *contents) divide(z *zone, root ref) ref {
	return c.vacate(z, root, func(held layer) ref {
		z.halves = new([2]zone)
		return c.addUpper(c.adopt(z.half(0), held.arena, held.child(0).root), c.adopt(z.half(1), held.arena, held.child(1).root))
	})
}

func (c *contents) addUpper(left, right ref) ref {
	node := c.allocate(&c.upper, nodeSize, nodeKind)
	c.arena.setChildren(node, left, right)
	return node
}
