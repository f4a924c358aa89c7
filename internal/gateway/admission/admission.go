// Package admission decides how much of what is offered a gateway takes on, and from whom.
//
// The [Controller] estimates the gateway's capacity (capacity.go), and admits requests no faster, from the
// first instant. An outage leaves that rate as it is, so its backlog has room. If answers
// are late while requests are being refused, a window bounds those in flight too (window.go).
// Beside those two, requests are refused for memory, or if they wait long to be read, and a connection
// that is far behind is refused alone. Wasteful requests get the room that others leave (leftover.go).
//
// One slow or dead shard of several sets no limit. Refusals fall on the callers who cost most (account.go),
// on lookups before spends, and never on a question about a spend that was admitted here, while it has
// passes left. Phones that can wait are not refused, but called at a pace (room.go).
//
// It reads no clock and starts no goroutine. The gateway measures the [Signs].
// journal/capacity.md has the measurements, and the designs that lost.
package admission

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"time"

	"keelstone.example/keelstone/internal/gateway/fair"
)

// Config configures a Controller.
type Config struct {
	Round time.Duration
	// Cores is how many the gateway may use.
	Cores float64
	// Capacity, if set, is the most requests to admit in a second.
	Capacity float64
	// Random draws from 0 up to 1.
	Random func() float64
}

// Signs are how far behind a gateway is at each stage, and what it has got done.
type Signs struct {
	// Requests is how long the oldest bytes from a client have waited for a core.
	Requests time.Duration
	// Answers is how long the oldest answer from a shard has waited to be passed on.
	Answers time.Duration
	// Shards is how long a new spend would queue at most of the shards.
	Shards time.Duration
	// InFlight counts the admitted requests whose final answer has yet to be sent. Those that have joined another do not count.
	InFlight int
	// Memory is the share in use of the room for requests.
	Memory float64
	// ShardsRefuse is whether a shard has just had no room for a request, and Flooded whether all have.
	ShardsRefuse, Flooded bool
	// Finished counts the final answers, other than refusals, that were sent since the last signs.
	Finished int
	// Processor is the processor time that the gateway has used since then.
	Processor time.Duration
}

