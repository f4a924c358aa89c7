package access

import (
	"math"
	"time"

	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// MaxLookups returns how many lookups the caller can ever be granted at once.
func (c *Caller) MaxLookups() int {
	l, most := c.limits.Load(), math.MaxInt
	for _, limiter := range []*rate.Limiter{l.own.rate, l.shared.rate} {
		if limiter != nil {
			most = min(most, limiter.Burst())
		}
	}
	return most
}

// AdmitLookups counts n lookups, or none of them and says how long to wait. A bundle
// needs them all, so to grant some would empty the caller's bucket at every retry.
// If the caller can afford them, it asks findRoom, whose refusal costs the caller nothing.
func (c *Caller) AdmitLookups(n int, findRoom func() *pb.Failure) *pb.Failure {
	l, now := c.limits.Load(), time.Now()
	if l.own.rate == nil && !l.revoked {
		return findRoom()
	}
	if l.revoked {
		return c.refuseN(l.unauthorized, n)
	}
	sharedWait := waitFor(l.shared.rate, n, now)
	if ownWait := waitFor(l.own.rate, n, now); ownWait > 0 {
		c.countOwnLimit("rate")
		return c.refuseN(overRateFor(max(ownWait, sharedWait)), n)
	}
	if sharedWait > 0 {
		limitedTotal.WithLabelValues(l.holder, "rate").Inc()
		return overRateFor(sharedWait)
	}
	if why := findRoom(); why != nil {
		return why
	}
	own := l.own.rate.ReserveN(now, n)
	if own.DelayFrom(now) > 0 || (l.shared.rate != nil && !l.shared.rate.AllowN(now, n)) {
		own.CancelAt(now) // another call took them meanwhile
		return OverRate
	}
	return nil
}

// waitFor returns the seconds until a limiter holds n tokens. A nil one always does.
func waitFor(l *rate.Limiter, n int, now time.Time) float64 {
	if l == nil {
		return 0
	}
	missing := float64(n) - l.TokensAt(now)
	if missing <= 0 {
		return 0
	}
	return missing / float64(l.Limit())
}

func overRateFor(seconds float64) *pb.Failure {
	return dispatch.Refusal(OverRate.Refusal, uint32(math.Ceil(1000*min(seconds, secondsADay))), OverRate.Message)
}
