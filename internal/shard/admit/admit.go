package admit

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/sys/fault"
)

// admit logs the spends that are first for their states. A state is free only
// if it is unspent in the applied snapshot and not pending past that snapshot's
// cut, so a spend that was screened against an older one is screened again.
func (a *Admitter) admit(spends []spend) {
	if a.stopped || a.ledger.Standing() == ledger.Unsure {
		a.sendBack(spends)
		return
	}
	a.acceptInherited()
	refusal, snapshot, born := a.ReviewHealth(), a.ledger.View().Snapshot, a.ledger.Born()
	b, out := newBatch(max(a.ledger.Round(), a.cfg.Newest())+flow.DeadlineRounds, len(spends)), a.cfg.Outlet.Replies()
	committeeUntil := a.cfg.CommitteeUntil()
	var stale, doubted []spend
	var refused refusals
	joined := false
	for i := range spends {
		s := &spends[i]
		first, pending := a.pending.find(s.id)
		switch {
		case s.unspent != snapshot || s.unspent == nil:
			stale = append(stale, *s)
		case !s.signed && (pending || refusal == 0): // only a refusal may rest on a glance
			s.unspent = nil
			stale = append(stale, *s)
		case pending && !first.batch.decided:
			a.join(first, s, out)
			joined = true
		case s.id[0] > a.last || !born:
			out.Add(s.Origin, wire.Again, nil)
		case s.raw.LastRound() <= a.cfg.Newest(): // it is dead or bound, and gets the proof once that round is applied
			out.Add(s.Origin, wire.Again, nil)
		// So every spend in an entry lives as long as the entry, and replay need not look at last rounds.
		case s.raw.LastRound() < b.Deadline:
			refused.add(s, wire.TooLate)
		case refusal != 0:
			refused.add(s, refusal)
		case !a.canBeHeld(b):
			answer.CountShed(flow.RoundsBehind, 1)
			refused.add(s, wire.Overloaded)
		case s.doubted(committeeUntil, a.env.Elapsed()):
			doubted = append(doubted, *s)
		case s.first > committeeUntil:
			refused.add(s, wire.NoQuorum)
		default:
			a.add(b, s)
		}
	}
	if len(b.Leaves) > 0 {
		a.log(b, out)
	}
	if out.Send(); joined {
		a.Accept()
	}
	a.refuse(refused)
	a.doubt(doubted)
	if len(stale) > 0 {
		a.screenAgain(stale...)
	}
}

// add makes a spend the first for its state. A bucket that it will need is read
// now, so that closing the round need not wait for it.
func (a *Admitter) add(b *batch, s *spend) {
	if s.costly {
		a.cfg.Prover.Warm(s.id)
	}
	b.wait(s.Origin, len(b.Leaves))
	b.Add(s.id, s.raw, s.costly)
	b.SetXs(s.xs)
	b.awaitAcceptance(s, len(b.Leaves)-1)
	a.pending.add(b, len(b.Leaves)-1)
	a.waiters++
}

func (a *Admitter) log(b *batch, out *answer.Replies) {
	logged := a.ledger.Propose(b.Entry, func() { a.takeMark(b) })
	if !logged {
		a.pending.forget(b)
		for _, ask := range b.takeAsks() {
			a.waiters--
			out.Add(ask.Origin, wire.Again, nil)
		}
		return
	}
	fault.Point("kill.after-propose")
	b.tooShort = b.Deadline < a.cfg.Certified()+leastRounds
	a.cfg.Proposed(b.Entry)
	a.tempo.logged.add(len(b.Leaves), a.env.Elapsed())
	meters.Admitted.Add(float64(len(b.Leaves)))
	b.ahead = a.ledger.Weigh(a.ledger.Proposed())
	a.batches = append(a.batches, b)
	a.backlog += b.Weight()
	a.flow.Settle(0, b.Weight(), a.env.Elapsed())
}

// takeMark takes the mark of an entry.
func (a *Admitter) takeMark(b *batch) {
	fault.Point("kill.before-accepted")
	a.cfg.Marked()
	took := a.env.Elapsed() - b.ProposedAt
	meters.MarkSeconds.Observe(took.Seconds())
	a.flow.NoteMarked(b.ahead, took)
	a.tempo.marking.note(took)
	b.safe = true
	a.Accept()
}

// acceptInherited waits for the dues, since a term's first mark has none, and gateways judge by them what may be pending.
func (a *Admitter) acceptInherited() {
	for _, b := range a.batches {
		if !b.inherited || !a.cfg.Log.DuesNoted() {
			return
		}
		b.inherited, b.safe = false, true
	}
}

// canBeHeld reports whether the certifiers would hear of a new entry's deadline before that round is sealed.
// A leader on a slow disk is late even to verify rounds, so its lag may show only in the agenda.
func (a *Admitter) canBeHeld(b *batch) bool {
	sealed, _ := a.cfg.Sealed()
	return b.Deadline > sealed+flow.NoticeRounds
}

// inTime reports whether an entry is undecided, and its last round can still be held for it. A leader whose disk is slow applies
// rounds late, and would otherwise promise a deadline that has passed. Those who wait get that round's proof.
func (a *Admitter) inTime(b *batch) bool {
	sealed, _ := a.cfg.Sealed()
	return !b.decided && b.Deadline > max(sealed, a.ledger.Round()+uint64(a.ledger.Lag()))
}

// join makes a spend wait for the one that is first for its state. A duplicate
// shares its fate. A rival gets the proof that it lost, or is sent round again
// if the first expires. A spend with too near a last round waits as a rival does, whatever
// its payload: it can be promised no such deadline, and a refusal would withhold the proof.
func (a *Admitter) join(first slot, s *spend, out *answer.Replies) {
	b := first.batch
	samePayload := b.Leaves[first.index].Payload == s.raw.Payload()
	late := s.raw.LastRound() < b.Deadline // so it is not the signature that was logged
	switch {
	case a.waiters >= flow.MaxWaiters:
		out.Add(s.Origin, wire.Unknown, nil)
		return
	case samePayload && !late:
		b.awaitAcceptance(s, first.index)
		b.wait(s.Origin, first.index)
	default:
		b.rivals = append(b.rivals, s.ask(answer.Rival))
	}
	a.waiters++
}
