package flow

import (
	"cmp"
	"time"
)

const (
	// bucketDepth is how much of its rate the bucket saves up. The gateways start to refuse when
	// a quarter of that is left, which takes in what they send before they have heard.
	bucketDepth = time.Second
	// longestBurst is how long more than the usual may be offered before the shorter wait of a flood applies.
	longestBurst = 1500 * time.Millisecond
	// lightLoad is the spends a second that cannot be why a shard is behind, or not for long.
	lightLoad = 8 * minWindow
	// PutOffFor is how long a spend that meets a stall waits to be sent again. Were
	// it short, the copies of a few spends would look like a flood.
	PutOffFor = 500 * time.Millisecond
	// maxShare leaves the leader a sample of what is offered, and with it word of how much.
	maxShare = 0.99
	// tellEvery is how often at most a leader tells what it refuses.
	tellEvery = PulseEvery / 2
)

// bucket deals out the rate, as a token bucket. Spends pay as they arrive, before any costly work.
type bucket struct {
	verdict Verdict
	credit  float64 // weight
	asOf    time.Duration

	refusing  bool // since toldAt
	toldAt    time.Duration
	toldShare float64
	shares    shares
}

func (b *bucket) depth() float64 { return b.verdict.Rate * bucketDepth.Seconds() }

func (b *bucket) fill(v Verdict, now time.Duration) {
	b.verdict = v
	// A burst of costly spends weighs nine times what was paid. All of that debt would
	// keep everyone out long after the work was done, which the wait sees to anyway.
	earned := max(b.credit, -b.depth()) + v.Rate*(now-b.asOf).Seconds()
	b.credit, b.asOf = min(earned, b.depth()), now
}

// Admit returns how many of n spends may come in just now, and why no more may. It charges for them.
// withheld is how many more their gateway has refused for the leader.
func (c *Controller) Admit(gateway, n, withheld int, now time.Duration) (int, Bottleneck) {
	b := &c.bucket
	withheld = b.shares.note(gateway, n, withheld, now)
	allowed := min(max(int(b.credit), 0), n)
	b.credit -= float64(allowed)
	c.demand.note(n+withheld, now)
	runningDry := b.credit <= min(b.depth(), 2*c.usual(now))/4
	// What an outage held up comes in one bunch, and shows in the demand for about as long as the outage was.
	// One late step is no flood, even just after the load has risen.
	noBurst := c.demand.overFor(now) >= longestBurst+c.excuse(now)/timesOutage && now-c.demand.withinAimAt >= surgeAfter
	if withheld > 0 || n > 0 && (runningDry && !c.PutsOff(now) || noBurst && !c.Light(now)) {
		c.gauges.NoteFlood(now)
		b.refusing = true
	}
	return allowed, cmp.Or(b.verdict.Bottleneck, RateSpent)
}

// NoteRefused takes spends that a leader which logs none has refused. They are no flood, but their clients will be back.
// Each counts as an ordinary spend, or those that are logged unpaid as the pause ends would seem to weigh a hundred.
func (c *Controller) NoteRefused(n int, now time.Duration) {
	c.demand.note(n, now)
	c.Settle(n, n, now)
	c.crowd.spends += n
}

// Light reports whether so little is offered that a wait shows a stall, and no overload.
func (c *Controller) Light(now time.Duration) bool { return c.little(c.demand.offered.at(now), now) }

// little reports whether a rate is too low to be why the shard is behind.
func (c *Controller) little(rate float64, now time.Duration) bool {
	return rate < float64(min(lightLoad, c.limits.MaxRate/2)) && !c.gauges.Flooded(now) && c.bucket.verdict.Bottleneck != MemoryShort
}

// PutsOff reports whether spends that may not come in are to be sent again, and not refused. They are while nothing shows
// that the load is too much: it is light, or the shard is untried or catching up. If the wait lasts, their copies make it a flood.
func (c *Controller) PutsOff(now time.Duration) bool {
	crowded := c.crowd.tooBig && c.bucket.verdict.Rate < c.usual(now)
	return c.Light(now) || c.untried(now) || c.gauges.CatchingUp(now) && !c.gauges.Flooded(now) && !crowded
}

// untried reports whether the shard has been so quiet that its usual rate says nothing of its limit. A load
// above the most that it ever takes is too much all the same, and so is any while even those few proofs are late.
func (c *Controller) untried(now time.Duration) bool {
	tooMuch := c.demand.offered.at(now) > float64(c.limits.MaxRate) || c.bucket.verdict.Bottleneck == ProofsBehind
	return c.little(c.gauges.throughput, now) && !tooMuch
}

// Settle gives back what screened spends paid, and charges the weight of those that were
// logged. So forgeries and replays use up nothing, and costly spends use up more.
func (c *Controller) Settle(paid, weight int, now time.Duration) {
	c.bucket.credit += float64(paid - weight)
	c.demand.paid.add(paid, now)
	c.demand.logged.add(weight, now)
}

// Notice is what a leader has to tell about its load.
type Notice struct {
	Gateways  bool    // each is to be told its ShareOf
	Share     float64 // of new spends, that they are to refuse in all
	Followers bool    // they are to be told that spends are being refused
}

// TakeNotice returns what is due to be told. The share is what brings the demand down to
// the rate, so that a refusal costs no hop, and the leader never sees the flood.
func (c *Controller) TakeNotice(now time.Duration) Notice {
	b := &c.bucket
	if now-b.toldAt < tellEvery {
		return Notice{}
	}
	n := Notice{Followers: b.refusing}
	if demand := c.demand.weight(now); c.gauges.Flooded(now) && demand > b.verdict.Aim {
		n.Share = min(1-b.verdict.Aim/demand, maxShare)
	}
	n.Gateways = n.Share > 0 || b.toldShare > 0
	if n.Gateways || n.Followers {
		b.refusing, b.toldAt, b.toldShare = false, now, n.Share
		b.shares.divide(n.Share, now)
	}
	return n
}
