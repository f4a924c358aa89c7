package propose

import (
	"math"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

// stretch is a part of the log for a step to take.
type stretch struct {
	cut      proof.Position
	weight   int
	full     bool   // more was waiting than its limit allowed
	splits   bool   // it ends in a split
	due      bool   // the round must go further than where it starts
	deadline uint64 // of its first spend
	plan     *plan  // that it is a step of, if any
}

// work makes the next move on the newest slice, or starts one. unsealed is the
// oldest round that is not sealed.
func (p *Proposer) work(unsealed uint64) {
	l, now := p.ledger, p.env.Elapsed()
	s, round := p.openSlice(), l.Round()+uint64(len(l.Overlays()))
	if s == nil {
		round++
		if round > unsealed+wire.MaxAhead || p.topSplits() {
			return
		}
	}
	if p.isAwaited() { // that round has closed, and later ones have no timetable
		if round == unsealed {
			p.finish(s, round)
		}
		return
	}
	next := p.nextStretch(s, round, p.flow.StepLimit(), p.earlyEnd(s))
	laterWillDo := round+p.splitWait() < next.deadline || next.splits && next.weight == 0
	maySkip := s == nil && !next.due && round < unsealed+wire.MaxAhead && laterWillDo
	waiting := flow.Waiting{Weight: next.weight, Full: next.full, Splits: next.splits, MaySkip: maySkip}
	slot := p.cfg.Calendar.slot(round, len(l.Applied().Cut) == 1, p.env.Network.RoundLength, now)
	move, lastBy := p.flow.Next(slot, waiting, now)
	if move == flow.Wait && p.hurries(s, next, slot) {
		move = flow.Step
	}
	onlyLastLeft := s != nil && len(s.steps) >= math.MaxUint8
	switch {
	case move == flow.Skip:
		p.takeStep(p.newSlice(round), stretch{cut: l.Top()}, finished)
	case move == flow.LastStep:
		p.finish(s, round)
	case move == flow.Step && s == nil:
		p.takeStep(p.newSlice(round), next, open)
	case move == flow.Step && !onlyLastLeft:
		p.takeStep(s, next, open)
	default:
		p.wake(lastBy)
	}
}

// splitWait is how many rounds the spends behind a split that waits in the log may
// lose to it, or zero. Nothing is built on a split until it is certified.
func (p *Proposer) splitWait() uint64 {
	l := p.ledger
	if slices.ContainsFunc(l.Between(min(l.Top().Index, l.End()), l.End()), func(e *ledger.Entry) bool { return e.Split != nil }) {
		return ballot.MaxAncestors + 2
	}
	return 0
}

// finish takes a slice's last step. s is nil if that is also its first.
func (p *Proposer) finish(s *slice, round uint64) {
	fault.Point("kill.before-slice")
	p.hurry.finishedAt = p.env.Elapsed()
	last := p.nextStretch(s, round, p.flow.LastStepLimit(), p.ripeEnd(s))
	switch {
	case s == nil:
		p.takeStep(p.newSlice(round), last, p.stateAfter(last, round))
	case (last.weight > 0 || last.splits) && len(s.steps) <= math.MaxUint8:
		p.takeStep(s, last, p.stateAfter(last, round))
	default:
		s.state = finished
		s.endOnLatest()
		s.offer()
	}
}

// endOnLatest is for a slice whose latest step went so far ahead that it left nothing for a last one. If the
// round now waits for that step, it shows how long last steps take, and which seats are slow with them.
func (s *slice) endOnLatest() {
	st := s.steps[len(s.steps)-1]
	if st.flight == nil || !s.p.flow.StepsAhead() {
		return
	}
	if st.last = true; st.timing.pace != 0 {
		s.watchLastStep(st)
	}
}

// ripeEnd returns how far in the log a slice's last step may go.
func (p *Proposer) ripeEnd(s *slice) uint64 {
	l, now := p.ledger, p.env.Elapsed()
	end := l.End()
	for _, e := range l.Between(end, l.ProposedEnd()) {
		if s == nil || e.Split != nil || !p.flow.Ripe(now-e.ProposedAt, now) {
			break
		}
		end++
	}
	return end
}

// earlyEnd is ripeEnd for the steps before the last.
func (p *Proposer) earlyEnd(s *slice) uint64 {
	if p.flow.StepsAhead() {
		return p.ripeEnd(s)
	}
	return p.ledger.End()
}

// openSlice returns the slice that more steps will be added to, or nil.
func (p *Proposer) openSlice() *slice {
	if n := len(p.slices); n > 0 && p.slices[n-1].state == open {
		return p.slices[n-1]
	}
	return nil
}

func (p *Proposer) topSplits() bool {
	overlays := p.ledger.Overlays()
	return len(overlays) > 0 && overlays[len(overlays)-1].Split != nil
}

// nextStretch takes the log as far as an index, a limit of weight, a split, or the most
// that a slice or memory may hold. Spends that are due in the round ignore the limit and
// memory, since a later step might miss it. s is nil for a slice's first step.
func (p *Proposer) nextStretch(s *slice, round uint64, limit int, end uint64) stretch {
	l := p.ledger
	next := stretch{cut: l.Top()}
	if p.topSplits() {
		return next
	}
	parent, room := next.cut, p.flow.SliceLimit()
	if s != nil {
		parent, room = s.parent, p.flow.SliceLimit()-s.weight
	}
	leafRoom, due := l.OverlayRoom(), p.Dues(l.End()).Of(round)
	if step, planned := p.plannedStretch(s, round, due); planned {
		return step
	}
	next.due = due > next.cut.Index
	for _, e := range l.Between(next.cut.Index, min(max(end, next.cut.Index), parent.Index+wire.MaxSliceEntries-1)) {
		if p.loggedSince(e, round) {
			break
		}
		if e.Deadline >= round {
			weight, first := next.weight+e.Weight(), next.weight == 0
			leafRoom -= len(e.Leaves)
			if weight > room || leafRoom < 0 && e.At.Index > due {
				break
			}
			if weight > limit && !first && e.At.Index > due {
				next.full = true
				break
			}
			if first {
				next.deadline = e.Deadline
			}
			next.weight = weight
		}
		next.cut, next.splits = e.At, e.Split != nil
		if next.splits {
			break
		}
	}
	return next
}

// loggedSince reports whether a round was certified before an entry was logged. No proof of the entry is sought in that round's witnesses.
func (p *Proposer) loggedSince(e *ledger.Entry, round uint64) bool {
	return min(wire.LoggedIn(e.Deadline), p.cfg.Rounds.Newest()) >= round
}

// takeStep starts to build a step, and leaves its slice in a state.
func (p *Proposer) takeStep(s *slice, next stretch, then state) {
	st := &step{last: then == finished, start: p.env.Elapsed(), end: next.cut.Index, weight: s.weight + next.weight}
	if next.weight > 0 {
		st.flight, p.hurry.launchedAt = p.flow.Launch(next.weight, st.start), st.start
	}
	s.id.Step, s.cramped = uint8(len(s.steps)), s.cramped || next.full
	s.steps, s.weight, s.state = append(s.steps, st), st.weight, then
	p.supply(s.staff.called, p.ledger.Top().Index, st.end)
	if len(s.steps) == 1 {
		s.plan = next.plan
		p.ledger.Build(next.cut, s)
	} else {
		p.ledger.Extend(next.cut)
	}
}
