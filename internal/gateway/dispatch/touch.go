package dispatch

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A gateway to which no rounds come cannot tell from that alone whether they are paused, or
// go on without it. Only in the first case is its newest round still the network's. So it says
// that something is absent (a spend, or a round) only while it is in touch.
//
// That a message has just come says nothing of its age, as a full link delivers everything late.
// So only answers to the gateway's own polls count, and each counts from when it was asked for.

// InTouch reports whether the gateway would have heard of a later round than its newest.
func (v *View) InTouch() bool { return v.inTouchWithin(downAfter) }

// CutOff reports whether it has been out of touch for as long as it takes to call rounds paused.
func (v *View) CutOff() bool { return !v.inTouchWithin(v.Chain.pausedAfter) }

// inTouchWithin reports whether nodes that were polled that lately had no later round. They must be
// nodes without which none can be certified, or a sequencer that is shown to be at work by a new round.
func (v *View) inTouchWithin(span time.Duration) bool {
	tip, now := v.Chain.Tip(), v.host.Elapsed()
	var certifiers, sequencers int
	for _, r := range v.Nodes.level(tip.Newest.Round(), now-span) {
		switch {
		case r.Node.Role == roster.Certifier:
			certifiers++
		case r.Leader && tip.Cut != nil && now-tip.since < span:
			return true
		default:
			sequencers++
		}
	}
	return certifiers > proof.CommitteeSize-proof.Quorum || v.isMajority(sequencers, 0)
}

// poll answers each status of a certifier or a replica of shard 0.
func (v *View) poll(node roster.Node) {
	if node.Role == roster.Certifier || node.Role == roster.Aggregator && node.Shard == 0 {
		v.host.Send(node.Name, &wire.Poll{Asked: v.host.Elapsed()})
	}
}

// polls is what a node's answers have shown. A zero time is none.
type polls struct {
	levelAt Instant         // the gateway has every round that the node had then
	ahead   wire.PollAnswer // the first since then, if it named a round that had yet to come
}

// reach notes that the gateway has a round.
func (p *polls) reach(round uint64) {
	if p.ahead.Asked != 0 && p.ahead.Round <= round {
		*p = polls{levelAt: p.ahead.Asked}
	}
}

func (n *Nodes) notePoll(name string, answer wire.PollAnswer, newest uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.reports[name]
	if r == nil || answer.Asked > n.clock.Elapsed() { // an earlier process asked
		return
	}
	r.polls.reach(newest)
	if r.polls.ahead.Asked == 0 || answer.Round < r.polls.ahead.Round {
		r.polls.ahead = answer
	}
}

// level returns the nodes that had no round after newest when they were polled, later than since.
func (n *Nodes) level(newest uint64, since Instant) (reports []Report) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range n.reports {
		r.polls.reach(newest)
		if r.polls.levelAt != 0 && r.polls.levelAt > since {
			reports = append(reports, *r)
		}
	}
	return reports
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

func (d *Dispatcher) checkTouch() {
	was := d.inTouch
	d.inTouch = d.view.InTouch()
	if !was {
		d.backAt = d.view.Chain.Tip().Newest.Round()
	}
}

// mayBeOvertaken reports whether a proof shows a state unspent in a round that may not be the newest.
func (d *Dispatcher) mayBeOvertaken(id proof.Hash, proved Reply) bool {
	if !d.inTouch {
		d.checkTouch()
	}
	if d.inTouch && proved.Evidence.Round() >= d.backAt { // a lookup that left before then may bring an older one
		return false
	}
	state, err := proved.Evidence.State(id, proved.Proof, proof.Freshness{MaxAge: proof.AnyAge})
	return err != nil || !state.Spent
}
