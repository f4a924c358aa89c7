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
)

// demand is what clients offer the shard, counting what the gateways refuse for it.
type demand struct {
	offered, justOffered recent // spends; the latter by a clock that runs quicker
	paid, logged         recent // spends that were let in, and the weight that came of them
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

func (d *demand) review(usual float64, now time.Duration) {
	if d.each(now)*d.offered.at(now) <= overUsual*usual {
		d.overSince = 0
		return
	}
	d.overSince = cmp.Or(d.overSince, now)
}

// Saturated reports whether the shard is offered clearly more than it has lately served.
// Its work is then late because of the load, and another leader would do no better.
func (c *Controller) Saturated(now time.Duration) bool {
	return c.demand.overSince != 0 && now-c.demand.overSince >= overFor
}
