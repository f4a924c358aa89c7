package shard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/lead"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/meters"
)

// This file joins package lead to the replica: it measures what the policy asks
// about, and has the log carry out what the policy decides.

// stuckAfter is how long short rounds must have taken nothing of a shard before a follower takes the lead unasked.
const stuckAfter = 2 * time.Second

// pulse measures the replica's health, and moves the lead if the policy says so.
func (r *Replica) pulse() {
	now, leader := r.env.Elapsed(), r.log.Leader()
	if r.term != nil {
		r.term.proposer.NoteLaggards()
	}
	if r.closed() { // the seats are about to stop hearing it
		r.candidate.Leave()
	}
	r.routes.Ask()
	for _, name := range r.reach.Pulse(r.needs()) {
		r.env.Send(name, &wire.Probe{Sent: now})
	}
	r.noteOutage(now)
	r.timeStrain(now)
	condition := r.condition(now)
	r.lead.NotePulse(leader, r.rounds.HeardOf(), condition, now)
	r.hindrance = condition.Hindrance()
	r.log.SetStandIn(r.mayStandIn())
	r.log.SetReluctant(r.hindrance != "" || r.ledger.Lagging() || r.lead.Resting(now))
	switch {
	case leader == r.env.Name:
		r.pulseAsLeader(now)
	case leader != "":
		r.pulseAsFollower(leader, now)
	}
}

// noteOutage starts the catching up once a whole round is missing, and a second at least, whatever the reason. One that this replica
// is slow to store is not missing. It also does so while a split waits for its certificate, as all behind it must.
func (r *Replica) noteOutage(now time.Duration) {
	round := r.env.Network.RoundLength
	if late := r.rounds.Age() - r.rounds.StoringFor() - round; late > max(round, time.Second) {
		r.gauges.NoteOutage(late, round, now)
	}
	_, cut := r.calendar.Sealed()
	sealedSplit := func(e *ledger.Entry) bool { return e.Split != nil && e.At.Index <= cut }
	if slices.ContainsFunc(r.ledger.Tail(), sealedSplit) {
		r.gauges.NoteOutage(round, round, now)
	}
}

// needs names the nodes that this replica would work with as leader.
func (r *Replica) needs() lead.Needs {
	nodes := r.env.Roster()
	n := lead.Needs{Gateways: nodes.ServingGateways(), Peers: roster.Except(nodes.Replicas(r.shard), r.env.Name), Checkers: r.routes.BySeat()}
	for seat := range roster.Seats {
		n.Spares = append(n.Spares, nodes.ServingCheckers(seat)...)
	}
	for _, split := range nodes.Splits {
		if split.Parent == r.shard && r.splitter.UnderWay(split.Shard) {
			n.Children = append(n.Children, nodes.Replicas(split.Shard))
		}
	}
	return n
}

func (r *Replica) condition(now time.Duration) lead.Condition {
	toSync := max(r.log.SyncTime(), r.rounds.StoringFor()) // a quiet shard stores rounds more often than entries
	toReach, doubt := r.gauges.Reach(now)
	c := lead.Condition{Delay: toSync + toReach, Doubt: doubt}
	// A starved process may fit its syncs and probes between its pauses, and then only a timer shows those.
	// A spend meets one as it is logged, as it is offered and as it is proved. Leading may be their cause.
	if unseen := 3*r.log.Lateness() - c.Delay; unseen > 0 {
		c.Delay, c.Doubt = c.Delay+unseen, c.Doubt+unseen
	}
	// A machine that is often held up for a moment looks well at its best. But a spend passes through its leader eight times.
	c.Pauses = 8 * r.gauges.Jitter()
	c.Delay, c.Doubt = c.Delay+c.Pauses, c.Doubt+c.Pauses
	c.Lost, c.Quiet = r.reach.Gaps()
	c.Full = r.ownShortage() == wire.OutOfRoom // a new leader would give the followers or the seats no room
	switch trouble := r.log.Trouble(); {
	case errors.Is(trouble, shardlog.ErrDiskShort): // which counts as full
	case trouble != nil:
		c.Unable = trouble.Error()
	case r.succeeded():
		c.Unable = "a learner is to take its place"
	case r.cfg.Outdated != nil:
		c.Unable = r.cfg.Outdated()
	}
	return c
}

