// Package admission decides how much of what is offered a gateway takes on, and from whom.
//
// The [Controller] estimates the gateway's capacity (capacity.go), and admits requests no faster, from the
// first instant. An outage leaves that rate as it is, so its backlog has room. If answers
// are late while requests are being refused, a window bounds those in flight too (window.go).
// Beside those two, requests are refused for memory, or if they wait long to be read. A connection that is far
// behind is refused alone. Lookups and wasteful requests get the room that others leave (leftover.go).
// While the gateway's link is full, phones and new clients are limited too (link.go).
//
// One slow or dead shard of several sets no limit. Refusals fall on the callers who cost most (account.go),
// and never on a question about a spend that was admitted here, while it has
// passes left. Phones that can wait are not refused, but called at a pace (room.go).
//
// It reads no clock and starts no goroutine. The gateway measures the [Signs].
// journal/capacity.md has the measurements, and the designs that lost.
package admission

import (
	"cmp"
	"math"
	"time"

	"keelstone.example/keelstone/internal/gateway/fair"
)

// Config configures a Controller.
type Config struct {
	Round time.Duration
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
	// Line is how long a phone would wait for a turn.
	Line time.Duration
	// InFlight counts the admitted requests whose final answer has yet to be sent. Those that have joined another do not count.
	InFlight int
	// Memory is the share in use of the room for requests.
	Memory float64
	// ShardsRefuse is whether a shard has just had no room for a request, and Flooded whether all have.
	ShardsRefuse, Flooded bool
	// Stuck is whether no spend has just been accepted promptly, as when the shards' replies wait in a full link.
	Stuck bool
	// SocketBehind is whether datagrams have been coming faster than they are read.
	SocketBehind bool
	// Backlog is whether a shard says that it is catching up after an outage, or none has a leader.
	Backlog bool
	// Paused is whether rounds have stopped for so long that the shards refuse new spends.
	Paused bool
	// Finished counts the final answers, other than refusals, that were sent since the last signs.
	Finished int
	// Processor is the processor time that the gateway has used since then.
	Processor time.Duration
	// Cores is how many it may use.
	Cores float64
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
	// Datagram is set if the request came in one, and so has no connection.
	Datagram bool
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
	// headroom is added to the forecast, as a request costs less when more come together.
	headroom = 1.3
	// The rate is at least usualPasses times the usual one, however little a stall lets through.
	usualPasses = 1.1
	// While an outage's backlog is late, it is at most crowdPasses times that.
	crowdPasses = 1.65
	// The backlog of a pause goes first, as its clients are about to give up. While backlogRounds of
	// the usual load are in flight, the rate is behindBacklog of that. The crowd then gets all the room.
	backlogRounds, behindBacklog = 4, 0.25
	// Refusals begin once requests are admitted burst ahead of the rate, and are complete at twice that.
	burst = 500 * time.Millisecond
	// An idle gateway takes an upload of so much more work at once. One that uses quietShare of its rate takes none.
	upload, quietShare = time.Second, 0.25
	// Requests may wait maxWait for a core, which is short, as probes and refusals wait as long.
	maxWait = 150 * time.Millisecond
	// A connection may be owed what it can send in maxUnsentRounds. At twice that, it gets no more.
	maxUnsentRounds = 1.5
	// mostUnread bounds the fullness that waiting for a core gives. Those requests have been read by
	// the time that they are judged, so refusing every one would serve nobody and catch up no sooner.
	mostUnread = 1.9
	// However many spends are refused, there is room for a lookup to so many that are admitted.
	spendsToLookup = 10
	// A surge's aftermath lasts as long as clients ask again.
	aftermathSigns = 15 * samples
	// Wasteful requests may be admitted wasteBurst ahead of their rate.
	wasteBurst = 25 * time.Millisecond
	// minRate lets through the requests by which the gateway learns that it has recovered.
	minRate = 500
	// samples is how many signs cover a round.
	samples = 20
)

// Controller gives the verdicts. It is not safe for concurrent use.
type Controller struct {
	config   Config
	signs    Signs
	reading  time.Duration // the wait for a core that has lasted for two signs, and so is no stall
	admitted float64       // since the last signs
	// Signs since a request found no room: here, and here or at every shard.
	served, calm int

	callers        callers
	capacity       capacity
	usual          usual
	rate           bucket
	window         window
	link           link
	line           line
	waste, lookups leftover
	spends         average              // that are admitted
	fresh          [samples + 1]float64 // requests admitted with no pass, by sign, newest first
}

