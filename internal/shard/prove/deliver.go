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
}

type delivery struct {
	asks  func() []answer.Ask
	done  func()
	since time.Duration
}

// Deliver queues the proofs of one entry. When its turn comes it calls asks for
// those who then wait, answers them, and calls done.
func (p *Prover) Deliver(asks func() []answer.Ask, done func()) {
	p.deliveries.waiting = append(p.deliveries.waiting, delivery{asks, done, p.env.Elapsed()})
	p.pace()
}

// ProofWait returns how long the oldest delivery has waited for its turn.
func (p *Prover) ProofWait() time.Duration {
	if len(p.deliveries.waiting) == 0 {
		return 0
	}
	return p.env.Elapsed() - p.deliveries.waiting[0].since
}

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
