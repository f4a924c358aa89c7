// Package admission decides how much of what is offered a gateway takes on.
//
// The [Controller] is told nothing of the machine, or of what a request costs. There
// is no limit until the gateway falls behind. Its cores are then in full use, so the
// pace at which it works is the most that it can do, and it admits a little less.
//
// Queues alone would not do. Half of a spend's cost falls due a round after it is
// admitted, and refusing a call costs half as much as serving it. So a gateway that
// lets its clients overshoot spends seconds on nothing but refusals.
//
// There is one rate. It is cut to that pace, or for as long as phones show that the network
// link is full (link.go). It rises again as far as both have room, and goes once it is unused.
// A connection that cannot send what it is owed is refused by the same lot, and alone.
//
// It reads no clock and starts no goroutine. The gateway measures the [Signs].
package admission

import (
	"math"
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
	// ShardsRefuse is whether a shard has just refused a spend for overload.
	ShardsRefuse bool
	// Finished counts the requests that have ever had their final answer.
	Finished int64
}

// Client is what is known of a request's sender.
type Client struct {
	// Waste is its [Waste.Share].
	Waste float64
	// Unsent is how long its connection needs to send all that it is owed.
	Unsent time.Duration
}

// Verdict is what becomes of a request.
type Verdict uint8

// The verdicts.
const (
	Admitted Verdict = iota
	Busy             // there is no room
	Wasteful         // there would be for an ordinary caller
)

const (
	// Requests may wait maxWait for a core, which is short, as probes and refusals wait as
	// long. They may be admitted maxBurst ahead of the rate. At twice either, none is.
	maxWait, maxBurst = 150 * time.Millisecond, 100 * time.Millisecond
	// A connection may be owed what it can send in maxUnsentRounds. At twice that, it gets no more.
	maxUnsentRounds = 1.5
	// usedShare of the pace is admitted. The rest pays for refusals, and for catching up.
	usedShare = 0.95
	// clearlyMore is the margin on a count of answers that is estimated from their wait.
	clearlyMore = 1.2
	// minRate lets through the requests by which the gateway learns that it has recovered.
	minRate = 500
	// samples is how many signs cover a round.
	samples = 20
	// stallSigns is how long a gateway with no limit may be behind before it gets one.
	stallSigns = samples / 2
)

// Controller gives the rate, and holds requests to it. It is not safe for concurrent use.
type Controller struct {
	window time.Duration       // a round, but at least a second
	recent [4 * samples]sample // newest first
	judged int64               // requests, admitted or not
	rate   float64
	link   link
	// paidUntil is when the requests admitted so far would end, at that rate.
	paidUntil time.Duration
}

type sample struct {
	Signs
	judged  int64
	strain  float64
	limited bool // requests were coming as fast as the rate
}

// New returns a controller that has no limit yet.
func New(round time.Duration) *Controller {
	return &Controller{window: max(round, time.Second), rate: math.Inf(1), paidUntil: math.MinInt64 / 2}
}

// Interval is how often to call Observe.
func (c *Controller) Interval() time.Duration { return c.window / samples }

// Rate returns the requests that are admitted in a second. It is infinite while the gateway keeps up,
// and lower while answers are late, or they would stay so.
func (c *Controller) Rate() float64 {
	return max(c.rate/max(c.lateness(), 1)*c.link.drain(), minLinkRate)
}

// Observe takes the newest signs, and sets the rate.
func (c *Controller) Observe(now time.Duration, s Signs) {
	copy(c.recent[1:], c.recent[:])
	newest := &c.recent[0]
	*newest = sample{Signs: s, judged: c.judged, limited: c.backlog(now) > 0.5}
	newest.strain = c.strain()
	round := c.link.observe()
	worst, limited := 0.0, false
	for _, s := range c.recent {
		worst, limited = max(worst, s.strain), limited || s.limited
	}
	unlimited := math.IsInf(c.rate, 1)
	switch {
	case c.link.fullFor > 0:
		c.rate = c.link.cut(c.rate, round.admitted/c.window.Seconds())
	case unlimited && c.behindFor() < stallSigns: // it may only have stalled, which says nothing of its pace
	case unlimited && c.catchingUp():
	case newest.strain > 1 && c.link.known: // the cores' pace may be more than the link carries
		c.rate = min(c.rate, max(usedShare*c.pace(), minRate))
	case newest.strain > 1:
		c.rate = max(usedShare*c.pace(), minRate)
	case !limited && worst <= 1:
		c.rate, c.link.known = math.Inf(1), false
	case c.link.known && worst <= 1:
		c.rate *= 1 + c.link.room(round)/samples
	case newest.limited: // the nearer to falling behind, the more gently. Just after it, clients hold back, and calm shows nothing
		idle := max(1-worst, 0)
		c.rate *= 1 + idle*idle/samples
	}
}

// pace is the requests a second that the gateway can serve, going by what it has done
// since it fell behind, or in two rounds if that is more: a collection slows it for less.
func (c *Controller) pace() float64 {
	return max(c.paceOver(max(c.behindFor(), 2)), c.paceOver(2*samples))
}