// Request is what is known of one.
type Request struct {
	From   *Account
	Lookup bool
	// Called is set if its phone has waited for a turn.
	Called bool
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
	// Refusals begin once requests are admitted burst ahead of the rate, and are complete at twice that.
	burst = 500 * time.Millisecond
	// Requests may wait maxWait for a core, which is short, as probes and refusals wait as long.
	maxWait = 150 * time.Millisecond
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

// headroom is added to the forecast, as a request costs less when more come together.
var headroom = tune("HEAD", 1.3)

// Controller gives the verdicts. It is not safe for concurrent use.
type Controller struct {
	config   Config
	signs    Signs
	reading  time.Duration // the wait for a core that has lasted for two signs, and so is no stall
	admitted float64       // since the last signs
	calm     int           // signs since a request found no room

	callers  callers
	capacity capacity
	rate     bucket
	window   window
	waste    leftover
	line     line
}

// New returns a controller that has seen no load.
func New(config Config) *Controller {
	config.Round, config.Capacity = max(config.Round, time.Second), cmp.Or(config.Capacity, math.Inf(1))
	c := &Controller{config: config, calm: surgeSigns, capacity: capacity{cores: config.Cores}}
	c.rate.rate, c.waste.rate, c.line = c.limit(headroom), math.MaxInt32, line{Room: Room{minRate, minRate}, idle: surgeSigns}
	return c
}

// Interval is how often to call Observe.
func (c *Controller) Interval() time.Duration { return c.config.Round / samples }

// Refusing reports whether a request has found no room in the last round.
func (c *Controller) Refusing() bool { return c.calm < samples }

// Rate returns the most requests that are admitted in a second. It is infinite while the gateway keeps up.
func (c *Controller) Rate() float64 {
	if !c.Refusing() && c.signs.Answers <= aimedWait {
		return math.Inf(1)
	}
	return c.rate.rate
}

// Room says how fast to call the phones that wait for a turn.
func (c *Controller) Room() Room { return c.line.Room }

func (c *Controller) limit(headroom float64) float64 {
	return min(headroom*c.capacity.forecast(), c.capacity.shown(), c.config.Capacity)
}

// Observe takes the newest signs, and sets the limits.
func (c *Controller) Observe(now time.Duration, s Signs) {
	interval := c.Interval()
	c.capacity.observe(c.admitted, s, interval)
	c.reading, c.signs, c.admitted, c.calm = min(c.signs.Requests, s.Requests), s, 0, c.calm+1
	c.rate.setRate(now, c.limit(headroom), 3*burst)
	c.window.observe(now, interval, min(c.calm, c.line.idle) < surgeSigns, s)
	c.waste.observe(now, c.Full(now) || s.ShardsRefuse, interval)
	c.line.observe(c.limit(1), c.capacity.lately(interval), c.window.free(), interval)
	if debug && (now/interval)%5 == 0 { //DEBUG
		fmt.Fprintf(os.Stderr, "t=%.2f SIM   size %.0f in %d cost %.0f shown %.0f lately %.0f lead %v calm %d wait %v shards %v read %v flooded %v pace %.0f\n", now.Seconds(), c.window.size, s.InFlight, c.capacity.forecast(), c.capacity.shown(), c.capacity.lately(interval), c.rate.lead(now).Milliseconds(), c.calm, s.Answers.Milliseconds(), s.Shards.Milliseconds(), s.Requests.Milliseconds(), s.Flooded, c.line.Pace) //DEBUG
	} //DEBUG
}

// A fullness is at most 1 while nothing need be refused, and 2 when there is no room at all.

// fullness is that of the gateway's cores.
func (c *Controller) fullness(now time.Duration) float64 {
	ahead, reading := float64(c.rate.lead(now))/float64(burst), c.reading
	if ahead < 0.5 { // a round's proofs hold up the reading of a load that is well carried, and refusals would not shorten that wait
		reading -= c.config.Round / 2
	}
	return max(ahead, c.window.fullness(now), unreadFullness(reading))
}

func unreadFullness(wait time.Duration) float64 {
	return min(float64(wait)/float64(maxWait), mostUnread)
}

// One caller may hold three quarters. The last twentieth is for questions about accepted spends.
func (c *Controller) memoryFullness() float64 { return 1 + (c.signs.Memory-0.75)/0.2 }

// Full reports whether ordinary requests are being refused.
func (c *Controller) Full(now time.Duration) bool {
	return max(c.fullness(now), c.memoryFullness()) > 1
}

// Admit judges a request. usePasses reports whether it is about spends that were lately admitted, and uses up a pass for each.
func (c *Controller) Admit(now time.Duration, r Request, usePasses func() bool) (fair.Place, Verdict) {
	random, states := c.config.Random, float64(r.States)
	place, wasteful := c.callers.place(now, &r, random), random() < r.From.Waste(r.Lookup)
	verdict := Admitted
	switch {
	case random() < c.refusedShare(now, place, r):
		verdict = Busy
	case wasteful && !c.waste.hasRoom(now):
		verdict = Wasteful
	}
	// Clients ask again because answers are late. If that filled the window, lateness would cause refusals.
	asksAgain := (verdict != Admitted || c.window.size > 0) && usePasses()
	if !asksAgain && !r.Lookup && !r.Called {
		c.window.spends.count++
	}
	switch {
	case asksAgain:
	case verdict == Busy:
		c.calm = 0
		return place, verdict
	case verdict == Wasteful:
		return place, verdict
	case wasteful:
		c.waste.take(states)
		fallthrough
	default:
		c.window.taken += states
	}
	c.admitted += states
	if r.Called { // the line has its own pace
		c.line.idle = 0
	} else {
		c.rate.ahead += states
		c.line.others.count += states
	}
	return place, Admitted
}

// refusedShare is the chance that a request finds the gateway busy.
func (c *Controller) refusedShare(now time.Duration, place fair.Place, r Request) float64 {
	fullness := c.fullness(now)
	if place.Light { // those who flood overshoot, and refusing a light caller would not slow them
		fullness--
	}
	own := max(unreadFullness(r.Unread-c.config.Round/2), r.Unsent.Seconds()/(maxUnsentRounds*c.config.Round.Seconds()))
	return max(c.callers.byCount.Cut(place.Level, chance(max(fullness, c.memoryFullness()))), chance(own))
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
	room := c.config.Random() >= c.fullness(now)-0.5
	if !room {
		c.calm = 0
	}
	return room
}
