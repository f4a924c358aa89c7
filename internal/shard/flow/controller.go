package flow

import (
	"cmp"
	"time"
)

// recentDecay is what a round leaves of the rate that earlier ones showed.
const recentDecay = 0.8

// Traffic remembers about the most leaves a second that a recent round held. It
// outlives terms, so that a new leader knows what is usual.
type Traffic struct{ perSecond float64 }

// Note takes the size of each round that is applied.
func (t *Traffic) Note(leaves int, roundLength time.Duration) {
	t.perSecond = max(float64(leaves)/roundLength.Seconds(), recentDecay*t.perSecond)
}

// Controller is the state of the rules for one term.
type Controller struct {
	limits  Limits
	round   time.Duration
	traffic *Traffic

	Screening  Screening
	gate       gate
	window     window
	stragglers stragglers
	schedule   schedule
	reach      reach
}

// NewController returns the controller of a term that has just begun.
func NewController(limits Limits, roundLength time.Duration, traffic *Traffic) *Controller {
	limits.MaxRate = cmp.Or(limits.MaxRate, defaultMaxRate)
	limits.MinStep = cmp.Or(limits.MinStep, defaultMinStep)
	return &Controller{
		limits: limits, round: roundLength, traffic: traffic, window: newWindow(traffic.perSecond),
		gate: gate{spends: newAllowance(limits.MaxRate, spendBurst), lookups: newAllowance(shedLookupRate, lookupBurst)},
	}
}

// Rate is the most that the leader expects to certify a second.
func (c *Controller) Rate(now time.Duration) float64 {
	return min(c.window.rate(now), float64(c.limits.MaxRate))
}
