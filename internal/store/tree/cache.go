package tree

import (
	"container/list"
	"sync"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

const (
	// cacheBytes bounds the opened buckets kept. A round of 150,000 inserts
	// opens about 16 MiB, and is done with them when it is folded.
	cacheBytes = 32 << 20

	entryOverhead = 256

	// maxCacheClimb is how many splits an entry stays useful through.
	maxCacheClimb = 8
)

// cache holds opened buckets, and evicts the least recently used.
//
// An entry is all the leaves under a position up to some certified round, in
// chain order. That stays true whatever later rounds add or split.
type cache struct {
	mu           sync.Mutex
	limit, bytes int
	entries      map[insert.Position]*list.Element
	order        list.List // of *cacheEntry, most recent first
}

type cacheEntry struct {
	at     insert.Position
	leaves []proof.Leaf // never changed
}

func (e *cacheEntry) size() int { return entryOverhead + cap(e.leaves)*proof.LeafSize }

// get returns the nearest entry at or above a position.
func (c *cache) get(at insert.Position) []proof.Leaf {
	c.mu.Lock()
	defer c.mu.Unlock()
	for depth := at.Depth; depth >= max(proof.TopDepth, at.Depth-maxCacheClimb); depth-- {
		if e := c.entries[insert.At(&at.Start, depth)]; e != nil {
			c.order.MoveToFront(e)
			return e.Value.(*cacheEntry).leaves
		}
	}
	return nil
}

func (c *cache) put(at insert.Position, leaves []proof.Leaf) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries == nil {
		c.entries = map[insert.Position]*list.Element{}
	}
	c.evict(c.entries[at])
	entry := &cacheEntry{at, leaves}
	c.entries[at] = c.order.PushFront(entry)
	for c.bytes += entry.size(); c.bytes > c.limit; {
		c.evict(c.order.Back())
	}
}

func (c *cache) remove(positions []insert.Position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, at := range positions {
		c.evict(c.entries[at])
	}
}

func (c *cache) evict(e *list.Element) {
	if e != nil {
		entry := c.order.Remove(e).(*cacheEntry)
		delete(c.entries, entry.at)
		c.bytes -= entry.size()
	}
}

func (c *cache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries, c.bytes = nil, 0
	c.order.Init()
}
