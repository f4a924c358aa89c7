package shard

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/meters"
)

// Ready reports whether the replica has its shard's data, and rounds are being certified.
// A planned change of leader does not interrupt that.
// One whose split awaits its turn has only the rounds to keep.
func (r *Replica) Ready() bool {
	if r.queued() {
		return r.roundsCaughtUp && !r.rounds.Paused()
	}
	return (r.HasData() || r.hasTree() && r.log.ChangingLeader()) && !r.rounds.Paused() && !r.paused()
}

// HasData reports whether the replica has caught up, and so would keep its shard's
// data if the others lost their disks. A pause in the rounds does not change that.
func (r *Replica) HasData() bool { return r.hasTree() && r.caughtUp() }

// hasTree is HasData but for the log.
func (r *Replica) hasTree() bool {
	return r.treeCaughtUp() && r.rounds.Complete() && (!r.ledger.Born() || r.splitter.Settled())
}

func (r *Replica) queued() bool {
	_, waits := r.loader.AwaitsTurn()
	return waits && !r.ledger.Loaded()
}

// paused reports whether no spend of this shard could be certified: rounds have
// stopped, or fewer than five seats have anybody to check it.
func (r *Replica) paused() bool {
	return r.rounds.Paused() && !r.rounds.Resumed() || r.routes.Unstaffed(r.rounds.Judge().Committee())
}

// committeeUntil returns the time up to which five sitting certifiers count as present, so that spends which came by then may be logged.
func (r *Replica) committeeUntil() time.Duration {
	now := r.env.Elapsed()
	return r.routes.Answered(r.rounds.Judge().Committee(), func(seat int) time.Duration { return r.gauges.Grace(seat, now) })
}

// caughtUp reports whether the tree has, and the log is at the leader's. There is no log until the shard is born.
func (r *Replica) caughtUp() bool { return r.treeCaughtUp() && (!r.ledger.Born() || r.log.CaughtUp()) }

// treeCaughtUp reports whether the tree is at the committee's newest round, or close behind it.
func (r *Replica) treeCaughtUp() bool {
	l := r.ledger
	return l.Loaded() && l.Standing() == ledger.CaughtUp && !l.Lagging()
}

// Status is what the replica tells the gateways.
func (r *Replica) Status() wire.Status {
	s := wire.Status{Ready: r.Ready(), Round: r.ledger.Round(), Leader: r.term != nil, Term: r.elected, Hindrance: r.hindrance, Archived: r.archiver.Status()}
	s.Sequencer, s.Doing, s.Forecast = r.candidate.Sequencing(), r.loader.Doing(), r.forecaster.Forecast()
	if r.queued() {
		s.Round = r.rounds.Number()
	}
	if r.term != nil {
		s.Refusing = r.term.admitter.ReviewHealth()
		s.CatchingUp, s.Wait = r.gauges.CatchingUp(r.env.Elapsed()), r.term.flow.Wait()
	}
	return s
}

// LogReach returns the first index whose spends this replica could archive, or zero if it
// cannot tell, and the last whose spends are known to be archived.
func (r *Replica) LogReach() (first, archived uint64) {
	if lacking, known := r.splitter.LacksCededUpTo(); known {
		first = max(r.log.First(), lacking+1)
	}
	return first, r.archiver.LogIndex()
}

// announce gives the status to the metrics and the gateways.
func (r *Replica) announce() {
	s := r.Status()
	meters.Round.Set(float64(s.Round))
	meters.Leaves.Set(float64(r.ledger.Applied().Header.Leaves))
	meters.Refusing.Set(float64(s.Refusing))
	meters.Backlog.Set(float64(r.ledger.TailSpends()))
	if r.term == nil {
		meters.Leader.Set(0)
	} else {
		meters.Leader.Set(1)
	}
	if now := r.env.Elapsed(); !r.announced.covers(&s, now) {
		r.announced = announcement{s, now}
		loop.Broadcast(r.env, r.env.Roster().Gateways(), &s)
	}
}

// announcement is the last status that the gateways were sent.
type announcement struct {
	wire.Status
	at time.Duration
}

// covers lets a follower with no news skip every other tick. Each status costs three messages for each gateway.
func (a *announcement) covers(s *wire.Status, now time.Duration) bool {
	return a.at != 0 && now-a.at < flow.Tick*3/2 && !a.Leader && !s.Leader && a.Ready == s.Ready && a.Round == s.Round && a.Sequencer == s.Sequencer
}
