package admit

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
)

// ReviewHealth returns why the leader logs no spends at all, or zero if it does.
func (a *Admitter) ReviewHealth() wire.Reason {
	if !a.cfg.Log.Witnessed() || a.cfg.Paused() {
		return wire.NoQuorum
	}
	if a.ledger.Room() == 0 || a.cfg.Log.Trouble() != nil {
		return wire.Full
	}
	lasting := a.flow.NoteStrain(a.backlog <= 0 && a.cfg.Strained(), a.env.Elapsed())
	if lasting {
		return wire.Full
	}
	return 0
}

// reviewLoad shows the controller what waits at each stage, and returns its verdict.
func (a *Admitter) reviewLoad() flow.Bottleneck {
	l, now := a.ledger, a.env.Elapsed()
	load := flow.Load{
		Unmarked: l.Weigh(l.Proposed()), Queued: l.Weigh(l.Between(l.Top().Index, l.End())),
		RoundsLeft: a.roundsLeft(), Lagging: l.Lagging(), ProofWait: a.cfg.Prover.ProofWait(),
		Backlog: a.backlog, Waiters: a.waiters, Room: l.Room(), Strained: a.cfg.Strained(),
	}
	for i, e := range l.Proposed() {
		if i == 0 {
			load.UnmarkedFor = now - e.ProposedAt
		}
		load.UnmarkedSpends += len(e.Leaves)
	}
	return a.flow.NoteLoad(load, now)
}

// roundsLeft counts the rounds to the deadline of the oldest accepted spend that waits.
func (a *Admitter) roundsLeft() int {
	for _, b := range a.batches {
		if b.Marked() && !b.decided {
			return int(b.Deadline - a.ledger.Round())
		}
	}
	return flow.DeadlineRounds
}
