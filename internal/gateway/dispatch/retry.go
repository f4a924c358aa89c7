package dispatch

import (
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

const (
	sweepEvery = 50 * time.Millisecond
	// A sweep pauses for sweepPause after sweepBurst requests, so that a backlog does not hold up answers.
	sweepBurst = 1 << 13
	sweepPause = 2 * time.Millisecond
	// recheckEvery is how often a request is looked at while it waits for something else.
	recheckEvery = 250 * time.Millisecond
	// lastTryBefore its time is up, a spend whose tries have all come back is refused. A stalled
	// leader holds each try for half of that, and one that was still out would leave the spend unknown.
	lastTryBefore = time.Second
	// A dispatcher whose sweep is stalledAfter late has not been running. It leaves the network as long again to be heard.
	stalledAfter = time.Second
)

// sweep attends to the requests that are due. When all is well it finds none.
func (d *Dispatcher) sweep() {
	if d.now-d.sweepDue > stalledAfter {
		d.listensUntil = d.now + stalledAfter
	}
	if d.sweepFrom == 0 {
		d.reroute() // nodes also go down by falling silent
	}
	d.attendInquiries()
	attended := 0
	for n, due := 0, d.table.due; n < len(due); n++ {
		slot := (d.sweepFrom + n) % len(due)
		if due[slot] > d.now {
			continue
		}
		if attended == sweepBurst {
			d.sweepFrom = slot
			d.sweepDue = d.now + sweepPause
			return
		}
		attended++
		d.attend(d.table.at(uint32(slot)))
	}
	d.sweepFrom = 0
	d.sweepDue = d.now + sweepEvery
}

// attend does whatever a request needs now: sends it, sends it again, gives up
// on it, or nothing. It is safe to call at any time.
func (d *Dispatcher) attend(r *request) {
	rt := d.owners[r.ID[0]]
	d.table.due[r.slot], r.awaited = d.now+recheckEvery, noRound
	switch {
	case r.standing == inquiring:
	case r.state.joined():
		d.attendJoined(r)
	case r.state.logged() && !rt.probes.open && !d.inTouch && d.justWoke():
	case r.state.logged():
		d.attendAccepted(r, rt)
	case !d.listening(r):
		d.remove(r)
	case r.held:
		d.attendHeld(r)
	case r.Lookup:
		d.attendLookup(r, rt)
	default:
		d.attendUnaccepted(r, rt)
	}
}

// justWoke reports that the nodes' silence shows nothing, as what they sent during a stall may be unread.
func (d *Dispatcher) justWoke() bool {
	return d.now-d.sweepDue > stalledAfter || d.now < d.listensUntil
}

// lost reports whether what was asked of a shard at some time will not be answered. A shard that
// is still serving requests of about that time is only behind, or its link is, and a second copy
// would draw a second proof into the same queue. A caller that is told true must send the copy.
func (d *Dispatcher) lost(rt *route, at Instant) bool {
	passedBy, silentFor := max(rt.servedUpTo-at, 0), d.now-max(at, rt.servedAt)
	if passedBy+silentFor < resendAfter {
		return false
	}
	if passedBy > 0 {
		return true
	}
	// Silence may be only a stall of the connection. One copy goes, and its answer shows the rest lost.
	first := d.now-rt.copiedAt >= recheckEvery
	if first {
		rt.copiedAt = d.now
	}
	return first
}

// noteServed takes an answer to one of r's tries. Only the latest has its time kept.
func (rt *route) noteServed(r *request, try uint8, now Instant) {
	rt.servedAt = now
	latest := r.toLeader
	if r.Lookup || try == probeTry {
		latest = r.toReader
	}
	if (try == r.try || try == probeTry) && latest.open {
		rt.servedUpTo = max(rt.servedUpTo, latest.at)
	}
}

// findsQueueFull reports that a request has just arrived, at a pipe that is clogged.
// What has piled up in an outage fills the pipe too, and shows no shortage until it is refused.
func (d *Dispatcher) findsQueueFull(r *request, rt *route, p *pipe) bool {
	if p.open && !rt.catchingUp && len(p.waiting) > 0 && d.now-p.waiting[0].since > overloadQueueWait {
		d.noteShortage(r) // others are not refused yet, but should not wait behind waste
	}
	return r.justArrived(p) && !r.Place.Light && p.clogged(d.now)
}

// justArrived reports that a request is new to a pipe, and not known to be about an accepted spend.
func (r *request) justArrived(p *pipe) bool {
	return !r.tried() && r.standing != owed && r.gathering == ungathered && r.waitingOn == 0 && !p.releasing
}

func (d *Dispatcher) attendLookup(r *request, rt *route) {
	p := &rt.lookups
	if r.state == polling {
		p = &rt.owed
	}
	early := r.MinRound > d.view.Chain.Tip().Newest.Round()
	late := d.now-r.Born > d.timing.LookupLife
	switch {
	case early && late:
		d.finish(r, Refused(notYet), 0)
	case early:
		// Its batch-mates must not wait with it. The round is usually a moment away.
		d.table.due[r.slot], r.early = d.now, d.now-r.Born
	case late && p.open && r.waitingOn == p.path:
		d.finish(r, Refused(Overloaded), d.timing.BriefHold)
	case !late && rt.isStranded(d.tip.CutRound()) && d.carryForLookup(r, rt):
	case late && d.view.Mirror:
		d.finish(r, Refused(mirrorLate), d.timing.BriefHold)
	case late || (!p.open && d.leaderless(rt)):
		d.finish(r, Refused(d.shardDown()), d.timing.BriefHold)
	case r.state == lookingUp && (d.withholds(r, rt, p) || d.findsQueueFull(r, rt, p)):
		d.shed(r, Overloaded)
	case !d.asking(r, rt) && p.clear(r, d.now):
		d.send(r, rt, p)
	}
}

// leaderless reports that a shard has been without a leader for longer than an election takes.
func (d *Dispatcher) leaderless(rt *route) bool {
	return !rt.spends.open && d.now-rt.leaderSeen > electionWait
}

// withLeader reports whether the replica that leads now was sent r's present try.
func (rt *route) withLeader(r *request) bool {
	return r.toLeader.open && rt.spends.open && r.toLeader.path == rt.spends.path
}

// wakeBy has a request attended to no later than a time.
func (d *Dispatcher) wakeBy(r *request, at Instant) {
	d.table.due[r.slot] = min(d.table.due[r.slot], at)
}

func (d *Dispatcher) attendUnaccepted(r *request, rt *route) {
	p, end := &rt.spends, r.Born+d.timing.UnacceptedLife
	if d.now <= end {
		d.wakeBy(r, end)
	}
	switch {
	case d.now <= end && d.traces(r, rt):
	case d.now <= end && r.tracing == tracedLate && d.carryForRepeat(r, rt):
	case d.now > end || d.leaderless(rt), d.now > end-lastTryBefore && r.tried() && !r.maybeLogged():
		if !d.asksFollower(r, rt) {
			d.giveUp(r, d.shardDown())
		}
	case d.withholds(r, rt, p), d.findsQueueFull(r, rt, p):
		d.shed(r, Overloaded)
	case d.gathers(r, rt):
	case rt.withLeader(r) && d.now-r.toLeader.at < resendAfter:
		d.table.due[r.slot] = min(r.toLeader.at+resendAfter, end)
	case rt.withLeader(r) && !d.lost(rt, r.toLeader.at):
	case p.clear(r, d.now):
		d.send(r, rt, p)
		d.table.due[r.slot] = min(r.toLeader.at+resendAfter, end)
	}
}

// outlived reports that the client of an accepted spend has waited as long as it was promised. One that
// was marked here is kept as long: in a pause it gets no step, and a busy gateway might refuse its retry.
func (d *Dispatcher) outlived(r *request) bool {
	if r.state.notified() || r.wasMarked {
		return d.now-r.Born > d.timing.AcceptedLife
	}
	return d.now-r.Born > d.timing.UnacceptedLife
}

// giveUp refuses a spend if it is certain that nothing was logged.
func (d *Dispatcher) giveUp(r *request, why *pb.Failure) {
	final := Refused(why)
	if r.maybeLogged() {
		final = Reply{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: noAnswer}
	}
	d.finish(r, final, d.timing.BriefHold)
}

// progress reports whether the newest cut covers an acceptance's entry, and whether its deadline has passed.
func (d *Dispatcher) progress(a Acceptance) (covered, passed bool) {
	cut, _ := d.tip.Cut.Of(a.Shard)
	return cut.Index >= a.Position.Index, d.tip.CutRound() >= a.Deadline
}

func (d *Dispatcher) noteDecided(r *request) {
	r.decidedAt, r.decidedIn = d.now, min(d.tip.CutRound(), r.place.Deadline)
}

// hasApplied reports whether a replica that is up has applied a round.
func (rt *route) hasApplied(round uint64) bool {
	return slices.ContainsFunc(rt.readers, func(r *reader) bool { return r.Round >= round })
}

// isStranded reports that no replica which is up has applied a round, and that there is no leader to bring one that far.
func (rt *route) isStranded(round uint64) bool { return !rt.spends.open && !rt.hasApplied(round) }

// attendAccepted sees that an accepted spend gets its outcome. It is never sent
// again: it is in the shard's log, whoever leads, so a change of leader costs it
// nothing. The leader that accepted it sends the proof unasked. If that one has
// gone, or is overdue, any replica is asked as soon as a round has decided the spend.
func (d *Dispatcher) attendAccepted(r *request, rt *route) {
	covered, passed := d.progress(r.place)
	settled := covered || passed
	if settled && r.apply(onDecide) {
		d.noteDecided(r)
	}
	if r.probedAt == 0 && rt.hasApplied(r.decidedIn) {
		d.stopAsking(r)
	}
	// A shard that is catching up is late and not dead, and the seats have their hands full with its backlog.
	// But one whose replicas apply no rounds, as on full disks, sends no proof however long it is waited for.
	applying := rt.hasApplied(r.decidedIn) || d.now-rt.advancedAt <= d.applyWait()
	if passed && applying && !rt.hasApplied(r.decidedIn) {
		d.wakeBy(r, rt.advancedAt+d.applyWait())
	}
	// The seats are asked before a replica's time is up, or the client would wait for the two in turn.
	unanswered := r.probedAt != 0 && d.now-r.probedAt >= recheckEvery
	doubted := !rt.catchingUp || !applying || !covered || unanswered || !d.waitsForProof(r, rt)
	lastRound := unanswered && d.tip.CutRound()+1 == r.place.Deadline
	// With no replica to ask, and no sign that rounds reach it, a gateway waits only for a proof that the seats already have.
	adrift := !d.inTouch && !rt.probes.open
	seatsHaveIt := adrift && covered && d.hasSeats
	overdue := passed && doubted || r.state == lateRetry && rt.isStranded(r.decidedIn) || seatsHaveIt
	if (overdue || lastRound || d.stopped(rt)) && d.listening(r) && d.carry(r, rt, overdue) {
		return
	}
	switch {
	case (settled || d.now-r.wantedAt >= abandonedAfter) && !d.listening(r):
		d.claims.keep(r, unproved) // a cut that covers it is no proof: a restart passes entries that it has lost
		d.remove(r)
	case passed && (!covered || r.state.notified()) && !d.waitsForSeats(r) && !d.waitsForProof(r, rt), d.outlived(r),
		adrift && (!seatsHaveIt || !d.waitsForSeats(r)): // another gateway may hear of its outcome
		d.endUnproven(r)
	case !settled && rt.withLeader(r):
		d.awaitRound(r, r.place.Deadline)
	case !settled:
		d.awaitRound(r, d.tip.CutRound()+1)
	case !passed && rt.withLeader(r) && !r.toReader.open && !d.lost(rt, r.decidedAt):
	case !d.asking(r, rt) && rt.probes.clear(r, d.now):
		d.ask(r, rt, &rt.probes, probeTry)
	}
}

// applyWait is how long a shard that is catching up may go without applying a round, once spends are past their deadline.
// A backlog's rounds take long, and all their proofs would cost the seats much. A few proofs cost them little.
func (d *Dispatcher) applyWait() time.Duration {
	if d.Pending() <= askedOfAll {
		return standstillWait
	}
	return electionWait
}

// waitsForProof reports whether a decided spend's proof may yet come. A slow shard is not a silent one:
// its proof is overdue only once a replica that has the round has been asked. But with no leader, a
// replica that has stopped advancing lacks entries that nobody will send it.
func (d *Dispatcher) waitsForProof(r *request, rt *route) bool {
	if r.probedAt != 0 {
		return rt.probes.open && d.now-r.probedAt < expiryWait
	}
	return rt.probes.open && (rt.spends.open || d.now-max(rt.leaderSeen, rt.advancedAt) <= standstillWait || rt.hasApplied(r.decidedIn))
}

// endUnproven tells the client of a logged spend as much as the newest cut shows.
func (d *Dispatcher) endUnproven(r *request) {
	switch covered, passed := d.progress(r.place); {
	case r.place.onlyMarked:
		d.giveUp(r, d.shardDown())
	case passed && !covered && d.mayBeLoggedAgain(r, d.tip.CutOf):
		d.giveUp(r, d.shardDown())
	case passed && !covered:
		why := &pb.Failure{Message: unprovenMessage, RetryAfterMs: shardDown.RetryAfterMs, Cut: pb.EncodeCut(d.tip.Cut)}
		d.finish(r, Reply{Outcome: pb.Outcome_OUTCOME_EXPIRED, Evidence: d.tip.CutOf, Failure: why}, d.timing.BriefHold)
	case passed && r.state.notified():
		d.finish(r, Reply{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Evidence: d.tip.CutOf, Failure: overdue}, d.timing.BriefHold)
	default:
		d.giveUp(r, nil)
	}
}
