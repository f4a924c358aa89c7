package fence

import (
	"math"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// Extent returns how far a shard may have accepted spends. That is any distance
// while the registry may lack a mark of its seat's. It promises nothing, so it waits for no sync.
func (r *Registry) Extent(shard uint16) wire.Extent {
	if r.state != active || r.doubts(shard) {
		return wire.Extent{Index: math.MaxUint64, LastDue: math.MaxUint64}
	}
	return wire.Extent{Index: r.known(shard).Mark.Index, LastDue: r.lastDue(shard)}
}
