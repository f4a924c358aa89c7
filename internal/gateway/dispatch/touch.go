package dispatch

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A gateway to which no rounds come cannot tell from that alone whether they are paused, or
// go on without it. Only in the first case is its newest round still the network's. So it says
// that something is absent (a spend, or a round) only while it is in touch.

// InTouch reports whether the gateway would have heard of a later round than its newest:
// a round has just come, or it hears nodes without which none can be certified, and they have none.
func (v *View) InTouch() bool {
	tip := v.Chain.Tip()
	if tip.Cut != nil && v.host.Elapsed()-tip.since < downAfter {
		return true
	}
	var certifiers, sequencers int
	for _, r := range v.Nodes.Live(func(r *Report) bool { return r.Round <= tip.Newest.Round() }) {
		switch {
		case r.Node.Role == roster.Certifier:
			certifiers++
		case r.Node.Role == roster.Aggregator && r.Node.Shard == 0:
			sequencers++
		}
	}
	return certifiers > proof.CommitteeSize-proof.Quorum || v.isMajority(sequencers, 0)
}

func (v *View) isMajority(replicas int, shard uint16) bool {
	return 2*replicas > len(v.roster.Load().Replicas(shard))
}

// stillLeads reports whether most of a shard's replicas are heard, so that no other is likely to lead. A leader
// that is cut off goes on for a moment, and knows nothing of the spends that its successor takes.
func (d *Dispatcher) stillLeads(rt *route) bool {
	if rt.countedAt != d.now { // refusals come in batches
		rt.countedAt, rt.followed = d.now, d.view.isMajority(len(rt.readers), rt.shard)
	}
	return rt.followed
}

// mayBeOvertaken reports whether a proof shows a state unspent in a round that may not be the newest.
func (d *Dispatcher) mayBeOvertaken(id proof.Hash, proved Reply) bool {
	if d.inTouch || d.view.InTouch() {
		return false
	}
	state, err := proved.Evidence.State(id, proved.Proof, proof.Freshness{MaxAge: proof.AnyAge})
	return err != nil || !state.Spent
}
