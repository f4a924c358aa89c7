package propose

import (
	"math"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

// A leader does not wait for a round to close. It builds the slice in steps
// while the round is open, and the certifiers check each as it comes, so that
// the close leaves only a small last step to do. The window paces the steps. A
// leader that cannot keep up therefore closes on time, with what it has.

// firstSliceCap stands in for the sequencer's cap on a slice until it has named one.
const firstSliceCap = 450_000

// open returns the top overlay, if more steps will be added to it.
func (p *Proposer) open() *ledger.Overlay {
	overlays := p.ledger.Overlays()
	if n := len(overlays); n > 0 && overlays[n-1].Open() {
		return overlays[n-1]
	}
	return nil
}

// draft adds a step to the round that has not closed yet, if one is due.
func (p *Proposer) draft() {
	overlays, now := p.ledger.Overlays(), p.env.Elapsed()
	if n := len(overlays); n > 0 && overlays[n-1].Split != nil {
		return
	}
	if p.request != nil && p.request.Patient { // which round it will be asked for next is not known
		return
	}
	s := p.nextStep(p.flow.OpenStep(now))
	if s.full || p.flow.StepDue(s.weight, now) {
		p.tryStep(s)
	}
}

// finish ends the slice that the sequencer has asked for, or catches up first.
func (p *Proposer) finish() {
	now, limit := p.env.Elapsed(), p.flow.LastStep()
	if p.request.Patient {
		limit = math.MaxInt
	}
	last := p.nextStep(limit)
	if last.full && last.cut.Index < p.upTo && now < p.finishBy {
		stepped := p.tryStep(p.nextStep(p.flow.CatchUpStep()))
		if !stepped && !p.timer {
			p.timer = true
			p.env.After(p.finishBy-now, func() {
				p.timer = false
				p.cfg.Wake()
			})
		}
		return
	}
	futile := p.flow.NoteSlice()
	if futile {
		p.cfg.Log.Yield()
	}
	fault.Point("kill.before-slice")
	p.takeStep(last, false).ballot = p.request.Ballot
}

// step is a stretch of the log for a slice to take next.
type step struct {
	cut    proof.Position
	weight int
	full   bool // more was waiting than its limit allowed
}

// nextStep takes all that is marked, up to a limit of weight, a split or the
// slice's cap. The cap yields to deadlines: it never keeps out what would expire
// if this round were left out.
func (p *Proposer) nextStep(limit int) step {
	l, open := p.ledger, p.open()
	s := step{cut: l.Top()}
	round, after, room := l.Round()+uint64(len(l.Overlays()))+1, s.cut.Index, firstSliceCap
	if p.request != nil {
		room = p.request.MaxSpends
	}
	if open != nil {
		if open.Split != nil {
			return s
		}
		round, after, room = open.Round(), sliceOf(open).after, room-sliceOf(open).weight
	}
	for _, e := range l.Between(s.cut.Index, min(l.End(), after+wire.MaxSliceEntries-1)) {
		if e.Deadline >= round {
			weight, first := s.weight+e.Weight(), s.weight == 0
			if weight > room && e.Deadline > round+1 && (!first || open != nil) {
				break
			}
			if weight > limit && !first {
				s.full = true
				break
			}
			s.weight = weight
		}
		s.cut = e.At
		if e.Split != nil {
			break
		}
	}
	return s
}

// tryStep takes a step that is not the last, if the window has room for it.
func (p *Proposer) tryStep(s step) bool {
	open := p.open()
	onlyLastLeft := open != nil && sliceOf(open).label.Step == math.MaxUint8-1
	if onlyLastLeft || !p.flow.Fits(s.weight) {
		return false
	}
	p.takeStep(s, true)
	return true
}

// takeStep starts to build a step, and returns its slice.
func (p *Proposer) takeStep(s step, more bool) *slice {
	l, open := p.ledger, p.open()
	var sl *slice
	if open != nil {
		sl = sliceOf(open)
		sl.label.Step++
	} else {
		sl = &slice{env: p.env, to: p.env.Roster().Certifiers(), after: l.Top().Index, label: wire.SlicePart{
			Round: l.Round() + uint64(len(l.Overlays())) + 1, Build: p.env.Rand().Uint64(), First: l.Span().First, Last: l.Span().Last,
		}}
	}
	sl.label.More = more
	sl.weight += s.weight
	sl.label.Paced = p.flow.NoteStep(wire.StepDone{Build: sl.label.Build, Step: sl.label.Step}, s.cut.Index, s.weight, more, p.env.Elapsed())
	if open != nil {
		l.Extend(s.cut)
	} else {
		l.Build(s.cut, sl)
	}
	return sl
}
