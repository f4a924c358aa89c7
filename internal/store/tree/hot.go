package tree

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
)

const (
	hotBytes = 16 << 20 // about 4,000 buckets
	// rememberedReads is about how many other reads may come between a bucket's two.
	rememberedReads = 1 << 14
)

// hotBuckets keeps the buckets that proofs read again and again. It is apart from
// the tree's other cache, so that lookups cannot push out what the next round needs.
// A bucket gets in on its second read, so that a scan of cold states pushes out nothing.
type hotBuckets struct {
	cache
	read [rememberedReads]atomic.Uint32 // the chains of buckets read lately, by hash
}

func (h *hotBuckets) noteRead(b *bucket) {
	place, mark := binary.BigEndian.Uint32(b.chain[:])%rememberedReads, binary.BigEndian.Uint32(b.chain[4:])
	before := h.read[place].Swap(mark)
	if before == mark {
		h.put(b.at, slices.Clone(b.leaves))
	}
}