// New returns a controller that has seen no load.
func New(config Config) *Controller {
	config.Round, config.Capacity = max(config.Round, time.Second), cmp.Or(config.Capacity, math.Inf(1))
	c := &Controller{config: config, served: aftermathSigns, calm: aftermathSigns, capacity: capacity{cores: 1}, link: newLink()}
	c.waste, c.lookups = newLeftover(wasteBurst), newLeftover(config.Round/4)
	c.rate.rate, c.line = c.limit(headroom), line{Room: Room{Pace: minRate, Usual: minRate}, idle: aftermathSigns}
	return c
}

// Interval is how often to call Observe.
func (c *Controller) Interval() time.Duration { return c.config.Round / samples }

// Refusing reports whether a request has found no room in the last round.
func (c *Controller) Refusing() bool { return c.served < samples }

// InSurge reports whether one has in the last three. Clients hold back for nearly as long, and hide the surge from the shards.
func (c *Controller) InSurge() bool { return c.served < surgeSigns }

// Crowded reports whether there is a surge, or a line.
func (c *Controller) Crowded() bool { return c.InSurge() || c.signs.Line > time.Second }

// Rate returns the requests that are admitted in a second. It is infinite while the gateway keeps up.
func (c *Controller) Rate() float64 {
	if !c.Refusing() && !c.LinkFull() && (c.window.size == 0 || !c.window.late()) {
		return math.Inf(1)
	}
	var lastRound float64
	for _, requests := range c.fresh[1:] {
		lastRound += requests
	}
	return lastRound / c.config.Round.Seconds()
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
	c.spends.observe(interval, samples)
	copy(c.fresh[1:], c.fresh[:])
	c.fresh[0] = 0
	c.reading, c.signs, c.admitted = min(c.signs.Requests, s.Requests), s, 0
	c.served++
	if c.calm = min(c.calm+1, c.served); s.Flooded {
		c.calm = 0
	}
	if c.callers.signs++; c.calm >= surgeSigns && !s.ShardsRefuse {
		c.callers.calm++
	}
	c.usual.observe(interval, c.window.size == 0 && !c.Refusing(), c.capacity.forecast(), s)
	c.setRate(now)
	if c.line.idle < surgeSigns {
		s.Shards *= lineCaution
	}
	c.window.observe(now, c.config.Round, min(c.calm, c.line.idle), c.capacity.queued(), &c.usual, s)
	c.link.observe(now, interval, s)
	choked := s.SocketBehind || c.link.queuedFor >= samples/2
	c.line.notePackets(choked || c.link.limited())
	pressed := choked || c.newcomersFullness(now) > 0.5
	c.line.observe(min(c.limit(1), c.link.called.rate), c.capacity.lately(interval), c.window.free(), pressed, interval)
	c.waste.observe(now, c.Full(now) || s.ShardsRefuse, 0, interval)
	spendsShort := c.fullness(now) > 1 || c.window.size > 0 && c.window.late()
	// Those whom a surge has turned away go on polling, and would keep spends' proofs late for as long.
	spendsShort = spendsShort || c.calm < aftermathSigns && s.Answers > aimedWait/2
	c.lookups.observe(now, spendsShort, c.spends.rate/spendsToLookup, interval)
}

func (c *Controller) setRate(now time.Duration) {
	stated := c.config.Capacity - min(c.line.called.rate, lineShare*c.config.Capacity)
	rate := max(c.limit(headroom), usualPasses*c.usual.rate)
	// Those who were turned away in an outage would hold up the proofs of those who have waited.
	if u := &c.usual; u.afterOutage && c.window.size > 0 && c.window.lately() && u.rate > lightLoad {
		switch {
		case !u.afterPause:
			rate = min(rate, crowdPasses*u.rate)
		case float64(c.signs.InFlight) > backlogRounds*c.config.Round.Seconds()*u.rate && !c.signs.Paused:
			rate = behindBacklog * u.rate
		}
	}
	rate = min(rate, stated)
	longest := 3 * burst
	if c.usual.afterOutage && c.usual.times() <= 1 && rate < stated { // the crowd has gone, and the usual load need not pay for it
		longest = burst / 2
	}
	c.rate.setRate(now, rate, longest)
	if c.rate.saves = 0; rate < stated { // a stated capacity may be a link's, which has no room for an upload
		c.rate.saves = max(rate-c.usual.rate/quietShare, 0) * upload.Seconds()
	}
}

