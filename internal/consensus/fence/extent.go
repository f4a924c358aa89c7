package fence

import (
	"math"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// Extent returns how far a shard may have accepted spends. That is any distance
// while the registry may lack a mark of its seat's. It promises nothing, so it waits for no sync.
func (r *Registry) Extent(shard uint16) wire.Extent {
	mark := r.known(shard).Mark // which may begin a doubt
	if r.state != active || r.doubts(shard) {
		return wire.Extent{Index: math.MaxUint64, LastDue: math.MaxUint64}
	}
	extent := wire.Extent{Index: mark.Index, LastDue: math.MaxUint64}
	if h := r.holders[shard]; h != nil && h.bounded {
		extent.LastDue = h.lastDue
	}
	return extent
}

// BoundDeadlines takes the newest round that may have been certified. Call it a few times a second.
//
// A certifier does not know the deadlines of the entries that its seat noted before its start, or by
// a mark that came with no dues. But each was counted from a round that had been certified by then.
func (r *Registry) BoundDeadlines(newest uint64) {
	for _, shard := range r.env.Roster().Shards() {
		if h := r.holder(shard); !h.bounded {
			h.lastDue, h.bounded = max(h.lastDue, newest+wire.DeadlineRounds), true
		}
	}
}
