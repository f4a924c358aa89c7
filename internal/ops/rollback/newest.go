package rollback

import "keelstone.example/keelstone/internal/cluster/wire"

// Newest returns the newest round that the node has. While it is held, the network may have later ones.
func (g *Gate) Newest() wire.Latest { return g.watch.newest }

// Lately is Newest as of the last tick, and may be called off the loop. It is nil before the first.
func (g *Gate) Lately() *wire.Latest { return g.lately.Load() }