// A fullness is at most 1 while nothing need be refused, and 2 when there is no room at all.

// fullness is that of the gateway's cores.
func (c *Controller) fullness(now time.Duration) float64 {
	reading := c.reading
	// A round's proofs hold up the reading of a load that is well carried, and refusals would not shorten that
	// wait. They do shorten that of a surge, which fills the cores before its first proofs are due.
	if !c.usual.doubled(c.capacity.forecast()) {
		reading -= c.config.Round / 2
	}
	return max(float64(c.rate.lead(now))/float64(burst), c.windowFullness(now), unreadFullness(reading))
}

func (c *Controller) windowFullness(now time.Duration) float64 {
	if c.line.idle < surgeSigns {
		return c.window.fullness(now, &c.usual, othersRoom)
	}
	return c.window.fullness(now, &c.usual, 1)
}

// newcomersFullness is above a half while some are turned away.
func (c *Controller) newcomersFullness(now time.Duration) float64 {
	if c.usual.times() > 1 { // a crowd's handshakes fill the cores before any of its answers is due
		return max(c.fullness(now), unreadFullness(c.reading))
	}
	return c.fullness(now)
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
	random := c.config.Random
	place, wasteful := c.callers.place(now, &r, c.usual.afterOutage, random), random() < r.From.Waste(r.Lookup)
	verdict := Admitted
	switch {
	case random() < c.refusedShare(now, place, r), r.Lookup && !place.Light && !c.lookups.hasRoom(now):
		verdict = Busy
	case wasteful && !c.waste.hasRoom(now):
		verdict = Wasteful
	case (r.Datagram || c.signs.Stuck) && !r.Called && !c.link.admits(now, &c.link.requests, burst/2):
		verdict = Busy
	}
	if r.Datagram {
		c.link.work.count++
	}
	if !r.Lookup {
		c.usual.offered.count++
	}
	switch {
	// Clients ask again because answers are late. If that took new spends' room, lateness would cause refusals.
	case (verdict != Admitted || c.window.size > 0) && usePasses():
	case verdict != Admitted:
		c.refuse(now)
		return place, verdict
	default:
		c.takeNew(r, wasteful)
	}
	c.admitted += float64(r.States)
	return place, Admitted
}

// takeNew charges for a request that had no pass.
func (c *Controller) takeNew(r Request, wasteful bool) {
	states := float64(r.States)
	c.window.taken += states
	c.fresh[0] += states
	if r.Called { // the line has its own pace
		c.line.called.count, c.line.idle = c.line.called.count+states, 0
	} else {
		c.rate.ahead += states
		c.line.others.count += states
	}
	if wasteful {
		c.waste.take(states)
	}
	if r.Lookup {
		c.lookups.take(states)
	} else {
		c.spends.count++
	}
}

// refusedShare is the chance that a request finds the gateway busy.
func (c *Controller) refusedShare(now time.Duration, place fair.Place, r Request) float64 {
	fullness := c.fullness(now)
	if place.Light { // those who flood overshoot, and refusing a light caller would not slow them
		fullness = max(float64(c.rate.lead(now))/float64(burst)-1, c.windowFullness(now)-1/windowSpan)
	}
	unsent := r.Unsent.Seconds() / (maxUnsentRounds * c.config.Round.Seconds())
	if c.usual.afterOutage { // several rounds' proofs come at once
		unsent /= 2
	}
	own := max(unreadFullness(r.Unread-c.config.Round/2), unsent)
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
	c.link.offered.count++
	room := c.config.Random() >= c.newcomersFullness(now)-0.5 && c.link.admits(now, &c.link.newcomers, greetBurst)
	if !room {
		c.refuse(now)
	}
	return room
}

// GreetsCalled judges the hello of a phone that has waited for its turn. A full link loses
// calls, so the line overbooks, and would send more than its pace.
func (c *Controller) GreetsCalled(now time.Duration) bool {
	c.link.offered.count++
	return c.link.admits(now, &c.link.called, burst)
}

// LinkFull reports whether newcomers are limited for the link.
func (c *Controller) LinkFull() bool { return c.link.limited() }

// refuse notes a refusal. One that is for its own connection or caller begins no surge.
func (c *Controller) refuse(now time.Duration) {
	if max(c.fullness(now), c.memoryFullness()-0.5) > 0.5 {
		c.served = 0
	}
}
