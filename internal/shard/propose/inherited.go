package propose

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// A new leader inherits entries that some seats lack: a reserve never had them, a seat that has restarted has lost them,
// and the last were not known to be marked. A seat that asked for them only when a step named them would make every
// step late, and the window would shrink just when there is a backlog. So the leader asks at once who lacks what.
// It sends those entries a step ahead of their use. All at once, they would keep the first steps off a narrow link.

// inheritance is the entries of earlier terms that no round has decided.
type inheritance struct {
	upTo     uint64       // the log index of the last
	answered ballot.Seats // who have said what they lack
}

// askWhoLacks begins the term. Each seat counts as having every inherited entry until it says otherwise.
func (p *Proposer) askWhoLacks() {
	l := p.ledger
	for _, e := range l.Tail() {
		if e.Weight() > 0 {
			p.streamed[e.At.Index], p.inheritance.upTo = allSeats, e.At.Index
		}
	}
	for _, name := range p.cfg.Routes.BySeat() {
		if name != "" && p.inheritance.upTo != 0 {
			p.env.Send(name, &wire.Inherited{Term: p.term, After: l.Span().Index, UpTo: p.inheritance.upTo})
		}
	}
}

// takeLacking takes one answer from each seat, so a liar is sent no entry twice for it.
func (p *Proposer) takeLacking(seat int, m *wire.Lacking) {
	if m.Term != p.term || p.inheritance.answered.Has(seat) {
		return
	}
	p.inheritance.answered.Add(seat)
	for _, index := range m.Entries {
		if sent, undecided := p.streamed[index]; undecided && index <= p.inheritance.upTo {
			p.streamed[index] = sent &^ (1 << seat)
		}
	}
	for _, s := range p.slices {
		p.supply(s.staff.called&(1<<seat), s.parent.Index, s.parent.Index)
	}
}

// inheritedReach returns the log index up to which inherited entries are sent: as far as the steps have gone, and one more would.
func (p *Proposer) inheritedReach() uint64 {
	l := p.ledger
	reach, room := l.Top().Index, p.flow.StepLimit()
	for _, s := range p.slices {
		for _, st := range s.steps {
			reach = max(reach, st.end)
		}
	}
	if reach >= p.inheritance.upTo {
		return p.inheritance.upTo
	}
	for _, e := range l.Between(reach, p.inheritance.upTo) {
		if room -= e.Weight(); room < 0 {
			break
		}
		reach = e.At.Index
	}
	return reach
}
