package admission

import (
	"cmp"
	"math"
	"time"
	"fmt"
	"os"

	"keelstone.example/keelstone/internal/gateway/fair"
)

type Config struct {
	Round time.Duration
	Cores, Capacity float64
	Random func() float64
}

// Signs are how far behind a gateway is at each stage, and what it has got done.
type Signs struct {
	Requests time.Duration
	Answers time.Duration
	Memory float64
	ShardsRefuse, Flooded bool
	Finished, InFlight int
	Processor time.Duration
}

// Request is what is known of one.
type Request struct {
	From   *Account
	Lookup, Called bool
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
	maxWait, maxBurst = 150 * time.Millisecond, 100 * time.Millisecond
	maxUnsentRounds = 1.5
	mostUnread = 1.9
	minRate = 500
	samples = 20
)

var (
	lookupLevels = tune("LOOK", 6)
	pollCharge = tune("POLL", 0)
	debug = tune("DEBUG", 0)
)

// Controller gives the verdicts. It is not safe for concurrent use.
type Controller struct {
	round          time.Duration // a round, but at least a second
	random         func() float64
	memory float64
	capacity capacity
	callers        callers
	waste leftover

	window window
	admitted float64
	lastRate float64
}

func New(config Config) *Controller {
	c := &Controller{round: max(config.Round, time.Second), random: config.Random}
	c.capacity = capacity{cores: config.Cores, stated: cmp.Or(config.Capacity, math.Inf(1))}
	c.window.size, c.window.calm = held*c.capacity.rate(), calmFor
	c.waste.bucket = newBucket(maxBurst/4)
	return c
}

// Interval is how often to call Observe.
func (c *Controller) Interval() time.Duration { return c.round / samples }

func (c *Controller) Rate() float64 {
	if !c.InSurge() {
		return math.Inf(1)
	}
	return c.lastRate
}

func (c *Controller) InSurge() bool { return c.window.calm < samples }

func (c *Controller) Observe(now time.Duration, s Signs) {
	c.capacity.observe(c.admitted, s, c.Interval())
	c.admitted, c.memory = 0, s.Memory
	c.window.observe(now, c.round, c.capacity.rate(), s)
	c.waste.observe(c.Full(now) || s.ShardsRefuse, 0, c.Interval())
	if w := c.window; debug > 0 && w.signs%5 == 0 {
		k := c.capacity
		fmt.Fprintf(os.Stderr, "t=%.2f SIM   size %.0f in %.0f cost %.0f shown %.0f ahead %.0f calm %d wait %v read %v flooded %v\n", now.Seconds(), w.size*.128, w.inFlight*.128, .128*k.cores*k.cost.work/k.cost.time, .128*k.shown.work/k.shown.time, w.ahead*.128, w.calm, s.Answers.Milliseconds(), s.Requests.Milliseconds(), s.Flooded)
	}
}

func (c *Controller) fullness(now time.Duration) float64 { return c.window.fullness(now) }

// One caller may hold three quarters. The last twentieth is for questions about accepted spends.
func (c *Controller) memoryFullness() float64 { return 1 + (c.memory-0.75)/0.2 }

// Full reports whether ordinary requests are being refused.
func (c *Controller) Full(now time.Duration) bool {
	return max(c.fullness(now), c.memoryFullness()) > 1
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
	c.admitted += states
	switch {
	case (verdict != Admitted || c.window.late) && usePasses():
		states *= pollCharge
	case verdict == Busy:
		c.window.calm = 0
		fallthrough
	case verdict == Wasteful:
		c.admitted -= states
		return place, verdict
	case wasteful:
		c.waste.take(now, states)
	}
	c.window.admitted += states
	return place, Admitted
}

// refusedShare is the chance that a request finds the gateway busy.
func (c *Controller) refusedShare(now time.Duration, place fair.Place, r Request) float64 {
	fullness := c.fullness(now)
	if place.Light {
		fullness--
	}
	fullness = max(fullness, c.memoryFullness())
	own := max(min(float64(r.Unread-c.round/2)/float64(maxWait), mostUnread), r.Unsent.Seconds()/(maxUnsentRounds*c.round.Seconds()))
	return max(c.callers.byCount.Cut(place.Level, chance(fullness)), chance(own))
}

// chance starts gently. Each refusal makes its client hold back, and clients
// that were all refused at once would leave the gateway idle.
func chance(fullness float64) float64 {
	excess := max(fullness-1, 0)
	return excess * excess * excess
}

func (c *Controller) Greets(now time.Duration) bool {
	room := c.random() >= c.fullness(now)-0.5
	if !room { c.window.calm = 0 }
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
func countWhile(holds bool, count int) int {
	if holds {
		return count + 1
	}
	return 0
}
