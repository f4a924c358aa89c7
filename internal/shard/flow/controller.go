package flow

import (
	"cmp"
	"math"
	"time"
)

// Controller is the state of a leader's rules for one term.
type Controller struct {
	limits Limits
	round  time.Duration
	gauges *Gauges
	began  time.Duration

	Screening Screening
	bucket    bucket
	demand    demand
	crowd     crowd
	marking   marking
	window    window
	schedule  schedule

	atEase   bool          // see AtEase
	wait     time.Duration // see Wait
	silentAt time.Duration // five seats last were
	behindAt time.Duration // a stage last was
	queuedAt time.Duration // most of a round's usual spends last waited for a step
}

// NewController returns the controller of a term that has just begun.
func NewController(limits Limits, roundLength time.Duration, gauges *Gauges, now time.Duration) *Controller {
	limits.MaxRate = cmp.Or(limits.MaxRate, defaultMaxRate)
	limits.MinStep = cmp.Or(limits.MinStep, defaultMinStep)
	limits.MaxSlice = cmp.Or(limits.MaxSlice, defaultMaxSlice)
	c := &Controller{
		began: now, limits: limits, round: roundLength, gauges: gauges,
		window:   window{rate: max(firstRate, 2*gauges.throughput)},
		schedule: schedule{hurry: true},
	}
	if gauges.Flooded(now) { // what the shard got through is then no guess, but its limit
		c.window.rate, c.behindAt = c.usual(now), now
	}
	return c
}

// usual is the weight a second that the shard has lately been seen to get through.
func (c *Controller) usual(now time.Duration) float64 {
	return max(c.gauges.throughput, c.window.attested.at(now), minWindow)
}

// recent is an amount of which each second leaves a share of 1/e. A steady flow
// into it makes it that flow's amount a second.
type recent struct {
	amount float64
	asOf   time.Duration
}

func (r recent) at(now time.Duration) float64 { return r.amount * math.Exp((r.asOf - now).Seconds()) }

func (r *recent) add(amount int, now time.Duration) { *r = recent{r.at(now) + float64(amount), now} }
