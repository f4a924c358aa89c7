package flow

import (
	"cmp"
	"time"
)

const (
	// A shard is saturated once it has been offered overUsual times what it has
	// lately served, for surgeAfter. Spends that reach a stalled leader in one bunch do not last that long.
	overUsual  = 1.2
	surgeAfter = 3 * PulseEvery
	// keptUpFor is how long no stage may be behind before a higher load counts as served.
	keptUpFor = time.Second
	// quicker is how much faster than other averages the one behind the gateways' share follows the demand.
	quicker = 4
	// slower is how much more slowly what was served is forgotten.
	slower = 30
)

// demand is what clients offer the shard, counting what the gateways refuse for it.
type demand struct {
	offered, justOffered recent        // spends; the latter by a clock that runs quicker
	paid, logged         recent        // spends that were let in, and the weight that came of them
	served               recent        // the most that was both offered and got through, by a clock that runs slower
	hiddenUntil          time.Duration // a gateway refuses an unknown part of it
	withinAimAt          time.Duration // it last was no more than admission aims for
	overSince            time.Duration
}

func (d *demand) note(spends int, now time.Duration) {
	d.offered.add(spends, now)
	d.justOffered.add(quicker*spends, quicker*now)
}

// weight is what the spends that are offered would add to the log, a second.
func (d *demand) weight(now time.Duration) float64 {
	return d.each(now) * max(d.justOffered.at(quicker*now), d.offered.at(now))
}

// each is the weight that an offered spend has lately come to. Retries and forgeries have none.
func (d *demand) each(now time.Duration) float64 {
	return (d.logged.at(now) + 1) / (d.paid.at(now) + 1)
}

// reviewDemand notes whether clearly more is offered than was lately served. A shard can attest more
// than it can see through, for a moment. So a rise counts as served only once it has been kept up with for a while.
func (c *Controller) reviewDemand(now time.Duration) {
	d := &c.demand
	offered := d.each(now) * d.offered.at(now)
	if d.overSince == 0 || now-max(d.overSince, c.behindAt) >= keptUpFor {
		d.served = recent{max(d.served.at(now/slower), min(offered, c.usual(now))), now / slower}
	}
	if d.weight(now) <= c.bucket.verdict.Aim {
		d.withinAimAt = now
	}
	if offered <= overUsual*max(d.served.amount, c.gauges.throughput, minWindow) {
		d.overSince = 0
		return
	}
	d.overSince = cmp.Or(d.overSince, now)
}

// overFor is how long clearly more has been offered than was lately served.
func (d *demand) overFor(now time.Duration) time.Duration {
	if d.overSince == 0 {
		return 0
	}
	return now - d.overSince
}

// NoteFullGateway takes a gateway's word that it is refusing spends. Its clients then hold back, and a surge looks like a steady load.
func (c *Controller) NoteFullGateway(now time.Duration) {
	c.demand.hiddenUntil = now + floodMemory
	if c.gauges.surge.lasts(now) { // one gateway's word begins none
		c.gauges.noteRefusal(now)
	}
}

// Saturated reports whether the load is why the shard is short of capacity, so that another leader would
// do no better. Either the load has risen, or spends are refused though about the usual gets through.
// A leader that sickens under the usual load is not saturated, though its refusals and their retries soon look like
// a flood. That shows in its rounds, which hold clearly less than they have over the last minute.
func (c *Controller) Saturated(now time.Duration) bool {
	if c.gauges.latest < fallenLoad*c.gauges.lasting {
		return false
	}
	flooded := c.gauges.Flooded(now) || now < c.demand.hiddenUntil
	short := flooded || c.bucket.verdict.Bottleneck != NoBottleneck
	return c.gauges.Raised() || short && c.demand.overFor(now) >= surgeAfter || flooded && 2*c.window.attested.at(now) >= c.usual(now)
}

// GetsLittleThrough reports whether recent rounds held a light load, whatever was offered.
func (c *Controller) GetsLittleThrough() bool { return c.gauges.throughput < lightLoad }
