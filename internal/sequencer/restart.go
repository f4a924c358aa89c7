package sequencer

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// offerOn returns what the child of parent may take for a shard, or nil.
//
// A shard that awaits a restart gets none of its own offers taken: they are of a
// log that is lost, and their leaves may be too. The restart stands in for them,
// as a slice with no leaves, once five certifiers honour it. Three of those are
// honest and note no more marks of the old log, so it can accept no more spends.
func (s *Sequencer) offerOn(parent chain.Block, span proof.ShardCut) *wire.Offer {
	restart, _ := s.env.Roster().RestartOf(span.Shard)
	if span.Term >= restart.At.Term {
		return s.attempt.offers.on(parent, span)
	}
	var honouring ballot.Seats
	for seat, honoured := range s.attempt.honours {
		if slices.Contains(honoured, restart) {
			honouring.Add(seat)
		}
	}
	if !honouring.Quorum() {
		return nil
	}
	return &wire.Offer{First: span.First, Last: span.Last, Parent: span.Position, Cut: restart.At, Final: true}
}
