package dispatch

import pb "keelstone.example/keelstone/api/keelstone/v1"

// When answers are slow, clients ask again, just when a shard can least afford it.
// So a request about a spend that is in flight here joins it, and sends nothing:
//
//   - A retry, which is the same spend byte for byte, gets that spend's replies.
//   - A poll, which is a lookup of an accepted spend's state, gets its proof. If
//     that takes too long, the poll leaves, and is answered that the state is pending.
//
// A poll never joins a spend that is not accepted, which anyone could have forged.

// begin sets a new request on its way, or joins it to the spend that it is about.
func (d *Dispatcher) begin(r *request) {
	r.wantedAt = d.now
	first := d.table.first(&r.ID)
	joined := first != nil && first != r && d.join(r, first)
	if joined {
		return
	}
	if first == nil && !r.Lookup {
		d.table.addFirst(r)
	}
	place, claimed := d.claimFor(r)
	switch {
	case !claimed:
	case r.Lookup:
		r.apply(onPoll)
	default:
		d.shareAcceptance(r, place)
		if _, passed := d.progress(place); passed && d.leaderless(d.owners[r.ID[0]]) {
			d.enrol(r) // for mayBeLoggedAgain
		}
	}
	d.attend(r)
}

// putFirst makes r the spend that others of its state join, in place of any other.
func (d *Dispatcher) putFirst(r *request) {
	if r.isFirst {
		return
	}
	if other := d.table.first(&r.ID); other != nil {
		if d.table.removeFirst(other); other.state.logged() && other.Spend != r.Spend {
			d.claims.keep(other, unproved) // its retries can no longer join it
		}
	}
	d.table.addFirst(r)
}

// join reports whether r is a retry of first or a poll for it, and has joined it.
func (d *Dispatcher) join(r, first *request) bool {
	logged := first.state.logged()
	switch {
	case r.Lookup && !logged:
		return false
	case r.Lookup:
		r.apply(onPoll)
		if r.AtOnce || d.view.Chain.Paused() {
			return false
		}
		r.MinRound = max(r.MinRound, d.view.Chain.Tip().Newest.Round())
	case r.Spend != first.Spend:
		return false
	case logged && first.state != marked:
		d.shareAcceptance(r, first.place)
	}
	first.wantedAt = d.now
	d.unenrol(r) // it has a newer proof to wait for
	d.table.join(r, first)
	d.attend(r)
	return true
}

// shareAcceptance gives a retry the place of its spend. It is told so only if it has a round to wait for.
func (d *Dispatcher) shareAcceptance(r *request, a Acceptance) {
	if covered, passed := d.progress(a); covered || passed {
		r.apply(onLateRetry)
		r.place = a
		d.noteDecided(r)
		if passed && d.leaderless(d.owners[r.ID[0]]) { // it may have been sent again elsewhere, so no old carried proof will do
			r.decidedIn = d.tip.CutRound()
		}
	} else {
		d.notify(r, a)
	}
}

// attendJoined lets a request leave once it has waited long enough.
func (d *Dispatcher) attendJoined(r *request) {
	leaveAt := r.Born + d.timing.PollWait
	switch {
	case r.state.logged() && d.outlived(r):
		d.table.leave(r)
		d.endUnproven(r)
	case r.state == joinedUnaccepted && d.outlived(r): // the spend that it has joined is only marked
		d.table.leave(r)
		d.giveUp(r, d.shardDown())
	case r.state != joinedPolling:
	case d.now < leaveAt:
		d.table.due[r.slot] = leaveAt
	default:
		d.table.leave(r)
		d.attend(r)
	}
}

// listening reports whether anybody waits for r's replies. It drops joined requests whose clients have gone.
func (d *Dispatcher) listening(r *request) bool {
	if !d.table.sinks[r.slot].Gone() {
		return true
	}
	for joined := range d.table.joined(r) {
		if !d.table.sinks[joined.slot].Gone() {
			return true
		}
		d.table.leave(joined)
		d.remove(joined)
	}
	return false
}

// finishJoined passes a spend's final answer to those that joined it. A poll that it does not answer goes on alone.
func (d *Dispatcher) finishJoined(first *request, final Reply) {
	for r := range d.table.joined(first) {
		d.table.leave(r)
		switch {
		case !r.Lookup && final.Failure.GetNotLogged() && r.Born > first.toLeader.at:
			// The leader may have looked before r came, and taken the spend from another gateway since.
			why := final.Failure
			d.finish(r, Refused(Refusal(why.Refusal, why.RetryAfterMs, why.Message)), d.timing.BriefHold)
		case !r.Lookup:
			d.finish(r, final, d.timing.BriefHold)
		case final.Outcome == pb.Outcome_OUTCOME_EXPIRED && d.owners[r.ID[0]].lookups.open:
			d.attend(r) // only a replica can say whether another spend of the state is pending
		case final.Proof != nil && final.Evidence.Round() >= r.MinRound:
			d.finishLookup(r, Reply{Outcome: pb.Outcome_OUTCOME_PROOF, Evidence: final.Evidence, Proof: final.Proof})
		default:
			d.attend(r)
		}
	}
}
