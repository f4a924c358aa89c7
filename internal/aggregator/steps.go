package aggregator

import (
	"math"
	"time"

	"keelstone.example/keelstone/internal/fault"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

// A leader does not wait for a round to close. It builds the slice in steps
// while the round is open, and the certifiers check each as it comes, so that
// the close leaves only a small last step to do. The window paces the steps. A
// leader that cannot keep up therefore closes on time, with what it has.

const (
	// defaultMinStep is the least weight worth a step while the round is open.
	defaultMinStep = 512
	// Steps come when half the time to the close has passed, and again and
	// again, because small steps share fewer paths and so cost more a spend.
	// These are the longest and shortest gaps, as divisors of a round.
	longestGap, shortestGap = 2, 12
	// catchUpFor is how long a closed round may wait for a shard's backlog, if
	// it has other shards.
	catchUpFor = 150 * time.Millisecond

	// A leader whose slices keep failing may be the cause, through damaged
	// memory. As a follower it would find that out at the next certified root.
	maxWasted = 12
)

// schedule is when a leader takes its steps.
type schedule struct {
	stepped time.Duration // the latest began
	closed  time.Duration // the newest request first came

	// Until finishBy, that round takes more steps if one would not reach upTo.
	upTo     uint64
	finishBy time.Duration
	timer    bool
}

// noteClose runs when a request first comes.
func (a *leader) noteClose(m *wire.SliceRequest) {
	now, extra := a.env.Elapsed(), catchUpFor
	if a.shedding() { // there will always be a backlog
		extra = 0
	} else if len(m.Steps[len(m.Steps)-1].Cut) == 1 {
		extra = a.env.Network.RoundLength
	}
	a.schedule.closed, a.schedule.upTo, a.schedule.finishBy = now, a.ledger.tail.end(), now+extra
}

// reviewSteps brings the window up to date with what the certifiers have said.
func (a *leader) reviewSteps() {
	now := a.env.Elapsed()
	a.stragglers.excuse(a.window.flights, a.ledger.span.Index, now)
	a.window.review(a.stragglers.awaited(now), now)
}

// draft adds a step to the round that has not closed yet, if one is due.
func (a *leader) draft() {
	l, now, length := a.ledger, a.env.Elapsed(), a.env.Network.RoundLength
	if n := len(l.overlays); n > 0 && l.overlays[n-1].split != nil {
		return
	}
	if a.request != nil && a.request.Patient { // which round it will be asked for next is not known
		return
	}
	gap := min(max((a.schedule.closed+length-now).Abs(), length/shortestGap), length/longestGap)
	s := a.nextStep(min(a.window.step(), int(a.queueLimit()/2)))
	if s.full || s.weight >= a.r.cfg.MinStep && now-a.schedule.stepped >= gap {
		a.tryStep(s)
	}
}

// finish ends the slice that the sequencer has asked for, or catches up first.
func (a *leader) finish() {
	now, limit := a.env.Elapsed(), max(a.window.room(), minWindow)
	if a.request.Patient {
		limit = math.MaxInt
	}
	last := a.nextStep(limit)
	if last.full && last.cut.Index < a.schedule.upTo && now < a.schedule.finishBy {
		if !a.tryStep(a.nextStep(a.window.step())) && !a.schedule.timer {
			a.schedule.timer = true
			a.env.After(a.schedule.finishBy-now, func() { a.schedule.timer = false; a.r.advance() })
		}
		return
	}
	if a.wasted++; a.wasted%maxWasted == 0 {
		a.r.log.Handover()
	}
	fault.Point("kill.before-slice")
	a.takeStep(last, false).ballot = a.request.Ballot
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
func (a *leader) nextStep(limit int) (s step) {
	l := a.ledger
	_, s.cut = l.top()
	round, after, room := l.round()+uint64(len(l.overlays))+1, s.cut.Index, sequencer.DefaultMaxSpends
	if a.request != nil {
		room = a.request.MaxSpends
	}
	if o := l.draft(); o != nil {
		if round, after, room = o.Round(), o.slice.after, room-o.slice.weight; o.split != nil {
			return s
		}
	}
	for _, e := range l.tail.between(s.cut.Index, min(l.tail.end(), after+wire.MaxSliceEntries-1)) {
		if weight := s.weight + e.weight(); e.deadline >= round {
			first := s.weight == 0
			if weight > room && e.deadline > round+1 && (!first || l.draft() != nil) {
				break
			}
			if s.full = weight > limit && !first; s.full {
				break
			}
			s.weight = weight
		}
		if s.cut = e.at; e.split != nil {
			break
		}
	}
	return s
}

// tryStep takes a step that is not the last, if the window has room for it.
func (a *leader) tryStep(s step) bool {
	if o := a.ledger.draft(); o != nil && o.slice.label.Step == math.MaxUint8-1 || !a.window.fits(s.weight) {
		return false
	}
	a.takeStep(s, true)
	return true
}

// takeStep starts to build a step, and returns its slice.
func (a *leader) takeStep(s step, more bool) *slice {
	l := a.ledger
	var sl *slice
	if o := l.draft(); o != nil {
		sl = o.slice
		sl.label.Step++
	} else {
		_, from := l.top()
		sl = &slice{env: a.env, to: a.env.Roster().Certifiers(), after: from.Index, label: wire.SlicePart{
			Round: l.round() + uint64(len(l.overlays)) + 1, Build: a.env.Rand().Uint64(), First: l.span.First, Last: l.span.Last,
		}}
	}
	sl.label.More, sl.weight, a.schedule.stepped = more, sl.weight+s.weight, a.env.Elapsed()
	if sl.label.Paced = more || sl.label.Step > 0 || s.weight > minWindow || s.weight > 0 && len(a.window.flights) > 0; sl.label.Paced {
		a.window.launch(wire.StepDone{Build: sl.label.Build, Step: sl.label.Step}, s, a.env.Elapsed())
	}
	a.r.build(s.cut, sl)
	return sl
}
