package flow

import (
	"cmp"
	"math"
	"time"
)

// Bottleneck is why a spend is refused as overloaded. It is a metric's label.
type Bottleneck string

// The bottlenecks.
const (
	NoBottleneck    Bottleneck = ""
	ScreeningBehind Bottleneck = "screening"
	ReadsBehind     Bottleneck = "reads"
	LogBehind       Bottleneck = "log"
	SlicesBehind    Bottleneck = "slices"
	RoundsBehind    Bottleneck = "rounds"
	ProofsBehind    Bottleneck = "proofs"
	RateSpent       Bottleneck = "rate"
	MemoryShort     Bottleneck = "memory"
)

// Bottlenecks lists them all.
var Bottlenecks = []Bottleneck{ScreeningBehind, ReadsBehind, LogBehind, SlicesBehind, RoundsBehind, ProofsBehind, RateSpent, MemoryShort}

// Load is the work that waits at each stage of a leader.
type Load struct {
	// How long the oldest has waited: to be screened, to be marked, and for its proof to be sent.
	Screening, Log, Proofs time.Duration
	// Uncertified is how long ago the oldest spend that no round has decided was logged.
	Uncertified time.Duration
	// Queued is the weight that is logged, and that no step has taken.
	Queued int
	// RoundsUsed is how many of its ten have been sealed without the oldest spend.
	RoundsUsed int
	// Inherited is whether an earlier leader logged that spend.
	Inherited bool
	// Memory is the share in use of what spends in flight may take.
	Memory float64
}

// Verdict is what admission makes of a Load.
type Verdict struct {
	Rate       float64    // the weight a second that the leader takes
	Aim        float64    // the weight a second to which the gateways are to bring a flood down
	Bottleneck Bottleneck // the stage that is furthest behind, if any is
}

// How long a new spend may expect to wait for its attestations, in rounds, and beyond the distance to the seats.
const (
	// stallWait is the wait up to which the usual traffic passes, so that a stall refuses nothing.
	stallWait = 2.0
	// floodWait takes its place in a flood. It is just enough that the leader never runs out
	// of work. More would serve no more spends, and would outlast the flood.
	floodWait = 0.75
	// waitSpan is how far beyond either the rate reaches zero.
	waitSpan = 0.75
)

// doubleEvery is how fast the rate climbs once no stage is behind, so that a shard finds its real limit.
const doubleEvery = 500 * time.Millisecond