func (r *Replica) pulseAsLeader(now time.Duration) {
	work := lead.Work{Unfit: !r.log.Fit(), Unready: r.term == nil || r.ledger.Lagging()}
	work.Surge, work.Excuse = r.gauges.Raised(), r.gauges.Excuse(now) // these hold before its term has begun
	if r.term != nil {
		r.term.followers.review(r.env.Roster().Replicas(r.shard), r.env.Name, now)
		verdict := r.term.admitter.Review()
		late := r.term.late(verdict.Bottleneck)
		sameLog := verdict.Bottleneck == flow.LogBehind && !r.log.FollowersCanElect() // any leader would wait for these same replicas
		otherCause := !r.calendar.Current(now) || sameLog
		work.Late, work.Surge = late && !otherCause, r.term.flow.Saturated(now)
		work.OthersLate = r.term.othersLate
		work.Stalled, work.Light = r.stalled(now), r.term.flow.Light(now)
		work.FallsShort = r.term.flow.FallsShort(now)
		work.Ordinary = r.term.flow.Ordinary(now)
		meters.AdmitLimit.Set(min(verdict.Rate, r.term.flow.Capacity()))
		r.term.proposer.Pulse()
		if r.calendar.Current(now) {
			r.env.Send(r.calendar.Sequencer(), &wire.Pulse{Sent: now, Late: late || work.Unready})
		}
	}
	self, _ := r.env.Roster().Node(r.env.Name)
	why, candidates := r.lead.Review(work, self.Index, r.log.Preferred(), now)
	if why != lead.Stay {
		r.noteMove(why)
		r.log.Yield(candidates...)
	}
}

// stalled reports whether the leader gets too few marks. Probes cannot show that: a liar,
// or a certifier whose disk hangs, answers them. It is a reason to move only if a follower
// reaches a seat that this one does not: a committee that is slow or away is so for all.
func (r *Replica) stalled(now time.Duration) bool {
	return !r.log.Witnessed() && r.lead.FollowerReachesBeyond(r.seatsInReach(), now)
}

func (r *Replica) seatsInReach() uint8 { return r.reach.Seats() & r.routes.Prompt() }

// late reports whether the work is late in a way that another leader's might not be. Anyone may
// miss one round, memory runs short because certification is slow, and any leader waits for a split or a slow seat.
func (t *term) late(behind flow.Bottleneck) bool {
	forSeats := t.proposer.WaitsForSeats() && behind == flow.SlicesBehind
	stageBehind := behind != flow.NoBottleneck && behind != flow.MemoryShort && !t.proposer.AwaitsSplit() && !forSeats
	return stageBehind || t.proposer.Missed() > 1
}

func (r *Replica) pulseAsFollower(leader string, now time.Duration) {
	caughtUp := r.caughtUp() && r.ledger.Round()+rounds.MaxLag(r.env.Network) >= r.calendar.Certified()
	health := r.lead.Health(r.log.Fit(), caughtUp, now)
	health.Seats, health.Shortage = r.seatsInReach(), r.ownShortage()
	r.env.Send(leader, health)
	if !caughtUp || !r.calendar.Current(now) || r.hindrance != "" {
		return
	}
	// Short rounds are used up even by a leader that is only as slow as any would be. They wait for it.
	if r.env.Network.RoundLength < flow.HeldRound && now-r.calendar.CutRoseAt() < stuckAfter {
		return
	}
	challenge := r.lead.TakeOver(r.ledger.RoundsUsed(r.calendar.Sealed()), r.gauges.CatchingUp(now), now)
	if challenge {
		r.noteMove(lead.TakenOver)
		r.log.Challenge()
	}
}

