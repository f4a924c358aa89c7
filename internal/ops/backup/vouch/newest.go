package vouch

import "keelstone.example/keelstone/internal/cluster/wire"

// Newest returns the newest round that the node has. While it is held, the network may have later ones.
func (g *Gate) Newest() wire.Latest { return g.watch.newest }
