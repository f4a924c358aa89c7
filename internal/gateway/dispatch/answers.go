package dispatch

import (
	"bytes"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/meters"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

var firstProofSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name:    meters.Prefix + "first_proof_seconds",
	Help:    "Time from hearing of a round's certificate to each shard's first proof of a spend in it.",
	Buckets: prometheus.ExponentialBuckets(0.001, 2, 11),
})

func (d *Dispatcher) takeAnswers(b Batch) {
	for i, data := 0, b.data; len(data) > 0; i++ {
		if i%prefetchGroup == 0 {
			d.table.prefetchAnswers(data, b.Proves())
		}
		a, rest, err := wire.NextAnswer(data)
		if err != nil {
			return // the rest count as lost
		}
		data = rest
		r, try := d.table.find(a.Tag)
		if r == nil {
			continue
		}
		rt := d.owners[r.ID[0]]
		for _, p := range rt.pipes() {
			p.hear(r, d.now)
		}
		if a.Kind != wire.Refused && a.Kind != wire.Again { // those overtake the queue
			rt.noteServed(r, try, d.now)
		}
		switch {
		case r.state.joined(): // it has asked nothing
		case r.Lookup:
			rt.share.lookupTook = d.now - r.toReader.at
			d.takeLookupAnswer(r, a, b, try == r.try && r.toReader.open)
		case try == probeTry:
			d.takeProbeAnswer(r, a, b.evidence)
		case a.Kind == wire.Marked, a.Kind == wire.Accepted:
			d.takePlace(r, rt, b.shard, a)
		default:
			if a.Kind == wire.Refused || a.Kind == wire.Again {
				r.unanswered &^= tryBit(try)
			}
			d.takeSpendAnswer(r, rt, a, b.evidence, try == r.try && r.toLeader.open)
		}
	}
}

// takeSpendAnswer acts on the answer to one try. A binding is true whichever try it
// answers. The rest count only for the present one.
func (d *Dispatcher) takeSpendAnswer(r *request, rt *route, a wire.Answer, evidence *netview.Round, present bool) {
	proved := Reply{Evidence: evidence, Proof: a.Body}
	switch {
	case a.Kind == wire.Bound && evidence != nil:
		proved.Outcome = pb.Outcome_OUTCOME_CERTIFIED
		d.finish(r, proved, d.holdFor(r, evidence))
	case a.Kind == wire.Conflict && evidence != nil:
		proved.Outcome = pb.Outcome_OUTCOME_CONFLICT
		d.finish(r, proved, d.timing.BriefHold)
	case !present:
	case a.Kind == wire.Expired && evidence != nil:
		proved.Outcome = pb.Outcome_OUTCOME_EXPIRED
		proved.Dead = !r.state.logged() && r.Spend.Dead(proof.Answer{ID: r.ID, AsOf: evidence.Round()})
		d.finish(r, proved, d.timing.BriefHold)
	case a.Kind == wire.Refused && len(a.Body) == 1:
		d.takeRefusal(r, rt, wire.Reason(a.Body[0]))
	case a.Kind == wire.Again:
		d.endTry(r, sweepEvery)
	default:
		r.apply(onDoubt)
		d.endTry(r, sweepEvery)
	}
}

// endTry puts off a spend's next try, though not past the end of its time. A new leader cuts that wait short.
func (d *Dispatcher) endTry(r *request, retryAfter time.Duration) {
	r.toLeader.open, d.table.due[r.slot] = false, min(d.now+retryAfter, r.Born+d.timing.UnacceptedLife)
	if r.state.logged() {
		d.attend(r) // it will have no other try, and now waits for its round
	}
}

// takePlace keeps the first place that a spend is given, as its deadline is the one promised.
func (d *Dispatcher) takePlace(r *request, rt *route, shard uint16, a wire.Answer) {
	position, deadline, err := wire.ParseAccepted(a.Body)
	if err != nil || deadline == 0 {
		r.apply(onDoubt)
		return
	}
	place := Acceptance{Shard: shard, Position: position, Deadline: deadline, onlyMarked: a.Kind == wire.Marked}
	if r.state.logged() {
		if r.place.onlyMarked && !place.onlyMarked && r.place.Position == position {
			r.place = place
			if r.state == marked {
				d.notifyAll(r, place)
			}
		}
		return
	}
	if covered, passed := d.progress(place); passed && !covered {
		// A slow log has taken it only after its deadline, so nothing can be promised.
		r.apply(onDoubt)
		d.endTry(r, 2*recheckEvery)
		return
	}
	if place.onlyMarked {
		d.putFirst(r)
		r.apply(onMark)
		r.place, r.wasMarked = place, true
	} else {
		d.notifyAll(r, place)
	}
	if rt.withLeader(r) && deadline > d.tip.CutRound() {
		d.awaitRound(r, deadline)
	} else {
		d.attend(r)
	}
}

// notifyAll is notify for a spend and those that have joined it.
func (d *Dispatcher) notifyAll(r *request, place Acceptance) {
	d.putFirst(r) // ahead of any rival or forgery
	d.notify(r, place)
	for joined := range d.table.joined(r) {
		d.notify(joined, place)
	}
}

// notify makes a spend accepted, and tells its client.
func (d *Dispatcher) notify(r *request, place Acceptance) {
	if !r.apply(onAccept) {
		return
	}
	r.place = place
	d.noteAccepted(r)
	notice := Reply{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Accepted: place}
	d.table.sinks[r.slot].Deliver(r.ClientTag, notice, d.now, d.timing.LongHold)
}