// catchingUp reports whether the gateway is behind only with answers, not with its link, and has had more answers in
// the last round than requests. That is no overload: a committee that was held up has certified several rounds at once.
// Those that it has yet to pass on count too, since waiting clients' repeats can outnumber those that it has.
func (c *Controller) catchingUp() bool {
	newest, first := c.recent[0], c.recent[samples]
	finished, judged := float64(newest.Finished-first.Finished), float64(newest.judged-first.judged)
	var queued float64
	if grown := newest.Answers - first.Answers; grown < c.window { // or the oldest has not moved, which counts nothing
		queued = finished * float64(grown) / float64(c.window)
	}
	gaining := finished+queued > clearlyMore*judged
	for ago := samples; ago < len(c.recent); ago += samples { // one round can be all repeats, as those come together
		then := c.recent[ago]
		gaining = gaining || newest.Finished-then.Finished > newest.judged-then.judged
	}
	return gaining && c.coreWait() <= 1 && 2*newest.Link <= c.window
}

// behindFor counts the latest signs that show the gateway behind, up to two rounds'.
func (c *Controller) behindFor() (signs int) {
	for signs < 2*samples && c.recent[signs].strain > 1 {
		signs++
	}
	return signs
}

// paceOver counts judging a request as half of its cost, and finishing it as the other half.
func (c *Controller) paceOver(signs int) float64 {
	newest, first := c.recent[0], c.recent[signs]
	halves := newest.judged - first.judged + newest.Finished - first.Finished
	return float64(halves) / 2 / (time.Duration(signs) * c.Interval()).Seconds()
}

// strain is that of the stage which is furthest behind. At 1, it just keeps up.
func (c *Controller) strain() float64 { return max(c.coreWait(), c.lateness()) }

// lateness is the strain on the way back. Proofs come all at once, so a gateway
// that is fully used needs a round to pass them on.
func (c *Controller) lateness() float64 {
	// A queue that is gone by the next sign came from a stall, not from the load.
	answers := min(c.recent[0].Answers, c.recent[1].Answers+c.Interval())
	if !c.link.known { // or phones have shown the full link already, and sooner
		answers = max(answers, 2*c.recent[0].Link)
	}
	return float64(answers) / float64(c.window)
}

// coreWait is how long requests wait for a core, in units of maxWait. It too must last for two signs.
func (c *Controller) coreWait() float64 {
	return float64(min(c.recent[0].Requests, c.recent[1].Requests)) / float64(maxWait)
}

// backlog is how far ahead of the rate requests have been admitted, from 0 to 2.
func (c *Controller) backlog(now time.Duration) float64 {
	return float64(c.paidUntil-now) / float64(maxBurst)
}

// fullness is at most 1 while ordinary callers lose nothing, and 2 when there is no room at all.
func (c *Controller) fullness(now time.Duration) float64 {
	newest := c.recent[0]
	// One caller may hold three quarters. The last twentieth is for questions about accepted spends.
	fullness := max(c.backlog(now), c.coreWait(), 1+(newest.Memory-0.75)/0.2)
	if newest.ShardsRefuse {
		return max(fullness, 1)
	}
	return fullness
}

// Full reports whether ordinary requests are being refused.
func (c *Controller) Full(now time.Duration) bool { return c.fullness(now) > 1 }

// Admit judges a request by a lot drawn from 0 to 1.
// The most wasteful lose nearly all of theirs before an ordinary caller loses one.
//
// The chance of a refusal starts gently. Each makes its client hold back, and
// clients that were all refused at once would leave the gateway idle.
func (c *Controller) Admit(now time.Duration, from Client, lot float64) Verdict {
	c.judged++
	fullness := max(c.fullness(now), from.Unsent.Seconds()/(maxUnsentRounds*c.window.Seconds()))
	switch {
	case lot < chance(fullness):
		c.link.now.refused++
		return Busy
	case lot < chance(fullness*(1+from.Waste)):
		return Wasteful
	}
	c.Charge(now)
	return Admitted
}

func chance(fullness float64) float64 {
	excess := max(fullness-1, 0)
	return excess * excess * excess
}

// Greets judges a newcomer's hello. Those are refused sooner than requests, and
// for far less, so that few requests are refused whose key exchange has been paid for.
func (c *Controller) Greets(now time.Duration, lot float64) bool {
	room := lot >= max(c.backlog(now), c.coreWait())-0.5
	if !room {
		c.link.now.refused++
	}
	return room
}

// ChargeRest counts the other n lookups of a bundle whose first was just admitted. They
// may go beyond Charge's bound, or a flood of bundles would pay for few of its lookups.
func (c *Controller) ChargeRest(n int) {
	c.judged += int64(n)
	c.link.now.admitted += float64(n)
	c.paidUntil += time.Duration(float64(n) * float64(time.Second) / max(c.Rate(), minRate))
}

// Charge counts a request that is taken whatever the verdict.
func (c *Controller) Charge(now time.Duration) {
	c.link.now.admitted++
	c.paidUntil = min(max(c.paidUntil, now)+time.Duration(float64(time.Second)/c.Rate()), now+2*maxBurst)
}
