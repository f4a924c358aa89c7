package admit

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
)

// ReviewHealth returns why the leader logs no spends at all, or zero if it does.
func (a *Admitter) ReviewHealth() wire.Reason {
	if !a.cfg.Log.Witnessed() || a.cfg.Paused() {
		return wire.NoQuorum
	}
	if a.ledger.Room() == 0 || a.cfg.Shortage() == wire.OutOfRoom || a.cfg.Log.Trouble() != nil || a.cfg.SeatsFull() {
		return wire.Full
	}
	return 0
}

// Review shows the controller what waits at each stage, and returns its verdict.
func (a *Admitter) Review() flow.Verdict {
	l, now := a.ledger, a.env.Elapsed()
	sealed, cut := a.cfg.Sealed()
	taken := min(max(l.Top().Index, cut), l.End()) // a sealed round's spends wait for no step, even while it is built again
	load := flow.Load{
		Screening:  a.arrivals.oldest(now),
		Proofs:     a.cfg.Prover.ProofWait(),
		Queued:     l.Weigh(l.Proposed()) + l.Weigh(l.Between(taken, l.End())),
		RoundsUsed: max(l.RoundsUsed(sealed, cut), l.Lag()), // a spend logged now would lose the lag
		Memory:     max(float64(a.backlog)/float64(max(l.Room(), 1)), float64(a.waiters)/flow.MaxWaiters),
	}
	load.Memory = max(load.Memory, float64(a.arrivals.len()+a.arrivals.inJobs)/flow.MaxArrivals)
	if unmarked := l.Proposed(); len(unmarked) > 0 {
		load.Log = a.tempo.logWait(now - unmarked[0].ProposedAt)
	}
	if len(a.batches) > 0 {
		load.Uncertified = now - max(a.batches[0].ProposedAt, a.began)
		load.Inherited = a.batches[0].ProposedAt < a.began
	}
	if a.cfg.Shortage() == wire.Strained {
		load.Memory = 1
	}
	a.flow.NoteSilence(now)
	verdict := a.flow.Review(load, now)
	a.tellLoad()
	return verdict
}

// tellLoad tells the gateways what share of new spends to refuse, and the followers that some are.
func (a *Admitter) tellLoad() {
	notice, nodes := a.flow.TakeNotice(a.env.Elapsed()), a.env.Roster()
	if notice.Gateways {
		for _, gateway := range nodes.Gateways() {
			a.env.Send(gateway.Name, &wire.Flooded{Share: uint16(a.flow.ShareOf(gateway.Index) * wire.WholeShare)})
		}
	}
	if notice.Followers {
		loop.Broadcast(a.env, roster.Except(nodes.Replicas(a.ledger.Span().Shard), a.env.Name), &wire.Flooded{})
	}
}