func (d *Dispatcher) takeRefusal(r *request, rt *route, reason wire.Reason) {
	if reason == wire.Overloaded && d.triesAgain(r) {
		d.endTry(r, recheckEvery)
		return
	}
	forged := reason == wire.Invalid && !r.state.logged() // so no try can have been logged
	// A leader that has since stood down does not speak for the next.
	if !forged && (r.maybeLogged() || !rt.withLeader(r)) {
		d.endTry(r, 2*recheckEvery)
		return
	}
	if forged {
		d.forgers.note(r.Asker, d.now)
	}
	if reason == wire.Overloaded && d.allShort() { // a client takes that refusal to mean that a replica has been asked
		r.toLeader.open = false
		d.shed(r, Overloaded)
		return
	}
	why := afterLooking[reason]
	if why == nil || !d.stillLeads(rt) {
		why = ShardRefusal(reason)
	}
	d.finish(r, Refused(why), d.timing.BriefHold)
}

func isProof(a wire.Answer, evidence *netview.Round) bool {
	return evidence != nil && (a.Kind == wire.Proof || a.Kind == wire.Pending)
}

// takeLookupAnswer takes a proof from any try, and the rest only from the present one.
func (d *Dispatcher) takeLookupAnswer(r *request, a wire.Answer, b Batch, present bool) {
	switch {
	case isProof(a, b.evidence) && b.evidence.Round() >= r.askedRound:
		read := logRead{byReplica: true, shard: b.shard, end: b.logEnd}
		d.finishLookup(r, Reply{Outcome: pb.Outcome_OUTCOME_PROOF, Evidence: b.evidence, Proof: a.Body, Pending: a.Kind == wire.Pending, read: read})
	case !present:
	case a.Kind == wire.Refused && bytes.Equal(a.Body, []byte{byte(wire.Unsure)}):
		d.takeUnsure(r)
	case a.Kind == wire.Refused && len(a.Body) == 1 && r.state == lookingUp:
		d.shed(r, ShardRefusal(wire.Reason(a.Body[0])))
	default:
		d.askAgainSoon(r)
	}
}

// takeUnsure acts on a replica's word that it cannot tell whether an unspent state is pending,
// as its log has not reached the seats' marks. Another replica may do better.
func (d *Dispatcher) takeUnsure(r *request) {
	if !d.inTouch {
		d.finish(r, Refused(outOfTouch), 0)
		return
	}
	if asked := d.readers[r.toReader.path]; asked != nil {
		asked.unsureAt = d.now
	}
	d.askAgainSoon(r)
}

func (d *Dispatcher) finishLookup(r *request, proved Reply) {
	if d.holds(r, &proved) {
		return
	}
	if why := d.table.sinks[r.slot].Withhold(r.ID, proved.Proof, d.now); why != nil {
		proved = Refused(why)
	}
	d.finish(r, proved, 0)
}

func (d *Dispatcher) askAgainSoon(r *request) {
	d.stopAsking(r)
	d.table.due[r.slot] = d.now + sweepEvery
}

// takeProbeAnswer reads the proof of what became of an accepted spend.
func (d *Dispatcher) takeProbeAnswer(r *request, a wire.Answer, evidence *netview.Round) {
	if !r.state.logged() {
		d.takeFollowersAnswer(r, a, evidence)
		return
	}
	if !isProof(a, evidence) {
		d.askAgainSoon(r)
		return
	}
	proved := Reply{Evidence: evidence, Proof: a.Body}
	state, err := evidence.State(r.ID, a.Body, proof.Freshness{MinRound: r.place.Deadline, MaxAge: proof.AnyAge})
	switch {
	case err != nil && evidence.Round() < r.decidedIn: // it shared its message with an older spend's
		d.stopAsking(r)
		d.table.due[r.slot] = d.now + recheckEvery
		return
	case err != nil:
		// If a restart has passed its entry, only its deadline decides it.
		if r.decidedIn < r.place.Deadline && evidence.Round() < r.place.Deadline {
			r.decidedIn, r.probedAt = r.place.Deadline, 0
		}
		return
	case !state.Spent && d.mayBeLoggedAgain(r, evidence):
		d.askAgainSoon(r)
		return
	case !state.Spent:
		proved.Outcome = pb.Outcome_OUTCOME_EXPIRED
	default:
		proved.Outcome = r.outcomeIn(state.Payload)
	}
	d.finish(r, proved, d.timing.BriefHold/4)
}

// holdFor returns how long a proof may wait to share a write. A round's proofs
// arrive oldest spend first. Each may wait for half of its lead over the oldest,
// so a busy stream needs a few writes a round, and its longest wait does not grow.
// The first BriefHold of a lead does not count: in a slow round, those spends set the p99.
func (d *Dispatcher) holdFor(r *request, evidence *netview.Round) time.Duration {
	if !r.state.logged() {
		return d.timing.BriefHold // a repeat of a spend that was certified before
	}
	rt, waited := d.owners[r.ID[0]], d.now-r.Born
	if round := evidence.Round(); round > rt.proofRound {
		rt.proofRound, rt.longestWait = round, 0
		firstProofSeconds.Observe(max(d.now-evidence.Arrived, 0).Seconds())
	}
	rt.longestWait = max(rt.longestWait, waited)
	return min(max(rt.longestWait-waited-d.timing.BriefHold, 0)/2, d.timing.LongHold)
}
