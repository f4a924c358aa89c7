package flow

import (
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
)

// othersOver is the least time over which the other shards' load is measured: one round, or a few short ones.
const othersOver = 750 * time.Millisecond

// others is what the other shards get through, as the headers of rounds show it. It is a yardstick
// for a load that this shard has never carried: if they keep up with as much, a healthy leader would.
type others struct {
	each float64 // spends a second, for the average one

	next   uint64    // the round that is expected
	since  time.Time // when the measurement began, by the headers
	leaves uint64    // in the whole tree then, and this shard's since
}

// NoteOthers takes each round that is applied, with the leaves that it added to this shard.
func (g *Gauges) NoteOthers(round chain.Block, own int) {
	o, h := &g.others, round.Header
	follows, at := h.Round == o.next && o.next > 0, time.UnixMilli(h.Time)
	o.next, o.leaves = h.Round+1, o.leaves+uint64(own)
	switch took := at.Sub(o.since); {
	case !follows || len(round.Cut) < 2:
		o.each = 0
	case took < othersOver:
		return
	default:
		o.each = float64(h.Leaves-o.leaves) / float64(len(round.Cut)-1) / took.Seconds()
	}
	o.since, o.leaves = at, h.Leaves
}

// Ordinary reports whether the shard is offered not much more than the others get through. Forgeries and costly
// spends count. So do the repeats that a slow leader causes, which the margin allows for.
func (c *Controller) Ordinary(now time.Duration) bool {
	return max(c.demand.each(now), 1)*c.demand.offered.at(now) < raisedLoad*c.gauges.others.each
}
