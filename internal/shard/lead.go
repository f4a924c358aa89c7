package shard

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/meters"
)

// outOfTouch is how much longer than usual five seats may take to answer a follower that would lead.
const outOfTouch = 250 * time.Millisecond

// pulse measures the replica's health, and moves the lead if flow.Lead says so.
func (r *Replica) pulse() {
	now, leader := r.env.Elapsed(), r.log.Leader()
	toSync := max(r.log.SyncTime(), r.rounds.StoringFor()) // a quiet shard stores rounds more often than entries
	toReach, doubt := r.gauges.Reach(now)
	r.lead.NotePulse(leader, r.rounds.HeardOf(), toSync+toReach, now)
	if r.term != nil {
		r.term.proposer.NoteLaggards()
	}
	r.routes.Ask()
	r.log.SetReluctant(r.ledger.Lagging() || r.lead.Resting(now))
	switch {
	case r.elected != 0:
		r.pulseAsLeader(doubt, now)
	case leader != "" && leader != r.env.Name:
		r.pulseAsFollower(leader, now)
	}
}

func (r *Replica) pulseAsLeader(doubt, now time.Duration) {
	work := flow.Work{Unready: r.term == nil || r.ledger.Lagging(), RoundsUsed: r.ledger.RoundsUsed(r.calendar.Sealed()), Doubt: doubt}
	if r.term != nil {
		verdict := r.term.admitter.Review()
		work.Behind, work.Missed, work.OthersLate = verdict.Bottleneck, r.term.proposer.Missed(), r.term.othersLate
		if r.term.proposer.AwaitsSplit() { // as any other leader would
			work.Behind = flow.NoBottleneck
		}
		work.Saturated = r.term.flow.Saturated(now)
		refused := r.term.flow.TakeRefused()
		if refused {
			loop.Broadcast(r.env, roster.Except(r.env.Roster().Replicas(r.shard), r.env.Name), &wire.Flooded{})
		}
		meters.AdmitRate.Set(min(verdict.Rate, r.term.flow.Capacity()))
		r.term.proposer.Pulse()
		if r.calendar.Current(now) {
			r.env.Send(r.calendar.Sequencer(), &wire.Pulse{Sent: now, Late: work.Late()})
		}
	}
	why, candidates := r.lead.Review(work, r.log.Preferred(), now)
	if why != flow.Stay {
		r.noteMove(why, work)
		r.log.Yield(candidates...)
	}
}

func (r *Replica) pulseAsFollower(leader string, now time.Duration) {
	ready := r.couldLead(now)
	r.env.Send(leader, r.lead.Health(ready, now))
	used := r.ledger.RoundsUsed(r.calendar.Sealed())
	if !ready {
		return
	}
	challenge := r.lead.TakeOver(used, now)
	if challenge {
		r.noteMove(flow.TakenOver, flow.Work{RoundsUsed: used})
		r.log.Challenge()
	}
}

// couldLead reports whether a follower could take up the work at once. The
// leader of shard 0 is its own sequencer, and need not hear from another.
func (r *Replica) couldLead(now time.Duration) bool {
	l := r.ledger
	if !r.caughtUp() || l.Round()+rounds.MaxLag < r.calendar.Certified() {
		return false
	}
	hearsSeats := r.gauges.Unanswered(now) < r.gauges.Distance()+outOfTouch
	hearsSequencer := r.shard == 0 || r.calendar.Current(now)
	return hearsSeats && hearsSequencer && r.eligible()
}

func (r *Replica) noteMove(why flow.Reason, w flow.Work) {
	meters.LeadMoves.WithLabelValues(string(why)).Inc()
	r.env.Log.Info("moving the lead", "why", why, "round", r.ledger.Round(),
		"behind", w.Behind, "missed", w.Missed, "rounds_used", w.RoundsUsed)
}

// takeHealth takes a message about health, and reports whether it was one.
func (r *Replica) takeHealth(from roster.Node, m any) bool {
	now := r.env.Elapsed()
	switch m := m.(type) {
	case *wire.Echo:
		if from.Role == roster.Certifier {
			r.takeEcho(from.Index, m)
		}
	case *wire.PulseAnswer:
		r.gauges.NotePulse(m.Sent, now)
		if r.term != nil {
			r.term.othersLate = m.OthersLate
		}
	case *wire.Flooded:
		if from.Shard == r.shard {
			r.gauges.NoteFlood(now)
		}
	case *wire.Health:
		if from.Shard == r.shard {
			r.lead.NoteFollower(from.Index, *m, now)
		}
	default:
		return false
	}
	return true
}

func (r *Replica) takeEcho(seat int, m *wire.Echo) {
	r.gauges.NoteEcho(seat, m.Sent, r.env.Elapsed())
	moved := r.routes.Take(seat, m)
	if moved && r.term != nil {
		r.term.proposer.Rerouted(seat)
	}
}

func (r *Replica) flooded() bool { return r.gauges.Flooded(r.env.Elapsed()) }

// eligible reports whether a replica whose tree is loaded may stand for election.
func (r *Replica) eligible() bool {
	return !r.leaving && !r.rounds.OutOfRoom() && r.log.Reaches(r.mustReach)
}

// Leader reports whether the replica leads its shard.
func (r *Replica) Leader() bool { return r.elected != 0 }

// Yield passes the lead to another replica, ahead of a clean shutdown.
func (r *Replica) Yield() {
	r.leaving = true
	r.log.SetEligible(false)
	r.log.Yield(r.lead.Successors(r.env.Elapsed())...)
}
