// Package admission decides how much of what is offered a gateway takes on, and from whom.
//
// The [Controller] is told nothing of the machine. It has one limit for each thing that it
// can see run short, and each limit lasts only while its cause does:
//
//   - Cores, while answers queue for them: the pace at which it passes answers on (cores.go).
//   - Cores, while requests queue for them, and memory: a share that grows with the queue.
//   - The network link, while phones' trips show it full (link.go, jam.go). A connection
//     that cannot send what it is owed is refused alone.
//   - Wasteful requests, while anything else is refused here or by a shard (waste.go).
//
// A slow shard is none of these. Refusals fall on the callers who cost most (account.go), and
// never on a question about a spend that was admitted here, while it has passes left.
//
// It reads no clock and starts no goroutine. The gateway measures the [Signs].
package admission

import (
	"math"
	"time"

	"keelstone.example/keelstone/internal/gateway/fair"
)

// Signs are how far behind a gateway is at each stage, and what it has got done.
type Signs struct {
	// Requests is how long the oldest bytes from a client have waited for a core.
	Requests time.Duration
	// Answers is how long the oldest answer from a shard has waited to be passed on.
	Answers time.Duration
	// Memory is the share in use of the room for requests.
	Memory float64
	// ShardsRefuse is whether a shard has just refused a spend for overload.
	ShardsRefuse bool
	// Backlog is whether a shard says that it is catching up after an outage.
	Backlog bool
	// Finished counts the requests that have ever had a final answer, other than a refusal.
	Finished int64
}

// Request is what is known of one.
type Request struct {
	From   *Account
	Lookup bool
	// States is how many it is about. They share one verdict.
	States int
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
	// long. They may be admitted maxBurst ahead of a rate. Refusals begin at either.
	maxWait, maxBurst = 150 * time.Millisecond, 100 * time.Millisecond
	// A connection may be owed what it can send in maxUnsentRounds. At twice that, it gets no more.
	maxUnsentRounds = 1.5
	// mostUnread bounds the fullness that waiting for a core gives. Those requests have been read by
	// the time that they are judged, so refusing every one would serve nobody and catch up no sooner.
	mostUnread = 1.9
	// minRate lets through the requests by which the gateway learns that it has recovered.
	minRate = 500
	// samples is how many signs cover a round.
	samples = 20
)

// Controller gives the verdicts. It is not safe for concurrent use.
type Controller struct {
	window       time.Duration // a round, but at least a second
	random       func() float64
	signs        Signs
	reading      time.Duration // the wait for a core that has lasted for two signs, and so is no stall
	shardsBehind bool          // the latest Backlog, whether or not it is an excuse
	callers      callers
	cores        cores
	link         link
	waste        wasteLimit
}

// New returns a controller that has no limit yet. random draws from 0 up to 1.
func New(round time.Duration, random func() float64) *Controller {
	c := &Controller{window: max(round, time.Second), random: random}
	c.cores.bucket, c.link.bucket, c.waste.bucket = newBucket(c.window/4), newBucket(maxBurst), newBucket(maxBurst/4)
	c.link.steady, c.link.senders, c.link.jam.witnesses = math.Inf(1), newSenders(sayAfter(0)), newSenders(1)
	return c
}

// Interval is how often to call Observe.
func (c *Controller) Interval() time.Duration { return c.window / samples }

// Rate returns the requests that are admitted in a second. It is infinite while the gateway keeps up.
func (c *Controller) Rate() float64 {
	if c.cores.strain <= 1 {
		return c.link.rate
	}
	return min(c.cores.rate, c.link.rate)
}

// Observe takes the newest signs, and sets the rates.
func (c *Controller) Observe(now time.Duration, s Signs) {
	// An overload makes rounds late too. Only an outage that found the gateway keeping up is any excuse.
	begins := !c.shardsBehind && c.cores.strain <= 1 && !s.ShardsRefuse
	c.shardsBehind, s.Backlog = s.Backlog, s.Backlog && (begins || c.signs.Backlog)
	c.cores.observe(c.window, c.signs, s)
	c.link.observe(now, c.window)
	c.reading, c.signs = min(c.signs.Requests, s.Requests), s
	if s.Backlog || !c.cores.pressed && !s.ShardsRefuse {
		// A round's proofs hold up the reading at a load that is well carried. Refusals would not shorten that wait.
		c.reading -= stallSigns * c.Interval()
	}
	c.waste.observe(s.ShardsRefuse || c.Full(now), c.Interval())
}

