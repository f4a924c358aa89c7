package dispatch

import (
	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// A shard with no leader takes no spend, but its followers can still prove that a state is spent.
// So one is asked before a spend is given up, in case it is a repeat or a rival.

// asksFollower reports whether an unaccepted spend waits for that answer, and asks for it once.
func (d *Dispatcher) asksFollower(r *request, rt *route) bool {
	if !r.askedFollower && !rt.spends.open && rt.probes.open && rt.probes.hasRoom() && len(rt.probes.waiting) == 0 {
		r.askedFollower, r.decidedIn = true, d.bestReader(rt, true).Round // a state that is spent in any round stays so
		d.ask(r, rt, &rt.probes, probeTry)
		r.decidedIn, r.probedAt = 0, 0 // it may yet be accepted
	}
	until := r.toReader.at + traceWait
	waits := r.toReader.open && d.now < until
	if waits {
		d.wakeBy(r, until)
	}
	return waits
}

func (d *Dispatcher) takeFollowersAnswer(r *request, a wire.Answer, evidence *netview.Round) {
	if !r.toReader.open {
		return
	}
	d.stopAsking(r)
	if !isProof(a, evidence) || !d.finishIfSpent(r, a.Body, evidence) {
		d.attend(r)
	}
}

// finishIfSpent ends an unaccepted spend, and reports so, if a proof shows its state spent.
func (d *Dispatcher) finishIfSpent(r *request, stateProof []byte, evidence *netview.Round) bool {
	state, err := evidence.State(r.ID, stateProof, proof.Freshness{MaxAge: proof.AnyAge})
	spent := err == nil && state.Spent && r.Spend.Verify(d.view.network) == nil
	if spent {
		d.finish(r, Reply{Outcome: r.outcomeIn(state.Payload), Evidence: evidence, Proof: stateProof}, d.timing.BriefHold)
	}
	return spent
}

// outcomeIn is that of a spend whose state is bound to a payload.
func (r *request) outcomeIn(payload proof.Hash) pb.Outcome {
	if payload == r.Spend.Payload {
		return pb.Outcome_OUTCOME_CERTIFIED
	}
	return pb.Outcome_OUTCOME_CONFLICT
}
