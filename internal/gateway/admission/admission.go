// Package admission decides how much of what is offered a gateway takes on.
//
// The [Controller] has one rule: admit what was finished in a recent round, scaled
// by how far the slowest stage is from its limit. Reacting to queues alone would
// come too late, as most of a spend's cost falls due a round after it is admitted.
//
// It reads no clock and starts no goroutine. The gateway measures the [Signs].
package admission

import (
	"math"
	"slices"
	"time"
)

// Signs are how far behind a gateway is at each stage, and what it has got done.
type Signs struct {
	// Requests is how long the oldest bytes from a client have waited for a core.
	Requests time.Duration
	// Link is how long even the quickest answer from any shard takes. One slow
	// shard does not show in it, but the gateway's own full link does.
	Link time.Duration
	// Answers is how long the oldest answer from a shard has waited to be passed on.
	Answers time.Duration
	// Memory is the share in use of the room for requests.
	Memory float64
	// ShardsRefuse is whether a shard has just refused a request for overload.
	ShardsRefuse bool
	// Finished counts the requests that have ever had their final answer.
	Finished int64
}

// Work is processor time on a fast machine. Only the first rate rests on its being
// right, as later ones are measured in the same unit.
type Work = time.Duration

// What a request costs.
const (
	Call      Work = 90 * time.Microsecond
	Streamed  Work = 5 * time.Microsecond
	Handshake Work = 250 * time.Microsecond
)

// Verdict is what becomes of a request.
type Verdict uint8

// The verdicts.
const (
	Admitted Verdict = iota
	Busy             // there is no room
	Wasteful         // there would be for an ordinary caller
)

const (
	// maxRequestWait is short, as probes and refusals wait as long.
	maxRequestWait = 250 * time.Millisecond
	// Work may be admitted maxBurst ahead of the rate, and at twice as far none is.
	maxBurst = 100 * time.Millisecond
	// damping is below 1, since a change of rate shows only a round later.
	damping = 0.6
	// Below calmStrain, what was finished says little of what could have been.
	calmStrain = 0.75
	// How fast the rate may change, as a share of itself in a round.
	maxFall, maxRise = 1.0, 0.25
	// samples is how many signs cover a round.
	samples = 20
)

// Controller gives the rate, and holds requests to it. It is not safe for concurrent use.
type Controller struct {
	cores  float64
	window time.Duration // a round, but at least a second

	// rate is the work admitted in a unit of time, and so is about a number of cores.
	rate float64
	// paidUntil is when the work admitted so far would end, at that rate.
	paidUntil time.Duration
	meanWork  float64 // of recent requests

	recent [samples]Signs // newest last
	// finished holds the rate at which work was finished in the round up to each of the last signs.
	finished [2 * samples]float64
}

// New returns a controller that starts by admitting what fast cores could serve.
func New(cores int, round time.Duration) *Controller {
	return &Controller{cores: float64(cores), window: max(round, time.Second), rate: float64(cores), meanWork: float64(Call), paidUntil: math.MinInt64 / 2}
}

// Interval is how often to call Observe.
func (c *Controller) Interval() time.Duration { return c.window / samples }

// Rate returns the work that is admitted, as a share of what fast cores could serve.
func (c *Controller) Rate() float64 { return c.rate / c.cores }

// Observe takes the newest signs, and sets the rate.
func (c *Controller) Observe(s Signs) {
	requests := s.Finished - c.recent[0].Finished
	copy(c.recent[:], c.recent[1:])
	c.recent[samples-1] = s

	copy(c.finished[:], c.finished[1:])
	c.finished[len(c.finished)-1] = float64(requests) * c.meanWork / float64(c.window)
	// The best of them, since a late round leaves a gap that is not the gateway's doing.
	finished := slices.Max(c.finished[:])
	strain := c.strain()
	aim := finished / math.Pow(max(strain, 0.1), damping)
	if strain < calmStrain {
		aim = max(aim, c.rate, c.cores)
	}
	aim = min(max(aim, c.cores/64), max(c.cores, 1.25*finished))
	c.rate = min(max(aim, c.rate*(1-maxFall/samples)), c.rate*(1+maxRise/samples))
}

// strain is that of the stage which has been furthest behind for the last round. At 1, it just keeps up.
func (c *Controller) strain() float64 {
	var requests, answers time.Duration
	for i, s := range c.recent {
		requests += s.Requests / samples
		if i > 0 { // a queue that is gone by the next sign came from a stall, not from the load
			answers = max(answers, min(s.Answers, c.recent[i-1].Answers+c.Interval()))
		}
	}
	// Proofs come all at once, so a gateway that is fully used needs a round to pass them on.
	return max(
		float64(requests)/float64(maxRequestWait),
		float64(c.recent[samples-1].Link)/float64(c.window/2),
		float64(answers)/float64(c.window),
	)
}

// backlog is how far ahead of the rate work has been admitted, from 0 to 2.
func (c *Controller) backlog(now time.Duration) float64 {
	return float64(c.paidUntil-now) / float64(maxBurst)
}

// fullness is at most 1 while ordinary callers lose nothing, and 2 when there is no room at all.
func (c *Controller) fullness(now time.Duration) float64 {
	newest := c.recent[samples-1]
	fullness := max(
		c.backlog(now),
		// One caller may hold three quarters. The last twentieth is for those who have [Passes].
		1+(newest.Memory-0.75)/0.2,
	)
	if newest.ShardsRefuse {
		return max(fullness, 1)
	}
	return fullness
}

// Full reports whether ordinary requests are being refused.
func (c *Controller) Full(now time.Duration) bool { return c.fullness(now) > 1 }

// Admit judges a request of a caller with this [Waste.Share], by a lot drawn from 0 to 1.
// The most wasteful lose nearly all of theirs before an ordinary caller loses one.
//
// The chance of a refusal starts gently. Each makes its client hold back, and
// clients that were all refused at once would leave the gateway idle.
func (c *Controller) Admit(now time.Duration, work Work, waste, lot float64) Verdict {
	fullness := c.fullness(now)
	switch {
	case lot < chance(fullness):
		return Busy
	case lot < chance(fullness*(1+waste)):
		return Wasteful
	}
	c.Charge(now, work)
	return Admitted
}

func chance(fullness float64) float64 {
	excess := max(fullness-1, 0)
	return excess * excess * excess
}

// AdmitHandshake judges a new TLS connection, which counts as a request of its own. Those
// are refused sooner than calls, so that few calls are whose handshake has been paid for.
func (c *Controller) AdmitHandshake(now time.Duration, lot float64) bool {
	const sooner = 1.4
	if lot < chance(sooner*c.backlog(now)) {
		return false
	}
	c.Charge(now, Handshake)
	return true
}

// Charge counts a request that is taken whatever the verdict.
func (c *Controller) Charge(now time.Duration, work Work) {
	c.paidUntil = min(max(c.paidUntil, now)+time.Duration(float64(work)/c.rate), now+2*maxBurst)
	c.meanWork += (float64(work) - c.meanWork) / 4096
}
