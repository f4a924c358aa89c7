package aggregator

import (
	"cmp"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/fault"
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/tree"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	maxKeptSlice = 50_000 // leaves; a larger slice's witness is freed once the next is asked for
	// A leader whose slices keep failing may be the cause, through damaged
	// memory. As a follower it would find that out at the next certified root.
	maxWasted = 12
)

// slice is the witness of a round that we proposed, kept until it is certified.
type slice struct {
	env    loop.Env
	to     []roster.Node
	ballot proof.Ballot
	label  wire.SlicePart // what all its parts share

	mu    sync.Mutex // guards the rest while the round is being built
	parts []*wire.SlicePart
	sent  int // parts go out in order, so that a simulation replays
}

// add runs in the job that builds the round, and sends each part as it is ready.
func (s *slice) add(p tree.Part, base uint64, places []place) {
	part := s.label
	part.PartFirst, part.PartLast, part.Base, part.Data = p.First, p.Last, base, p.Witness
	part.Refs = make([]byte, 0, len(p.Picks)*wire.RefSize)
	for _, pick := range p.Picks {
		part.Refs = wire.AppendRef(part.Refs, places[pick].entry, places[pick].slot)
	}
	tamperPart(&part)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.parts = append(s.parts, &part)
	slices.SortFunc(s.parts[s.sent:], func(a, b *wire.SlicePart) int { return cmp.Compare(a.PartFirst, b.PartFirst) })
	for ; s.sent < len(s.parts); s.sent++ {
		next := s.label.First
		if s.sent > 0 {
			next = s.parts[s.sent-1].PartLast + 1
		}
		if s.parts[s.sent].PartFirst != next {
			return
		}
		loop.Broadcast(s.env, s.to, s.parts[s.sent])
	}
}

func (a *leader) takeRequest(from roster.Node, m *wire.SliceRequest) {
	if from.Shard != 0 || len(m.Steps) == 0 || a.request != nil && rank(m, a.request) < 0 {
		return
	}
	for i, step := range m.Steps {
		if step.Round != m.Round-uint64(len(m.Steps)-i) {
			return
		}
	}
	if a.request == nil || m.Round != a.request.Round {
		a.noteRequest(m)
	}
	a.request, a.requester, a.owed = m, from.Name, true
	a.env.Send(from.Name, &wire.SliceBuilding{Ballot: m.Ballot, Round: m.Round})
	if m.Steps[0].Round > a.r.rounds.number() && from.Name != a.env.Name {
		a.env.Send(from.Name, &wire.RoundsRequest{From: a.r.rounds.number() + 1, Count: wire.MaxRounds})
	}
	a.r.advance()
}

func rank(a, b *wire.SliceRequest) int {
	return cmp.Or(a.Ballot.Compare(b.Ballot), cmp.Compare(a.Round, b.Round))
}

// speculate works towards the slice that the sequencer asked for: one overlay
// for each uncertified round that it names, and then a new one.
func (a *leader) speculate() {
	l, m := a.ledger, a.request
	if !a.owed || m.Round <= l.round() || m.Steps[0].Round > l.round() || !a.r.born() {
		return
	}
	steps := m.Steps[l.round()+1-m.Steps[0].Round:]
	for depth, step := range steps {
		span, _ := step.Cut.Of(a.r.shard)
		if depth >= len(l.overlays) || l.overlays[depth].cut != span.Position {
			l.dropOverlays(depth)
			if _, from := l.top(); span.Index >= from.Index {
				a.r.build(span.Position, nil)
			}
			return
		}
		if l.overlays[depth].split != nil { // the range changes, so nothing stands on it until it is applied
			return
		}
	}
	if depth := len(steps); depth < len(l.overlays) {
		if o := l.overlays[depth]; o.slice != nil && o.slice.ballot == m.Ballot {
			a.offer(o)
			return
		}
		l.dropOverlays(depth)
	}
	if a.wasted++; a.wasted%maxWasted == 0 {
		a.r.log.Handover()
	}
	for _, o := range l.overlays { // five certifiers hold these, or no round would stand on them
		if o.slice != nil && len(o.Leaves()) > maxKeptSlice {
			o.slice.parts = nil
		}
	}
	fault.Point("kill.before-slice")
	if a.resumeFeed(); l.tail.spends >= minBusyRound {
		a.pauseFeed(a.env.Network.RoundLength / 4)
	}
	a.r.build(a.chooseCut(m), &slice{
		env: a.env, to: a.env.Roster().Certifiers(), ballot: m.Ballot,
		label: wire.SlicePart{Round: m.Round, Build: a.env.Rand().Uint64(), First: l.span.First, Last: l.span.Last},
	})
}

// chooseCut takes all that is marked, up to the cap or a split. The cap yields
// to deadlines: what would expire if this round were left out is always taken.
func (a *leader) chooseCut(m *wire.SliceRequest) proof.Position {
	t := &a.ledger.tail
	_, cut := a.ledger.top()
	weight := 0
	for _, e := range t.between(cut.Index, min(t.end(), cut.Index+wire.MaxSliceEntries-1)) {
		if e.deadline >= m.Round {
			if weight += e.weight(); weight > m.MaxSpends && weight > e.weight() && e.deadline > m.Round+1 {
				break
			}
		}
		if cut = e.at; e.split != nil {
			break
		}
	}
	return cut
}

func (a *leader) offer(o *overlay) {
	span := a.ledger.span
	ready := &wire.SliceReady{Ballot: o.slice.ballot, Round: o.Round(), Cut: o.cut, Inserted: uint64(len(o.Leaves())), Split: o.split}
	for s := int(span.First); s <= int(span.Last); s++ {
		ready.Roots = append(ready.Roots, o.Root(uint8(s)))
	}
	tamperReady(ready)
	a.owed = false
	a.env.Send(a.requester, ready)
	fault.Point("kill.after-slice")
}
