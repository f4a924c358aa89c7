package gateway

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
)

// Confirm returns a round with the handovers that lead to it, if the gateway has lately verified its header.
func (g *Gateway) Confirm(round chain.Round) (wire.Latest, bool) { return g.view.Chain.Confirm(round) }
