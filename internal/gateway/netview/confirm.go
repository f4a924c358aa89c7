package netview

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
)

// Confirm returns a round with the handovers that lead to it, if its header is a recent one that was verified.
func (ch *Chain) Confirm(round chain.Round) (wire.Latest, bool) {
	kept := ch.Kept(round.Header.Round)
	if kept == nil || kept.Header() != round.Header {
		return wire.Latest{}, false
	}
	round.Certificate = kept.Checkpoint().Certificate // this copy's was not checked
	return wire.Latest{Round: round, Handovers: ch.Handovers()}, round.Check() == nil
}
