package flow

import (
	"time"

	"golang.org/x/time/rate"
)

// How much an allowance holds. A client that is refused comes back a second or
// more later, so with less for spends, a backlog would not get the whole rate.
const (
	spendBurst  = 2 * time.Second
	lookupBurst = time.Second / 2
)

// allowance is a token bucket on the loop's clock.
type allowance struct{ limiter *rate.Limiter }

func newAllowance(perSecond int, burst time.Duration) allowance {
	return allowance{rate.NewLimiter(rate.Limit(perSecond), max(int(float64(perSecond)*burst.Seconds()), 1))}
}

func (a allowance) credit(now time.Duration) float64 { return a.limiter.TokensAt(instant(now)) }

// charge may overdraw.
func (a allowance) charge(now time.Duration, n int) {
	a.limiter.ReserveN(instant(now), min(n, a.limiter.Burst()))
}

func instant(elapsed time.Duration) time.Time { return time.Unix(0, int64(elapsed)) }
