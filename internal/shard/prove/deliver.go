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
	// Small entries share a job, and a message to each gateway, until they have this many proofs.
	sharedProofs = 1024
	// The oldest entries are shared out instead, so many proofs to a job. All cores then work on the spends that have waited longest.
	urgentProofs = sharedProofs / 4
	// Far shards' proofs reach a gateway up to a round trip after near ones'. So the young
	// wait for that long, up to maxHeadStart, or the far shards' oldest would queue behind them.
	maxHeadStart = 40 * time.Millisecond
)

// deliveries is the queue of decided entries whose proofs are owed.
type deliveries struct {
	waiting []delivery
	running int
	due     time.Duration // of the next
	resting bool          // a timer will start it
	// lag is how long after it was logged the entry was decided that found the queue empty.
	lag time.Duration
	// first is when the entry was logged that found no delivery under way, and began when it was decided.
	first, began time.Duration
}

// add queues a delivery, and sets the time from which it counts as waiting. That is
// at once for a round's worth of spends. But a late committee certifies several
// seconds' spends together, which is no overload: their proofs are in time as long
// as they go out as fast as the spends came in.
func (q *deliveries) add(d delivery, logged, now, round time.Duration) {
	if len(q.waiting) == 0 {
		q.lag = now - logged
	}
	if len(q.waiting)+q.running == 0 {
		q.first, q.began = logged, now
	}
	d.since = max(now, logged+q.lag-round)
	d.oldest = logged-q.first <= round/8
	d.young = !d.oldest && now-logged < round
	d.relaxed = logged-q.first > round/3 // further than any two beats are apart
	q.waiting = append(q.waiting, d)
}

// take removes the next job's work: a part of one of the oldest deliveries, or else a whole one.
// If its spends have time in hand, it takes those after it too, up to sharedProofs.
func (q *deliveries) take() (asks []answer.Ask, done []func()) {
	for more := true; more; {
		d := q.waiting[0]
		own := d.left
		if own == nil {
			own = d.asks()
		}
		if d.oldest && len(own) > urgentProofs {
			q.waiting[0].left = own[urgentProofs:]
			return append(asks, own[:urgentProofs]...), done
		}
		q.waiting[0], q.waiting = delivery{}, q.waiting[1:]
		if len(asks) == 0 {
			asks = own
		} else {
			asks = append(asks, own...)
		}
		done = append(done, d.done)
		more = d.relaxed && len(asks) < sharedProofs && len(q.waiting) > 0
	}
	return asks, done
}

func (q *deliveries) wait(now time.Duration) time.Duration {
	if len(q.waiting) == 0 {
		return 0
	}
	return max(now-q.waiting[0].since, 0)
}

type delivery struct {
	asks  func() []answer.Ask
	left  []answer.Ask // of those that asks has returned
	done  func()
	since time.Duration
	// oldest says that it was logged about as early as the queue's first, and young that it was not, nor a round ago.
	oldest, young bool
	// relaxed says that its spends are much younger than the queue's first, whose wait is the longest.
	relaxed bool
}

// Deliver queues the proofs of an entry that was logged at some time. When its turn
// comes it calls asks for those who then wait, answers them, and calls done.
func (p *Prover) Deliver(logged time.Duration, asks func() []answer.Ask, done func()) {
	p.deliveries.add(delivery{asks: asks, done: done}, logged, p.env.Elapsed(), p.env.Network.RoundLength)
	// One that has time in hand waits for the rest of its round's, until a job ends.
	if q := &p.deliveries; q.running == 0 || !q.waiting[0].relaxed {
		p.pace()
	}
}

// ProofWait returns how long the oldest delivery has waited for its turn.
func (p *Prover) ProofWait() time.Duration { return p.deliveries.wait(p.env.Elapsed()) }

func (p *Prover) pace() {
	q := &p.deliveries
	for len(q.waiting) > 0 && q.running < maxDeliveries && p.ledger.Loaded() && !q.resting {
		now := p.env.Elapsed()
		givesWay := q.waiting[0].young && now+paceSlack < q.began+min(p.cfg.Distance(), maxHeadStart)
		if q.due > now+paceSlack || givesWay || p.cfg.Outlet.Congested(len(p.env.Roster().Gateways())) {
			q.resting = true
			p.ledger.After(paceSlack, func() {
				q.resting = false
				p.pace()
			})
			return
		}
		asks, done := q.take()
		q.due = max(q.due, now-4*paceSlack) + time.Duration(len(asks))*proofInterval
		q.running++
		p.prove(asks, func() {
			q.running--
			p.pace()
			for _, f := range done {
				f()
			}
		})
	}
}
