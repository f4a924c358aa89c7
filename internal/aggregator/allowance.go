package aggregator

import (
	"time"

	"golang.org/x/time/rate"
)

// allowance is a token bucket on the loop's clock. It holds half a second's
// worth, which is about the backlog that a new leader meets.
type allowance struct{ limiter *rate.Limiter }

func newAllowance(perSecond int) allowance {
	return allowance{rate.NewLimiter(rate.Limit(perSecond), max(perSecond/2, 1))}
}

func (a allowance) credit(now time.Duration) float64 { return a.limiter.TokensAt(instant(now)) }

// charge may overdraw.
func (a allowance) charge(now time.Duration, n int) {
	a.limiter.ReserveN(instant(now), min(n, a.limiter.Burst()))
}

func instant(elapsed time.Duration) time.Time { return time.Unix(0, int64(elapsed)) }
