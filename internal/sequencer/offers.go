package sequencer

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// maxOffers bounds those kept for a shard. A leader that builds ahead guesses at
// its parent's cut, so one round can have offers on several.
const maxOffers = 4 * (wire.MaxAhead + 1)

// offers holds, for each shard, the best verified offer on each footing.
type offers map[uint16][]*wire.Offer

// footing is what a slice stands on. All of it must match the round that takes
// the slice. Equal roots are not enough: replicas replay a round from its
// number and its two cuts, and would reach another root.
type footing struct {
	round       uint64
	first, last uint8
	parent      proof.Position
	before      proof.Hash
}

func footingOf(o *wire.Offer) footing { return footing{o.Round, o.First, o.Last, o.Parent, o.Before} }

func (all offers) index(shard uint16, f footing) int {
	return slices.IndexFunc(all[shard], func(o *wire.Offer) bool { return footingOf(o) == f })
}

// on returns a shard's best offer for the child of parent, or nil.
func (all offers) on(parent chain.Block, span proof.ShardCut) *wire.Offer {
	before := attest.Digest(parent.Roots[span.First : int(span.Last)+1])
	i := all.index(span.Shard, footing{parent.Header.Round + 1, span.First, span.Last, span.Position, before})
	if i < 0 {
		return nil
	}
	return all[span.Shard][i]
}

// improves reports whether o goes further than the offer that is kept on its footing.
func (all offers) improves(shard uint16, o *wire.Offer) bool {
	i := all.index(shard, footingOf(o))
	if i < 0 {
		return true
	}
	kept := all[shard][i]
	if o.Cut == kept.Cut {
		return o.Final && !kept.Final
	}
	return o.Cut.Index > kept.Cut.Index
}

func (all offers) keep(shard uint16, o *wire.Offer) {
	others := slices.DeleteFunc(all[shard], func(kept *wire.Offer) bool { return footingOf(kept) == footingOf(o) })
	all[shard] = append(others[max(len(others)+1-maxOffers, 0):], o)
}

// forget drops the offers for a round that has been sealed.
func (all offers) forget(round uint64) {
	for shard, kept := range all {
		all[shard] = slices.DeleteFunc(kept, func(o *wire.Offer) bool { return o.Round <= round })
	}
}

// onOffer takes a shard's offer, from one of its replicas or from a certifier.
func (s *Sequencer) onOffer(from roster.Node, shard uint16, o *wire.Offer) {
	a := s.attempt
	if a == nil || a.base == nil || o.Ballot != a.agenda {
		return
	}
	open := s.top().Header.Round + 1
	if o.Round < open || o.Round > open+wire.MaxAhead || !a.offers.improves(shard, o) {
		return
	}
	if o = s.whole(shard, o); o == nil {
		return
	}
	if err := s.epoch.Panel().CheckOffer(s.env.Roster(), shard, o, s.date()); err != nil {
		s.badReply(from, err)
		return
	}
	a.offers.keep(shard, o)
	s.noteNewLeader(o)
	if a.gather != nil && o.Round == open {
		s.observe("build", a.gather.closed)
		s.sealIfDone()
	}
}
