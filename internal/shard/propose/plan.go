package propose

import (
	"crypto/sha256"
	"encoding/binary"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// The seats store each step that they attest, and may delete none before later rounds are certified, as any could
// yet be in one. An ordinary slice's steps end wherever the clock and the window put them, so each time that the
// same spends are built again, they are stored again. In a long failure that would fill the seats' disks.
//
// So when rounds have stopped, or the seats are short of room, a slice follows a plan that depends only on the log and
// on what the slice stands on. Every ballot and every leader then builds the same steps, and the seats store them once.
// While rounds have stopped, no spends are built on a round that is not certified either: each ballot may seal that
// round at another cut, and would need another plan above it.

// planSteps is about how many steps a plan has, unless they would be light.
const planSteps = 16

// plan is all the steps that a slice may take. A round can still take only the first few.
type plan struct {
	name  uint64 // see wire.SlicePart
	steps []plannedStep
}

type plannedStep struct {
	stretch
	leaves int
}

// plans reports whether a slice that begins now is to follow a plan.
func (p *Proposer) plans() bool { return p.cfg.Rounds.Stopped() || p.cfg.Routes.Full() }

// putsOff reports whether a round's slice must stay empty, as rounds have stopped before its parent.
func (p *Proposer) putsOff(round uint64) bool {
	return p.cfg.Rounds.Stopped() && round > max(p.ledger.Round(), p.cfg.Calendar.Certified())+1
}

// plannedStretch is nextStretch for a slice that has a plan, or should have. s is nil for a slice's first step.
func (p *Proposer) plannedStretch(s *slice, round, due uint64) (next stretch, planned bool) {
	l, number := p.ledger, 0
	next = stretch{cut: l.Top(), due: due > l.Top().Index}
	switch {
	case s != nil:
		next.plan, number = s.plan, len(s.steps)
	case p.putsOff(round):
		return next, true
	case p.plans():
		next.plan = p.makePlan(round)
	}
	if next.plan == nil || number >= len(next.plan.steps) {
		return next, next.plan != nil
	}
	step := next.plan.steps[number]
	if step.leaves > l.OverlayRoom() && !next.due {
		return next, true
	}
	step.plan, step.due, step.full = next.plan, next.due, number+1 < len(next.plan.steps)
	return step.stretch, true
}

// makePlan divides the marked entries after the top overlay. It returns nil if they have no spends for the round.
// It counts leaves and not weights, which only the leader that logged an entry knows.
func (p *Proposer) makePlan(round uint64) *plan {
	l := p.ledger
	span := l.Span()
	entries, total := p.plannable(round)
	if total == 0 {
		return nil
	}
	size := max(total/planSteps, busySteps*p.flow.MinStep())
	made, named := &plan{}, []proof.Position(nil) // the last entry with spends of each step
	for _, e := range entries {
		if n := len(made.steps); n == 0 || e.Offers(round) && made.steps[n-1].leaves >= size {
			made.steps, named = append(made.steps, plannedStep{}), append(named, proof.Position{})
		}
		step := &made.steps[len(made.steps)-1]
		step.cut, step.splits = e.At, e.Split != nil
		if !e.Offers(round) { // so the entry that begins each term changes no name
			continue
		}
		if step.leaves == 0 {
			step.deadline = e.Deadline
		}
		step.weight, step.leaves, named[len(named)-1] = step.weight+e.Weight(), step.leaves+len(e.Leaves), e.At
	}
	digest := sha256.Sum256(wire.Pack(1, []any{span.First, span.Last, attest.Digest(l.TopRoots()), named}))
	made.name = binary.BigEndian.Uint64(digest[:]) | 1
	return made
}

// plannable returns as many of those entries as one slice may pass, and how many leaves they offer.
func (p *Proposer) plannable(round uint64) (entries []*ledger.Entry, leaves int) {
	top := p.ledger.Top().Index
	entries = p.ledger.Between(top, min(max(p.ledger.End(), top), top+wire.MaxSliceEntries-1))
	for i, e := range entries {
		if p.loggedSince(e, round) || e.Offers(round) && leaves+len(e.Leaves) > p.flow.SliceLimit() {
			return entries[:i], leaves
		}
		if e.Offers(round) {
			leaves += len(e.Leaves)
		}
		if e.Split != nil {
			return entries[:i+1], leaves
		}
	}
	return entries, leaves
}

// stateAfter is for the step at which a slice would end. A plan's steps cannot be joined, so those that are due come one by one.
func (p *Proposer) stateAfter(last stretch, round uint64) state {
	if last.plan != nil && last.full && last.cut.Index < p.Dues(p.ledger.End()).Of(round) {
		return open
	}
	return finished
}

// needsPlan reports whether a slice has none, and may be waiting for room that the seats keep for those that do.
func (s *slice) needsPlan() bool {
	if s.plan != nil || !s.p.plans() {
		return false
	}
	for _, st := range s.steps {
		if st.flight != nil {
			return s.p.flow.Overdue(st.start, s.p.env.Elapsed())
		}
	}
	return false
}