// judge sets the rate from how long a new spend would wait. At the wait that is aimed for,
// the rate is what the shard usually gets through. It is more below that, and less above.
//
// The wait is only an estimate, so it counts only while a stage is behind or spends are being
// refused. And while one is behind the rate is at most twice the usual, which cuts a flood off
// at the first sign, before its wait has built up. journal/shard-floods.md has the measurements.
func (c *Controller) judge(load Load, now time.Duration) Verdict {
	usual, most := c.usual(now), float64(c.limits.MaxRate)
	flooded, capacity := c.gauges.Flooded(now), usual
	// The window's estimate is believed while the shard may be far from its limit. So
	// it is for a queue that one step will take, which only waits for that step's time.
	if !flooded || load.Queued <= c.StepLimit() {
		capacity = max(min(c.Capacity(), cmp.Or(c.window.pace, most)), usual)
	}
	round := atLeastASecond(c.round).Seconds()
	marking := c.gauges.markDistance() // no step can take a spend until it is marked
	own := float64(load.Queued)
	if own > usual*round && c.window.age(now) > c.allowed() && (c.roundsUsed(load) > 1 || load.Inherited && load.Log-marking > flightTime) {
		// With a round's work waiting and the steps late, what is being attested is all that can be. The usual
		// rate is a peak, and fades slowly. It is believed by half, as a step that is about to land does not show yet.
		// Until a spend has missed a round this may be a sick leader, which would refuse spends and so keep the lead.
		// But if it inherited its backlog and its marks are late too, a move has been tried and has not helped.
		capacity = max(c.window.attested.at(now), usual/2)
		if !flooded && c.gauges.bareQuorum(now) {
			// Any one seat's bad moment then looks just the same. So this guess alone only holds spends to the usual rate.
			capacity = max(capacity, min(own/(stallWait*round), usual))
		}
	}
	queued := own/capacity - marking.Seconds()
	toMark := max(marking, c.window.overhead)
	answering := now - c.silentAt // what was in flight through a silence may be older than any excuse
	log := (min(c.marking.wait(load.Log, c.round), answering) - toMark).Seconds()
	steps := (min(c.window.age(now), answering) - c.distance()).Seconds()
	// Proofs are paced over half a round. What is beyond that counts double, as two more rounds of them are on their way.
	proofs := 2*load.Proofs.Seconds() - round

	var v Verdict
	furthest := 0.0
	for _, stage := range []struct {
		name Bottleneck
		by   float64 // seconds
	}{
		{ScreeningBehind, (load.Screening - flightTime).Seconds()},
		{LogBehind, log - flightTime.Seconds()},
		{SlicesBehind, max(steps-flightTime.Seconds(), queued-floodWait*round)},
		{ProofsBehind, proofs},
	} {
		if stage.by > furthest {
			v.Bottleneck, furthest = stage.name, stage.by
		}
	}
	if v.Bottleneck != NoBottleneck {
		c.behindAt = now
	}
	c.endCatchingUp(load, round, now)
	c.judgeCrowd(furthest / round)
	excuse := c.excuse(now).Seconds()
	if furthest <= excuse {
		v.Bottleneck = NoBottleneck
	}
	wait := func(overhead, excuse float64) float64 { // an outage holds up the steps and the proofs alike
		toAttest := max(max(queued, log)-overhead, steps)
		return (load.Screening.Seconds() + toAttest - excuse + max(proofs-excuse, 0)) / round
	}
	overhead := max(c.marking.overhead-toMark, 0).Seconds()
	v.Rate, v.Aim, c.wait = most, most, time.Duration(max(wait(overhead, 0), 0)*round*float64(time.Second))
	if v.Bottleneck != NoBottleneck || flooded {
		base := usual * math.Exp2(min(float64(now-c.behindAt)/float64(doubleEvery), 30))
		v.Rate = min(most, base*timesUsual(wait(0, excuse), stallWait))
		// A flood is cut down until its queue is short. A log that is slow by itself would never get there.
		// An outage's backlog is no reason to call the load a flood. Nor, in a flood, to refuse the usual traffic.
		least := 0.0
		if flooded && excuse > 0 {
			excuse, least = 0, overUsual*c.demand.served.amount
		}
		v.Aim = min(v.Rate, max(base*timesUsual(wait(overhead, excuse), floodWait), least))
	}

	// Whatever the wait, what is logged must have rounds left, and memory. Each has a share in use.
	for _, room := range []struct {
		name Bottleneck
		left float64 // 1 where it begins to count, and 0 at its limit
	}{
		{RoundsBehind, float64(7-c.roundsUsed(load)) / 2}, // of DeadlineRounds
		{MemoryShort, (1 - load.Memory) / 0.1},
	} {
		if rate := 2 * usual * max(room.left, 0); room.left < 0.999 && rate <= v.Rate {
			v = Verdict{Rate: rate, Aim: min(rate, v.Aim), Bottleneck: room.name}
		}
	}
	return v
}

// roundsUsed counts short rounds as if each had been held to HeldRound. They will be, before a spend expires.
// But a log so slow that even those would not do gets no such help, or it would hold the other shards for seconds at a time.
func (c *Controller) roundsUsed(load Load) int {
	if c.marking.slow > NoticeRounds*HeldRound {
		return load.RoundsUsed
	}
	waited := max(load.Uncertified, time.Duration(load.RoundsUsed)*c.round)
	return min(load.RoundsUsed, int(waited/HeldRound))
}

// atLeastASecond is what counts as a round wherever a wait is judged. Stalls and bursts are no shorter because rounds are.
func atLeastASecond(round time.Duration) time.Duration { return max(round, time.Second) }

// timesUsual is 1 at the wait that is aimed for, and 2 and 0 at waitSpan below and above it.
func timesUsual(wait, aim float64) float64 { return min(max(1+(aim-wait)/waitSpan, 0), 2) }

// Review takes the load just now, and sets the rate.
func (c *Controller) Review(load Load, now time.Duration) Verdict {
	c.window.review(c.distance(), now)
	c.forgetOutage(now)
	v := c.judge(load, now)
	c.bucket.fill(v, now)
	c.reviewDemand(now)
	c.reviewSurge(v.Bottleneck, now)
	pressed := v.Bottleneck != NoBottleneck || c.gauges.Flooded(now) || c.CatchingUp(now) || c.demand.overFor(now) > 0
	c.atEase = !pressed && c.schedule.lastStep() < c.allowed()
	return v
}

// AtEase reports whether the shard kept up with room to spare at the last Review. A late step or mark then shows a
// machine's pause, which will be over in a moment, and no lack of capacity. So the round's last step is not cut short for it.
func (c *Controller) AtEase() bool { return c.atEase }

// Wait is how long a new spend would queue as of the last Review, beyond what a slow log explains.
func (c *Controller) Wait() time.Duration { return c.wait }
