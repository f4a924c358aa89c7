// Package admission decides how much of what is offered a gateway takes on, and from whom.
//
// The [Controller] is told nothing of the machine. It has one limit for each thing that it
// can see run short, and each limit lasts only while its cause does:
//
//   - Cores, while answers queue for them: a window on the requests in flight (window.go).
//     There is one too while every shard is short of room.
//   - Cores, while requests queue for them, and memory: a share that grows with the queue.
//   - The network link, while phones' trips show it full (link.go, jam.go). A connection
//     that cannot send what it is owed is refused alone.
//   - Lookups, while spends are refused here, and wasteful requests, while anything
//     is refused here or by a shard: the room that the others leave (leftover.go).
//
// One slow shard of several is none of these. Refusals fall on the callers who cost most (account.go), and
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
	// InFlight counts the admitted requests whose final answer has yet to be sent. Those that have joined another do not count.
	InFlight int
	// Memory is the share in use of the room for requests.
	Memory float64
	// ShardsRefuse is whether a shard has just had no room for a request, and Flooded whether all have.
	ShardsRefuse, Flooded bool
	// Backlog is whether a shard says that it is catching up after an outage.
	Backlog bool
	// Finished counts the final answers, other than refusals, that were sent since the last signs.
	Finished int
	// Certified counts the spends that have got their proofs in that time.
	Certified int
}

// Request is what is known of one.
type Request struct {
	From   *Account
	Lookup bool
	// States is how many it is about. They share one verdict.
	States int
	Connection
}

// Connection is how far behind a request's connection is.
type Connection struct {
	// Unread is how long it has had more to read, and Unsent how long it needs to send all that it is owed.
	Unread, Unsent time.Duration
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
	// However many spends are refused, there is room for a lookup to so many that are admitted.
	spendsToLookup = 10
	// minRate lets through the requests by which the gateway learns that it has recovered.
	minRate = 500
	// samples is how many signs cover a round.
	samples = 20
)

// Controller gives the verdicts. It is not safe for concurrent use.
type Controller struct {
	round          time.Duration // a round, but at least a second
	random         func() float64
	signs          Signs
	reading        time.Duration // the wait for a core that has lasted for two signs, and so is no stall
	callers        callers
	window         window
	link           link
	waste, lookups leftover
}

// New returns a controller that has no limit yet. random draws from 0 up to 1.
func New(round time.Duration, random func() float64) *Controller {
	c := &Controller{round: max(round, time.Second), random: random}
	c.lookups.bucket, c.link.bucket, c.waste.bucket = newBucket(c.round/4), newBucket(maxBurst), newBucket(maxBurst/4)
	c.link.steady, c.link.senders, c.link.jam.witnesses = math.Inf(1), newSenders(sayAfter(0)), newSenders(1)
	return c
}

// Interval is how often to call Observe.
func (c *Controller) Interval() time.Duration { return c.round / samples }

// Rate returns the requests that are admitted in a second. It is infinite while the gateway keeps up.
func (c *Controller) Rate() float64 {
	if c.window.size == 0 || c.window.lastRound.refused == 0 && !c.window.late {
		return c.link.rate
	}
	return min(c.window.lastRound.admitted/c.round.Seconds(), c.link.rate)
}

// InSurge reports whether there is a window, and spends were refused in the last round.
func (c *Controller) InSurge() bool { return c.window.size > 0 && c.window.lastRound.refusedSpends > 0 }

// Observe takes the newest signs, and sets the limits.
func (c *Controller) Observe(now time.Duration, s Signs) {
	c.window.observe(now, c.round, s)
	c.link.observe(now, c.round)
	c.reading, c.signs = min(c.signs.Requests, s.Requests), s
	spendsShort := max(c.window.fullness(now), c.link.backlog(now)) > 1 || c.window.size > 0 && c.window.late
	c.lookups.observe(spendsShort, c.window.lastRound.spends/c.round.Seconds()/spendsToLookup, c.Interval())
	c.waste.observe(c.Full(now) || s.ShardsRefuse, 0, c.Interval())
}

// A fullness is at most 1 while nothing need be refused, and 2 when there is no room at all.

// A round's proofs hold up the reading for half a round at a load that is well carried. Refusals would not shorten that wait.
// They do shorten that of a surge, which fills the cores before its first proofs are due.
func (c *Controller) readingFullness() float64 {
	if c.window.doubled() && c.window.recent[0].queued == 0 {
		return float64(c.reading) / float64(maxWait)
	}
	return float64(c.reading-c.round/2) / float64(maxWait)
}

// One caller may hold three quarters. The last twentieth is for questions about accepted spends.
func (c *Controller) memoryFullness() float64 { return 1 + (c.signs.Memory-0.75)/0.2 }

// Full reports whether ordinary requests are being refused.
func (c *Controller) Full(now time.Duration) bool {
	return max(c.readingFullness(), c.window.fullness(now), c.link.backlog(now), c.memoryFullness()) > 1
}

// Admit judges a request. usePasses reports whether it is about spends that were lately admitted, and uses up a pass for each.
func (c *Controller) Admit(now time.Duration, r Request, usePasses func() bool) (fair.Place, Verdict) {
	place, states := c.callers.place(now, &r, c.random), float64(r.States)
	wasteful := c.random() < r.From.Waste(r.Lookup)
	verdict := Admitted
	switch {
	case c.random() < c.refusedShare(now, place, r):
		verdict = Busy
	case wasteful && c.waste.backlog(now) > 1:
		verdict = Wasteful
	}
	switch {
	// Clients ask again because answers are late. If that took new spends' room, lateness would cause refusals.
	case (verdict != Admitted || c.window.size > 0) && usePasses():
	case verdict == Busy:
		c.link.now.refused++
		c.window.refuse(r)
		return place, verdict
	case verdict == Wasteful:
		return place, verdict
	case wasteful:
		c.waste.take(now, states)
		fallthrough
	default:
		c.window.take(r)
		if r.Lookup {
			c.lookups.take(now, states)
		}
	}
	c.link.take(now, states) // a question's answer takes as many bytes as any
	return place, Admitted
}

// refusedShare is the chance that a request finds the gateway busy.
func (c *Controller) refusedShare(now time.Duration, place fair.Place, r Request) float64 {
	fullness := max(c.link.backlog(now), c.memoryFullness(), c.window.fullness(now)-1)
	if !place.Light { // those who flood overshoot, and refusing a light caller would not slow them
		fullness = max(fullness, c.window.fullness(now), min(c.readingFullness(), mostUnread))
		if r.Lookup {
			fullness = max(fullness, c.lookups.backlog(now))
		}
	}
	own := max(min(float64(r.Unread-c.round/2)/float64(maxWait), mostUnread), r.Unsent.Seconds()/(maxUnsentRounds*c.round.Seconds()))
	return max(c.callers.byCount.Cut(place.Level, chance(fullness)), chance(own))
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
	unread := c.readingFullness()
	if c.window.timesUsual() > 1 { // a crowd's handshakes fill the cores before any of its answers is due
		unread = float64(c.reading) / float64(maxWait)
	}
	room := !c.link.jam.on && c.random() >= max(c.window.fullness(now), c.link.backlog(now), unread)-0.5
	if !room {
		c.link.now.refused++
		c.window.refuse(Request{States: 1})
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
