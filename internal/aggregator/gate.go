package aggregator

import (
	"time"

	"keelstone.example/keelstone/internal/wire"
)

const (
	// deadlineRounds is the promise: certified or expired within ten rounds.
	deadlineRounds = 10
	// Admission stops when the oldest waiting entry has this many rounds left.
	safetyRounds = 4

	// costlyWeight is what a bucket that must be read and shown adds to a
	// spend, in ordinary spends. It is the ratio of their witness bytes.
	costlyWeight = 8

	maxBacklog = 1_200_000 // weight that is logged and not yet answered
	maxWaiters = 1_500_000

	defaultMaxRate = 400_000
	// shedLookupRate is the lookups a second that a leader still answers while
	// it turns spends away.
	shedLookupRate = 50_000

	// Admission stops when this many rounds' work waits for a slice to take it.
	queueRounds = 1.5
	// stallRounds is how long the usual traffic may gather behind a log that is late.
	stallRounds = 2
	// recentDecay is what a round leaves of the rate that earlier ones showed.
	recentDecay = 0.8
)

// bottleneck is why a spend is refused as overloaded. It is a metric's label.
type bottleneck string

const (
	screeningBehind bottleneck = "screening"
	readsBehind     bottleneck = "reads"
	logBehind       bottleneck = "log"
	slicesBehind    bottleneck = "slices"
	roundsBehind    bottleneck = "rounds"
	proofsBehind    bottleneck = "proofs"
	rateSpent       bottleneck = "rate"
	memoryShort     bottleneck = "memory"
)

var bottlenecks = []bottleneck{screeningBehind, readsBehind, logBehind, slicesBehind, roundsBehind, proofsBehind, rateSpent, memoryShort}

// gate admits no more than can be certified in time.
type gate struct {
	spends  allowance // of weight
	backlog int
	waiters int

	shedUntil time.Duration // spends were refused as overloaded just before then
	lookups   allowance     // applies until then

	starvedSince time.Duration // memory has been short, with no backlog; 0 if it is not
}

// closed says why the leader logs no spends at all, or zero if it does.
func (a *leader) closed() wire.Reason {
	switch {
	case !a.r.log.Witnessed() || !a.r.rounds.fresh():
		return wire.NoQuorum
	case a.r.room == 0 || a.r.log.Trouble() != nil || a.starved():
		return wire.Full
	}
	return 0
}

// overloaded returns what would make more spends come too fast or too late, if anything.
func (a *leader) overloaded() bottleneck {
	b := a.pastLimits()
	if b != "" {
		a.gate.shedUntil = a.env.Elapsed() + time.Second
	}
	return b
}

// shedding reports whether spends were refused as overloaded just now.
func (a *leader) shedding() bool { return a.env.Elapsed() < a.gate.shedUntil }

// shedsLookups reports whether n lookups must give way to spends.
func (a *leader) shedsLookups(n int) bool {
	g, now := &a.gate, a.env.Elapsed()
	if !a.shedding() {
		return false
	}
	if g.lookups.credit(now) <= 0 {
		return true
	}
	g.lookups.charge(now, n)
	return false
}

func (a *leader) pastLimits() bottleneck {
	g, now, round := &a.gate, a.env.Elapsed(), a.env.Network.RoundLength
	waiting := a.ledger.prover.deliveries
	switch {
	// Proofs that wait five rounds need a disk read each, and then never catch up.
	case len(waiting) > 0 && now-waiting[0].since > round:
		return proofsBehind
	case a.lagging() || a.nearDeadline():
		return roundsBehind
	case a.floodsLog():
		return logBehind
	case a.queued()+weigh(a.proposed) > a.queueLimit():
		return slicesBehind
	case g.spends.credit(now) <= 0:
		return rateSpent
	case g.backlog >= a.r.room || g.waiters >= maxWaiters || a.strained():
		return memoryShort
	}
	return ""
}

// floodsLog reports whether the log is late with over a usual round's work. A link
// that is full of log entries carries no steps, so the slices learn of it too late.
func (a *leader) floodsLog() bool {
	if weigh(a.proposed) <= a.r.recent*a.env.Network.RoundLength.Seconds()+minWindow {
		return false
	}
	late := a.env.Elapsed() - a.proposed[0].born
	return late > a.window.allowed() && !a.stalled(late)
}

// stalled reports whether a late log is no sign of overload: the leader has not
// been overloaded lately, and no more spends have gathered than usually come.
func (a *leader) stalled(late time.Duration) bool {
	round, spends := a.env.Network.RoundLength, 0
	if until := a.gate.shedUntil; until != 0 && a.env.Elapsed() < until+deadlineRounds*round {
		return false
	}
	for _, e := range a.proposed {
		spends += len(e.leaves)
	}
	return float64(spends) <= a.r.recent*(round+min(late, stallRounds*round)).Seconds()
}

// nearDeadline reports whether the oldest waiting spends have few rounds left.
func (a *leader) nearDeadline() bool {
	for _, e := range a.ledger.tail.entries {
		if len(e.leaves) > 0 && !e.resolved {
			return e.deadline <= a.ledger.round()+safetyRounds
		}
	}
	return false
}

// queueLimit is the weight that may wait for a slice. It always allows a step,
// since only steps can show that the rate has recovered.
func (a *leader) queueLimit() float64 {
	return max(a.window.rate(a.env.Elapsed())*a.env.Network.RoundLength.Seconds()*queueRounds, 2*minWindow)
}

// queued is the weight that is marked, and that no slice has taken.
func (a *leader) queued() float64 {
	t := &a.ledger.tail
	_, cut := a.ledger.top()
	return weigh(t.between(cut.Index, t.end()))
}

func weigh(entries []*entry) (weight float64) {
	for _, e := range entries {
		if !e.resolved {
			weight += float64(e.weight())
		}
	}
	return weight
}

// noteRound takes the size of each round that is applied.
func (r *Replica) noteRound(leaves int) {
	r.recent = max(float64(leaves)/r.env.Network.RoundLength.Seconds(), recentDecay*r.recent)
}
