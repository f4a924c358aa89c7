package flow

import (
	"cmp"
	"time"
)

const (
	// A shard is saturated once it has been offered overUsual times what it has
	// lately served, for overFor. Spends that reach a stalled leader in one bunch do not last that long.
	overUsual = 1.2
	overFor   = 3 * PulseEvery
	// quicker is how much faster than other averages the one behind the gateways' share follows the demand.
	quicker = 4
	// slower is how much more slowly what was served is forgotten.
	slower = 30
)

// demand is what clients offer the shard, counting what the gateways refuse for it.
type demand struct {
	offered, justOffered recent // spends; the latter by a clock that runs quicker
	paid, logged         recent // spends that were let in, and the weight that came of them
	served               recent // the most that was both offered and got through, by a clock that runs slower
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

// review takes the weight a second that the shard is getting through.
func (d *demand) review(usual float64, now time.Duration) {
	offered := d.each(now) * d.offered.at(now)
	d.served = recent{max(d.served.at(now/slower), min(offered, usual)), now / slower}
	if offered <= overUsual*max(d.served.amount, usual) {
		d.overSince = 0
		return
	}
	d.overSince = cmp.Or(d.overSince, now)
}

// Saturated reports whether the shard is short of capacity because it is offered clearly more than it
// has lately served. Another leader would then do no better. One that sickens under the usual load is not saturated.
func (c *Controller) Saturated(now time.Duration) bool {
	over := c.demand.overSince != 0 && now-c.demand.overSince >= overFor
	short := c.bucket.verdict.Bottleneck != NoBottleneck || c.gauges.Flooded(now)
	return over && short || c.bucket.toldShare > 0
}
