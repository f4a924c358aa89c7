package access

import (
	"time"

	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// triesPerRequest is how often the SDKs, which try twice a second for 15 s, bring one request to a gateway during an outage.
const triesPerRequest = 32

// refund gives back what a request took if an outage refused it. The client is told to send it again,
// and those tries would otherwise use up the limits of its requests to the shards that are sound.
// The rate is given back only so often, or it would not bound a flood that is aimed at a dead shard.
func (c *Caller) refund(r *dispatch.Reply) {
	l := c.limits.Load()
	if r.Failure.GetRefusal() != pb.Refusal_REFUSAL_NO_QUORUM || l.own.rate == nil {
		return
	}
	now := time.Now()
	if !r.Lookup {
		giveBack(l.own.quota, now)
		giveBack(l.shared.quota, now)
	}
	if !r.Unreachable() {
		return
	}
	refunds := retune(c.refunds.Load(), triesPerRequest*float64(l.own.rate.Limit()), triesPerRequest*l.own.rate.Burst())
	c.refunds.Store(refunds)
	if refunds.AllowN(now, 1) {
		giveBack(l.own.rate, now)
		giveBack(l.shared.rate, now)
	}
}

// giveBack takes minus one token. The limiter still never holds more than its burst.
func giveBack(l *rate.Limiter, now time.Time) {
	if l != nil {
		l.AllowN(now, -1)
	}
}
