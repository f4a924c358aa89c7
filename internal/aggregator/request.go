package aggregator

import (
	"cmp"

	"keelstone.example/keelstone/internal/fault"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
)

const maxKeptSlice = 50_000 // leaves; a larger slice's witness is freed once the next is asked for

func (a *leader) takeRequest(from roster.Node, m *wire.SliceRequest) {
	if from.Shard == 0 && m.Straggling {
		if a.stragglers.heed(a.env.Elapsed()) {
			a.window.size = minWindow // it was measured without them
		}
		return
	}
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
	if a.request == nil || rank(m, a.request) > 0 {
		a.noteClose(m)
	}
	a.request, a.requester, a.owed = m, from.Name, true
	a.env.Send(from.Name, &wire.SliceBuilding{Ballot: m.Ballot, Round: m.Round, Overloaded: a.shedding()})
	if m.Steps[0].Round > a.r.rounds.number() && from.Name != a.env.Name {
		a.env.Send(from.Name, &wire.RoundsRequest{From: a.r.rounds.number() + 1, Count: wire.MaxRounds})
	}
	a.r.advance()
}

func rank(a, b *wire.SliceRequest) int {
	return cmp.Or(a.Ballot.Compare(b.Ballot), cmp.Compare(a.Round, b.Round))
}

// speculate works towards the slice that the sequencer asked for or, if that is
// done, the one that it will ask for next.
func (a *leader) speculate() {
	l, m := a.ledger, a.request
	a.reviewSteps()
	switch {
	case !a.r.born():
	case !a.owed || m.Round <= l.round():
		a.draft()
	case m.Steps[0].Round <= l.round():
		if steps := m.Steps[l.round()+1-m.Steps[0].Round:]; a.standOn(steps) {
			a.answer(len(steps))
		}
	}
}

// standOn reports whether there is an overlay for each uncertified round that a
// request names, and otherwise works towards that.
func (a *leader) standOn(steps []wire.Step) bool {
	l := a.ledger
	for depth, step := range steps {
		span, _ := step.Cut.Of(a.r.shard)
		if depth >= len(l.overlays) || l.overlays[depth].cut != span.Position {
			l.dropOverlays(depth)
			if _, from := l.top(); span.Index >= from.Index {
				a.r.build(span.Position, nil)
			}
			return false
		}
		if l.overlays[depth].split != nil { // the range changes, so nothing stands on it until it is applied
			return false
		}
	}
	return true
}

// answer offers the overlay at a depth once it is the slice that was asked for.
func (a *leader) answer(depth int) {
	l := a.ledger
	if depth < len(l.overlays) {
		switch o := l.overlays[depth]; {
		case o.open():
			l.dropOverlays(depth + 1)
		case o.slice != nil && o.slice.ballot == a.request.Ballot:
			a.offer(o)
			return
		default:
			l.dropOverlays(depth)
		}
	}
	for _, o := range l.overlays[:depth] { // five certifiers hold these, or no round would stand on them
		if o.slice != nil {
			o.slice.settle(len(o.Leaves()) > maxKeptSlice)
		}
	}
	a.finish()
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
