package dispatch

import (
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

func (d *Dispatcher) takeAnswers(b Batch) {
	for data := b.data; len(data) > 0; {
		a, rest, err := wire.NextAnswer(data)
		if err != nil {
			return // the rest count as lost
		}
		data = rest
		r, try := d.table.find(a.Tag)
		if r == nil {
			continue
		}
		d.owners[r.ID[0]].spends.hear(r, d.now)
		d.owners[r.ID[0]].lookups.hear(r, d.now)
		switch {
		case a.Kind == wire.Accepted && !r.Lookup:
			d.accept(r, b.shard, a.Body)
		case try == probeTry:
			d.takeProbe(r, a, b.evidence)
		default:
			if a.Kind == wire.Refused || a.Kind == wire.Again {
				r.untold &^= tryBit(try)
			}
			d.takeAnswer(r, a, b.evidence, try == r.try && r.path != 0)
		}
	}
}

// takeAnswer acts on the answer to one try. A binding is true whichever try it
// answers. The rest count only for the present one.
func (d *Dispatcher) takeAnswer(r *request, a wire.Answer, evidence *Round, present bool) {
	proved := Reply{Evidence: evidence, Proof: a.Body}
	switch {
	case a.Kind == wire.Bound && evidence != nil:
		proved.Outcome = pb.Outcome_OUTCOME_CERTIFIED
		d.finish(r, proved, d.holdFor(r, evidence))
	case a.Kind == wire.Conflict && evidence != nil:
		proved.Outcome = pb.Outcome_OUTCOME_CONFLICT
		d.finish(r, proved, d.timing.BriefHold)
	case a.Kind == wire.Proof && evidence != nil && r.Lookup:
		proved.Outcome = pb.Outcome_OUTCOME_PROOF
		if why := d.table.sinks[r.slot].Withhold(r.ID, a.Body, d.now); why != nil {
			proved = Refused(why)
		}
		d.finish(r, proved, 0)
	case !present:
	case a.Kind == wire.Expired && evidence != nil:
		proved.Outcome = pb.Outcome_OUTCOME_EXPIRED
		d.finish(r, proved, d.timing.BriefHold)
	case a.Kind == wire.Refused && len(a.Body) == 1:
		d.takeRefusal(r, wire.Reason(a.Body[0]))
	case a.Kind == wire.Again:
		d.endTry(r, sweepEvery)
	default:
		r.doubt = true
		d.endTry(r, sweepEvery)
	}
}

func (d *Dispatcher) endTry(r *request, retryAfter time.Duration) {
	r.path, d.table.due[r.slot] = 0, d.now+retryAfter
}

// accept keeps the first acceptance, as its deadline is the one promised.
func (d *Dispatcher) accept(r *request, shard uint16, body []byte) {
	position, deadline, err := wire.ParseAccepted(body)
	r.doubt = true
	if err != nil || deadline == 0 || r.accepted.Deadline != 0 {
		return
	}
	r.accepted = Acceptance{shard, position, deadline}
	d.table.due[r.slot] = min(d.table.due[r.slot], d.now+d.timing.FirstCheck)
	notice := Reply{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Accepted: r.accepted}
	d.table.sinks[r.slot].Deliver(r.ClientTag, notice, d.now, d.timing.LongHold)
}

func (d *Dispatcher) takeRefusal(r *request, reason wire.Reason) {
	// No try of a forged spend can have been logged.
	if r.Lookup || !r.maybeLogged() || (reason == wire.Invalid && r.accepted.Deadline == 0) {
		d.finish(r, Refused(ShardRefusal(reason)), d.timing.BriefHold)
	} else {
		d.endTry(r, 2*recheckEvery)
	}
}

// takeProbe reads the proof of what became of an accepted spend.
func (d *Dispatcher) takeProbe(r *request, a wire.Answer, evidence *Round) {
	if a.Kind == wire.Again {
		r.probedAt = 0
	}
	if a.Kind != wire.Proof || evidence == nil {
		return
	}
	proved := Reply{Evidence: evidence, Proof: a.Body}
	switch state, err := evidence.State(r.ID, a.Body, proof.Freshness{MinRound: r.accepted.Deadline}); {
	case err != nil:
		return
	case !state.Spent:
		proved.Outcome = pb.Outcome_OUTCOME_EXPIRED
	case state.Payload == r.Spend.Payload:
		proved.Outcome = pb.Outcome_OUTCOME_CERTIFIED
	default:
		proved.Outcome = pb.Outcome_OUTCOME_CONFLICT
	}
	d.finish(r, proved, d.timing.BriefHold/4)
}

// holdFor returns how long a proof may wait to share a write. A round's proofs
// arrive oldest spend first. Each may wait for half of its lead over the oldest,
// so a busy stream needs a few writes a round, and its longest wait does not grow.
func (d *Dispatcher) holdFor(r *request, evidence *Round) time.Duration {
	if r.accepted.Deadline == 0 {
		return d.timing.BriefHold // a repeat of a spend that was certified before
	}
	rt, waited := d.owners[r.ID[0]], d.now-r.Born
	if round := evidence.Round(); round > rt.proofRound {
		rt.proofRound, rt.longestWait = round, 0
	}
	rt.longestWait = max(rt.longestWait, waited)
	return min((rt.longestWait-waited)/2, d.timing.LongHold)
}
