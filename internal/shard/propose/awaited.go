package propose

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// awaited is a round that is being held for this shard, by a certifier's word.
//
// The sequencer's agendas may be lost or false, and so may its claim to have had no offer. So the leader then
// builds on the applied round, whatever the agenda says, and sends its offer to the certifiers. They pass
// it on, and no longer count the wait against the shard.
//
// One certifier's word is enough. A liar gets no more than one slice built, of spends that are in their last round.
type awaited struct {
	round uint64
	until time.Duration // when the word lapses, unless it is repeated
	offer *wire.Offer   // nil until one meets the round's due
}

// takeAwaited takes a certifier's word that it holds a round for this shard.
func (p *Proposer) takeAwaited(from roster.Node, round uint64) {
	l := p.ledger
	if round != l.Round()+1 || p.Dues(l.End()).Of(round) <= l.Span().Index {
		return
	}
	if p.endsHold(p.awaited.offer) {
		p.env.Send(from.Name, p.awaited.offer)
		return
	}
	p.awaited = awaited{round: round, until: p.env.Elapsed() + agendaLife}
	for _, s := range p.slices {
		if s.id.Round == round {
			s.offer()
		}
	}
	p.cfg.Wake()
}

// isAwaited reports whether the round after the applied one is held for an offer that has yet to be made.
func (p *Proposer) isAwaited() bool {
	return p.awaited.round == p.ledger.Round()+1 && p.awaited.offer == nil && p.env.Elapsed() < p.awaited.until
}

// endsHold reports whether an offer stands on the applied round, and meets the due of the next.
func (p *Proposer) endsHold(o *wire.Offer) bool {
	l := p.ledger
	return o != nil && o.Round == l.Round()+1 && o.Parent == l.Span().Position && o.Cut.Index >= p.Dues(l.End()).Of(o.Round)
}

// showCertifiers takes each offer that has its attestations and its cosignature.
func (p *Proposer) showCertifiers(o *wire.Offer) {
	if p.isAwaited() && p.endsHold(o) {
		p.awaited.offer = o
		loop.Broadcast(p.env, p.env.Roster().Certifiers(), o)
	}
}
