package prove

import (
	"time"

	"keelstone.example/keelstone/internal/shard/answer"
)

const (
	// A round's proofs go out oldest spend first, at this pace. The youngest
	// have most of a round in hand, so only the first need to hurry, and the
	// gateways never get a whole round at once.
	proofInterval = 2 * time.Microsecond
	paceSlack     = 4 * time.Millisecond
	maxDeliveries = 4 // jobs at once
)

// deliveries is the queue of decided entries whose proofs are owed.
type deliveries struct {
	waiting []delivery
	running int
	due     time.Duration // of the next
	resting bool          // a timer will start it
	// lag is how long after it was logged the entry was decided that found the queue empty.
	lag time.Duration
}

// add queues a delivery, and sets the time from which it counts as waiting. That is
// at once for a round's worth of spends. But a late committee certifies several
// seconds' spends together, which is no overload: their proofs are in time as long
// as they go out as fast as the spends came in.
func (q *deliveries) add(d delivery, logged, now, round time.Duration) {
	if len(q.waiting) == 0 {
		q.lag = now - logged
	}
	d.since = max(now, logged+q.lag-round)
	q.waiting = append(q.waiting, d)
}

func (q *deliveries) wait(now time.Duration) time.Duration {
	if len(q.waiting) == 0 {
		return 0
	}
	return max(now-q.waiting[0].since, 0)
}

type delivery struct {
	asks  func() []answer.Ask
	done  func()
	since time.Duration
}

// Deliver queues the proofs of an entry that was logged at some time. When its turn
// comes it calls asks for those who then wait, answers them, and calls done.
func (p *Prover) Deliver(logged time.Duration, asks func() []answer.Ask, done func()) {
	p.deliveries.add(delivery{asks: asks, done: done}, logged, p.env.Elapsed(), p.env.Network.RoundLength)
	p.pace()
}

// ProofWait returns how long the oldest delivery has waited for its turn.
func (p *Prover) ProofWait() time.Duration { return p.deliveries.wait(p.env.Elapsed()) }

func (p *Prover) pace() {
	q := &p.deliveries
	for len(q.waiting) > 0 && q.running < maxDeliveries && p.ledger.Loaded() && !q.resting {
		now := p.env.Elapsed()
		if q.due > now+paceSlack || p.cfg.Outlet.Congested(len(p.env.Roster().Gateways())) {
			q.resting = true
			p.ledger.After(paceSlack, func() {
				q.resting = false
				p.pace()
			})
			return
		}
		d := q.waiting[0]
		q.waiting[0], q.waiting = delivery{}, q.waiting[1:]
		asks := d.asks()
		q.due = max(q.due, now-4*paceSlack) + time.Duration(len(asks))*proofInterval
		q.running++
		p.prove(asks, func() {
			q.running--
			p.pace()
			d.done()
		})
	}
}
