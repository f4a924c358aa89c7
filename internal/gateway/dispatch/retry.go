package dispatch

import (
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

const (
	sweepEvery = 50 * time.Millisecond
	// A sweep pauses for sweepPause after sweepBurst requests, so that resending
	// everything to a new leader does not hold up its answers.
	sweepBurst = 1 << 13
	sweepPause = 2 * time.Millisecond
	// recheckEvery is how often a request is looked at while it waits for something else.
	recheckEvery = 250 * time.Millisecond
)

// sweep attends to the requests that are due. When all is well it finds none.
func (d *Dispatcher) sweep() {
	if d.sweepFrom == 0 {
		d.reroute() // nodes also go down by falling silent
	}
	attended := 0
	for n, due := 0, d.table.due; n < len(due); n++ {
		slot := (d.sweepFrom + n) % len(due)
		if due[slot] > d.now {
			continue
		}
		if attended++; attended > sweepBurst {
			d.sweepFrom = slot
			d.sweepDue = d.now + sweepPause
			return
		}
		if r := d.table.at(uint32(slot)); d.table.sinks[slot].Gone() {
			d.table.remove(r)
		} else {
			d.attend(r)
		}
	}
	d.sweepFrom = 0
	d.sweepDue = d.now + sweepEvery
}

// attend does whatever a request needs now: sends it, sends it again, gives up
// on it, or nothing. It is safe to call at any time.
func (d *Dispatcher) attend(r *request) {
	rt := d.owners[r.ID[0]]
	d.table.due[r.slot] = d.now + recheckEvery
	switch {
	case r.Lookup:
		d.attendLookup(r, rt)
	case r.accepted.Deadline != 0:
		d.attendAccepted(r, rt)
	default:
		d.attendUnaccepted(r, rt)
	}
}

// keepSent sends a request unless a try is under way that may yet be answered.
func (d *Dispatcher) keepSent(r *request, rt *route, p *pipe, life time.Duration) {
	if r.path != p.path || d.now-r.sentAt >= resendAfter {
		if !p.clear(r, d.now) {
			return
		}
		d.send(r, rt)
	}
	if p.open() {
		d.table.due[r.slot] = min(r.sentAt+resendAfter, r.Born+life)
	}
}

// turnedAway reports that a request has just arrived, at a pipe that is clogged.
func (d *Dispatcher) turnedAway(r *request, p *pipe) bool {
	return r.try == probeTry && r.waitingOn == 0 && !p.releasing && p.clogged(d.now)
}

func (d *Dispatcher) attendLookup(r *request, rt *route) {
	early := r.MinRound > d.view.Chain.Tip().Newest.Round()
	late := d.now-r.Born > d.timing.LookupLife
	switch {
	case early && late:
		d.finish(r, Refused(notYet), 0)
	case early:
		// Its batch-mates must not wait with it. The round is usually a moment away.
		d.table.due[r.slot] = d.now
	case late && rt.lookups.open() && r.waitingOn == rt.lookups.path:
		d.finish(r, Refused(Overloaded), d.timing.BriefHold)
	case late || (!rt.lookups.open() && d.leaderless(rt)):
		d.finish(r, Refused(shardDown), d.timing.BriefHold)
	case d.turnedAway(r, &rt.lookups):
		d.finish(r, Refused(Overloaded), d.timing.BriefHold)
	default:
		d.keepSent(r, rt, &rt.lookups, d.timing.LookupLife)
	}
}

// leaderless reports that a shard has been without a leader for longer than an election takes.
func (d *Dispatcher) leaderless(rt *route) bool {
	return !rt.spends.open() && d.now-rt.leaderSeen > electionWait
}

// unsupported keeps a spend that the shards cannot read from spoiling its batch.
var unsupported = Refusal(pb.Refusal_REFUSAL_INVALID, 0, "this network takes only spends of the first version")

func (d *Dispatcher) attendUnaccepted(r *request, rt *route) {
	switch {
	case r.Spend.Version() != 1:
		d.giveUp(r, unsupported)
	case d.now-r.Born > d.timing.UnacceptedLife || d.leaderless(rt):
		d.giveUp(r, shardDown)
	case d.turnedAway(r, &rt.spends):
		d.giveUp(r, Overloaded)
	default:
		d.keepSent(r, rt, &rt.spends, d.timing.UnacceptedLife)
	}
}

// giveUp refuses a spend if it is certain that nothing was logged.
func (d *Dispatcher) giveUp(r *request, why *pb.Failure) {
	final := Refused(why)
	if r.maybeLogged() {
		final = Reply{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: noAnswer}
	}
	d.finish(r, final, d.timing.BriefHold)
}

// attendAccepted leaves a spend with the leader that has it, until a certified
// round has decided it. If no answer follows, it asks with a lookup, which
// unlike the spend itself cannot be admitted afresh.
func (d *Dispatcher) attendAccepted(r *request, rt *route) {
	cut, _ := d.tip.Cut.Of(r.accepted.Shard)
	covered := cut.Index >= r.accepted.Position.Index
	passed := d.tip.CutRound() >= r.accepted.Deadline
	if r.settledAt == 0 && (covered || passed) {
		r.settledAt = d.now
	}
	orphaned := r.path != rt.spends.path
	switch {
	case passed && !covered && (!rt.lookups.open() || d.now-r.settledAt >= expiryWait):
		why := &pb.Failure{Message: unprovenMessage, RetryAfterMs: shardDown.RetryAfterMs, Cut: pb.EncodeCut(d.tip.Cut)}
		d.finish(r, Reply{Outcome: pb.Outcome_OUTCOME_EXPIRED, Evidence: d.tip.CutOf, Failure: why}, d.timing.BriefHold)
	case d.now-r.Born > d.timing.AcceptedLife:
		d.giveUp(r, nil)
	case passed || (covered && (orphaned || d.now-r.settledAt >= resendAfter)):
		d.probe(r, rt)
	case orphaned && rt.spends.clear(r, d.now):
		d.send(r, rt)
	}
}

func (d *Dispatcher) probe(r *request, rt *route) {
	if (r.probedAt == 0 || d.now-r.probedAt >= resendAfter) && rt.lookups.clear(r, d.now) {
		r.probedAt = d.now
		d.push(rt, &rt.lookups, r, probeTry, r.ID[:])
	}
}
