package propose

import (
	"maps"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/shard/ledger"
)

// SendAhead streams a new entry to the checking seats, who check its signatures while the round is open.
func (p *Proposer) SendAhead(e *ledger.Entry) {
	p.streamed[e.At.Index] = p.checkingSeats()
	p.stream(e, p.checkingSeats())
}

// stream sends an entry that is not marked yet.
func (p *Proposer) stream(e *ledger.Entry, seats ballot.Seats) {
	m := p.ahead(e.At.Index, e.Spends())
	m.Term, m.Marked = e.At.Term, p.ledger.End()
	p.audienceOf(seats).sendAhead(p.env, m, e.Xs())
}

// supply sends seats the entries that they lack after one index: this term's up to another, and inherited ones as far as is their turn.
func (p *Proposer) supply(seats ballot.Seats, after, upTo uint64) {
	l, now, reach := p.ledger, p.env.Elapsed(), p.inheritedReach()
	upTo = min(max(upTo, reach), l.ProposedEnd())
	entries := l.Between(min(max(after, l.Span().Index), upTo), upTo)
	for seat, to := range p.cfg.Routes.BySeat() {
		if !seats.Has(seat) || to == "" {
			continue
		}
		var marked []uint64
		for _, e := range entries {
			sent, hasSpends := p.streamed[e.At.Index]
			if early := reach < e.At.Index && e.At.Index <= p.inheritance.upTo; !hasSpends || early || sent.Has(seat) {
				continue
			}
			p.streamed[e.At.Index] = sent | 1<<seat
			p.resent[seat].take(e.At.Index, now) // a part may overtake it, and the seat then asks
			if e.Marked() {
				marked = append(marked, e.At.Index)
			} else {
				p.stream(e, 1<<seat)
			}
		}
		if marked != nil {
			p.env.Go(func() { p.sendEntries(to, marked) }, nil)
		}
	}
}

func (p *Proposer) forgetStreamed() {
	certified := p.ledger.Span().Index
	maps.DeleteFunc(p.streamed, func(index uint64, _ ballot.Seats) bool { return index <= certified })
}

func (p *Proposer) ahead(index uint64, spends []byte) *wire.Ahead {
	return &wire.Ahead{Index: index, Bulk: p.untilCertified(index, tamperSpends(spends))}
}

// untilCertified wraps an entry's data. A seat that is too slow to get it before it is certified is spared it.
func (p *Proposer) untilCertified(index uint64, data []byte) wire.Bulk {
	return wire.Bulk{Data: data, Stale: func() bool { return index <= p.certifiedCut.Load() }}
}

// sendEntries runs in a job. The checker asks again for any that cannot be read.
func (p *Proposer) sendEntries(to string, indexes []uint64) {
	for _, index := range indexes {
		read, _ := p.cfg.Log.Read(index-1, index)
		if len(read) == 1 && ledger.SpendsOf(read[0].Data) != nil {
			p.env.Send(to, p.ahead(index, ledger.SpendsOf(read[0].Data)))
		}
	}
}