// A fullness is at most 1 while nothing need be refused, and 2 when there is no room at all.

func (c *Controller) readingFullness() float64 { return float64(c.reading) / float64(maxWait) }

func (c *Controller) rateFullness(now time.Duration) float64 {
	return max(c.cores.backlog(now), c.link.backlog(now))
}

// One caller may hold three quarters. The last twentieth is for questions about accepted spends.
func (c *Controller) memoryFullness() float64 { return 1 + (c.signs.Memory-0.75)/0.2 }

// Full reports whether ordinary requests are being refused.
func (c *Controller) Full(now time.Duration) bool {
	return max(c.readingFullness(), c.rateFullness(now), c.memoryFullness()) > 1
}

// Admit judges a request. usePasses reports whether it is about spends that were lately admitted, and uses up a pass for each.
func (c *Controller) Admit(now time.Duration, r Request, usePasses func() bool) (fair.Place, Verdict) {
	place, states := c.callers.place(now, &r, c.random), float64(r.States)
	wasteful := c.random() < r.From.Waste(r.Lookup)
	verdict := Admitted
	switch {
	case c.random() < c.refusedShare(now, place, r.Unsent):
		verdict = Busy
	case wasteful && c.waste.backlog(now) > 1:
		verdict = Wasteful
	}
	switch {
	// Clients ask again because answers are late. If that took new spends' room, lateness would cause refusals.
	case (verdict != Admitted || c.cores.limited()) && usePasses():
	case verdict == Busy:
		c.link.now.refused++
		c.cores.offered += states
		return place, verdict
	case verdict == Wasteful:
		return place, verdict
	case wasteful:
		c.waste.taken += states
		c.waste.charge(now, states)
		fallthrough
	default:
		c.cores.offered += states
		c.cores.admitted += states
		c.cores.charge(now, states)
	}
	c.link.take(now, states) // a question's answer takes as many bytes as any
	return place, Admitted
}

// refusedShare is the chance that a request finds the gateway busy.
func (c *Controller) refusedShare(now time.Duration, place fair.Place, unsent time.Duration) float64 {
	fullness := max(c.rateFullness(now), c.memoryFullness())
	if !place.Light { // it has been read already, and refusing it would not slow those who flood
		fullness = max(fullness, min(c.readingFullness(), mostUnread))
	}
	return max(c.callers.byCount.Cut(place.Level, chance(fullness)), chance(unsent.Seconds()/(maxUnsentRounds*c.window.Seconds())))
}

// chance starts gently. Each refusal makes its client hold back, and clients
// that were all refused at once would leave the gateway idle.
func chance(fullness float64) float64 {
	excess := max(fullness-1, 0)
	return excess * excess * excess
}

// Greets judges a newcomer's hello. Those are refused sooner than requests, and
// for far less, so that few requests are refused whose key exchange has been paid for.
func (c *Controller) Greets(now time.Duration) bool {
	room := !c.link.jam.on && c.random() >= max(c.rateFullness(now), c.readingFullness())-0.5
	if !room {
		c.link.now.refused++
		c.cores.offered++
	}
	return room
}

// bucket holds requests to a rate.
type bucket struct {
	rate  float64
	burst time.Duration
	// paidUntil is when the requests admitted so far would end, at that rate.
	paidUntil time.Duration
}

func newBucket(burst time.Duration) bucket {
	return bucket{rate: math.Inf(1), burst: burst, paidUntil: math.MinInt64 / 2}
}

func (b *bucket) charge(now time.Duration, requests float64) {
	b.paidUntil = max(b.paidUntil, now) + time.Duration(requests*float64(time.Second)/b.rate)
}

// backlog is how far ahead of the rate requests have been admitted, as a fullness.
func (b *bucket) backlog(now time.Duration) float64 {
	return float64(b.paidUntil-now) / float64(b.burst)
}
