package sequencer

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/proof"
)

// maxHalves bounds each list of a shard's halves.
const maxHalves = 16

// halves is a shard's offers that lack a cosignature, and cosignatures that lack an offer.
// A follower sends its own straight here, which spares a distant shard the way back to its leader.
// This is only a short cut: the leader offers again once it has the cosignature. So nothing
// is verified until it is whole, and nothing is lost with a half.
type halves struct {
	offers   []*wire.Offer
	cosigned []attest.Cosigned
}

func keepHalf[T any](list []T, half T) []T {
	return append(list[max(len(list)+1-maxHalves, 0):], half)
}

func passageOf(shard uint16, o *wire.Offer) attest.Passage {
	return attest.OfferedMove(shard, o).Passage(attest.EvidenceOf(o))
}

func withCosignature(o wire.Offer, c wire.Cosignature) *wire.Offer {
	o.Move.Cosignature = c
	return &o
}

// whole returns an offer with its cosignature, or nil if it must wait for that.
func (s *Sequencer) whole(shard uint16, o *wire.Offer) *wire.Offer {
	if o.Move.Cosignature.Signature != (proof.Signature{}) || o.Cut == o.Parent || len(s.env.Roster().Replicas(shard)) == 1 {
		return o
	}
	h, passage := s.attempt.halves[shard], passageOf(shard, o)
	if i := slices.IndexFunc(h.cosigned, func(c attest.Cosigned) bool { return c.Passage == passage }); i >= 0 {
		return withCosignature(*o, h.cosigned[i].Cosignature)
	}
	h.offers = keepHalf(h.offers, o)
	s.attempt.halves[shard] = h
	return nil
}

func (s *Sequencer) onCosigned(from roster.Node, m *attest.Cosigned) {
	a := s.attempt
	if a == nil || a.base == nil {
		return
	}
	h := a.halves[from.Shard]
	h.cosigned = keepHalf(h.cosigned, *m)
	a.halves[from.Shard] = h
	for _, o := range h.offers {
		if passageOf(from.Shard, o) == m.Passage {
			s.onOffer(from, from.Shard, withCosignature(*o, m.Cosignature))
		}
	}
}