func (r *Replica) noteMove(why lead.Reason) {
	meters.LeadMoves.WithLabelValues(string(why)).Inc()
	c := r.condition(r.env.Elapsed())
	r.env.Log.Info("moving the lead", "why", why, "round", r.ledger.Round(),
		"delay", c.Delay, "full", c.Full, "out_of_reach", fmt.Sprintf("%+v", c.Lost))
}

// takeHealth takes a message about health, and reports whether it was one.
func (r *Replica) takeHealth(from roster.Node, m any) bool {
	now := r.env.Elapsed()
	switch m := m.(type) {
	case *wire.Echo:
		if from.Role == roster.Certifier {
			r.takeEcho(from.Index, m)
		}
	case *wire.Probe:
		r.env.Send(from.Name, &wire.ProbeAnswer{Sent: m.Sent})
	case *wire.ProbeAnswer:
		r.reach.NoteAnswer(from.Name)
	case *wire.Poll:
		r.reach.NoteAnswer(from.Name)
		return false // it wants an answer too
	case *wire.PulseAnswer:
		r.lead.NoteNeighbours(m.Neighbours)
		r.gauges.NotePulse(m.Sent, now)
		if r.term != nil {
			r.term.othersLate, r.term.sequencerKnows = m.OthersLate, m.Splits
		}
	case *wire.Flooded:
		if from.Shard == r.shard {
			r.gauges.NoteFlood(now)
		}
	case *wire.Health:
		if from.Shard == r.shard {
			r.lead.NoteFollower(from.Index, *m, now)
			if r.term != nil {
				r.term.followers.note(from.Index, m.Shortage, now)
			}
		}
	case *wire.Disconnected:
		if from.Role == roster.Aggregator && from.Shard == r.shard {
			r.lead.NoteFollower(from.Index, wire.Health{}, now)
		}
		if from.Role == roster.Certifier {
			r.routes.Break(from.Index)
		}
		return false // other parts want it too
	default:
		return false
	}
	return true
}

func (r *Replica) takeEcho(seat int, m *wire.Echo) {
	r.reach.NoteAnswer(roster.CertifierName(seat))
	if !r.routes.IsExtra(m) { // the gauges average over evenly spaced probes
		r.gauges.NoteEcho(seat, m.Sent, r.env.Elapsed())
	}
	r.gauges.NoteSyncs(seat, m.MarkSync, m.StepSync)
	moved := r.routes.Take(seat, m)
	if moved && r.term != nil {
		r.term.proposer.Rerouted(seat)
	}
	if r.term != nil {
		r.term.admitter.ReviewDoubts()
	}
}

// eligible reports whether a replica whose tree is loaded may stand for election. A shard that is
// not born holds none: its first entry would be marked, and losing that would stop it for good.
func (r *Replica) eligible() bool {
	return r.ledger.Born() && !r.leaving && !r.closed() && !r.rounds.OutOfRoom() && r.holdsCertified()
}

// mayStandIn reports whether the replica is loading its tree, and would otherwise be eligible.
func (r *Replica) mayStandIn() bool {
	cut, _ := r.rounds.CertifiedCut()
	_, born := cut.Of(r.shard)
	return !r.ledger.Loaded() && born && !r.leaving && !r.closed() && !r.rounds.OutOfRoom() && r.holdsCertified()
}

// Leader reports whether the replica leads its shard.
func (r *Replica) Leader() bool { return r.elected != 0 }

// Stay undoes Yield, for a replica that is not shut down after all.
func (r *Replica) Stay() { r.leaving = false }

// Yield passes the lead, and the sequencer's lease, to other replicas, ahead of a clean shutdown.
func (r *Replica) Yield() {
	r.leaving = true
	r.candidate.Leave()
	r.log.SetEligible(false)
	r.log.Yield(r.lead.Successors(r.env.Elapsed())...)
}
