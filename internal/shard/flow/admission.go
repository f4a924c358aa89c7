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
	// Queued is the weight that is logged, and that no step has taken.
	Queued int
	// RoundsUsed is how many of its ten have been sealed without the oldest spend.
	RoundsUsed int
	// Memory is the share in use of what spends in flight may take.
	Memory float64
}

// Verdict is what admission makes of a Load.
type Verdict struct {
	Rate       float64    // weight a second
	Bottleneck Bottleneck // the stage that is furthest behind, if any is
}

// stallLimit is how long the log or a step may stand still before nothing more is admitted.
const stallLimit = 2500 * time.Millisecond

// stage is one place where work waits. It is behind once value passes normal.
type stage struct {
	name                 Bottleneck
	value, normal, limit float64
}

// judge is the whole of admission. While no stage is behind, the shard takes all
// that it is offered. Once one is, the rate starts at twice what the shard
// usually gets through, and falls to nothing as that stage nears its limit.
//
// So the usual traffic rides out a short stall, and a flood is cut off at the first
// sign. In a lasting overload the slowest stage settles halfway to its limit,
// where it always has work and the rate is what it gets through. If it catches up
// for a moment the rate only climbs, or each such moment would let the flood in.
func (c *Controller) judge(load Load, now time.Duration) Verdict {
	usual := c.usual(now)
	round := max(c.round, flightTime/2).Seconds() // a shorter one is within any machine's jitter
	inTime, stalled := c.allowed().Seconds(), (c.allowed() + stallLimit).Seconds()
	capacity := max(c.Capacity(), usual)
	if c.gauges.Flooded(now) { // the window's rate is the best of many steps, and no more than a hope
		capacity = usual
	}
	marking := c.gauges.Distance().Seconds() // no step can take a spend until it is marked
	stages := []stage{
		{ScreeningBehind, load.Screening.Seconds(), flightTime.Seconds(), ScreeningLimit.Seconds()},
		{LogBehind, load.Log.Seconds(), inTime, stalled},
		{SlicesBehind, c.window.age(now).Seconds(), inTime, stalled},
		{SlicesBehind, float64(load.Queued) / capacity, marking + 0.75*round, marking + 2.5*round},
		{RoundsBehind, float64(load.RoundsUsed), 5, 7}, // of DeadlineRounds, so that what is logged still has time
		{ProofsBehind, load.Proofs.Seconds(), 0.5 * round, 1.5 * round},
		{MemoryShort, load.Memory, 0.9, 1},
	}
	worst, slack := NoBottleneck, 1.0
	for _, s := range stages {
		if left := (s.limit - s.value) / (s.limit - s.normal); left < slack {
			worst, slack = s.name, left
		}
	}
	most := float64(c.limits.MaxRate)
	if worst == NoBottleneck {
		return Verdict{Rate: min(2*usual*c.door.recovery(now), most)}
	}
	return Verdict{Rate: min(2*usual*max(slack, 0), most), Bottleneck: worst}
}

// How much of the rate the door saves up. A client that is refused comes back a
// second or more later, so with less when all is well a backlog would not get it all.
const (
	calmBurst   = 2 * time.Second
	behindBurst = 500 * time.Millisecond
	// doubleEvery is how fast the rate climbs once no stage is behind.
	doubleEvery = 250 * time.Millisecond
	// strainPatience is how long memory may stay short with nothing in flight
	// before that counts as full, and no longer as a passing overload.
	strainPatience = 10 * time.Second
)

// door deals out the rate, as a token bucket. Spends pay as they arrive, before any costly work.
type door struct {
	verdict       Verdict
	refused       bool          // since TakeRefused
	behindAt      time.Duration // a stage last was; 0 if none has been
	credit        float64       // weight
	asOf          time.Duration
	strainedSince time.Duration // memory has been short, with no backlog; 0 if it is not
}

// recovery is how many times over the rate has climbed since a stage was last behind.
func (d *door) recovery(now time.Duration) float64 {
	if d.behindAt == 0 {
		return math.Inf(1)
	}
	return math.Exp2(float64(now-d.behindAt) / float64(doubleEvery))
}

// Review takes the load just now, and sets the rate.
func (c *Controller) Review(load Load, now time.Duration) Verdict {
	c.window.review(c.distance(), now)
	c.forgetOutage(now)
	d, burst := &c.door, calmBurst
	wasShut := d.verdict.Rate == 0
	d.verdict = c.judge(load, now)
	if d.verdict.Bottleneck != NoBottleneck {
		d.behindAt = now
	} else if wasShut { // light traffic need not wait for the rate to climb
		d.credit += minWindow
	}
	rate := d.verdict.Rate
	if d.verdict.Bottleneck != NoBottleneck || rate < float64(c.limits.MaxRate) {
		burst = behindBurst
	}
	// A burst of costly spends weighs nine times what the door asked. All of that debt would keep
	// everyone out long after the work was done, which the stages above see to anyway.
	earned := max(d.credit, -rate*calmBurst.Seconds()) + rate*(now-d.asOf).Seconds()
	d.credit, d.asOf = min(earned, rate*burst.Seconds()), now
	return d.verdict
}

// Admit returns how many of n spends may come in just now, and why no more may. It charges for them.
func (c *Controller) Admit(n int, now time.Duration) (int, Bottleneck) {
	allowed := min(max(int(c.door.credit), 0), n)
	if allowed < n {
		c.gauges.NoteFlood(now)
		c.door.refused = true
	}
	c.Charge(allowed)
	return allowed, cmp.Or(c.door.verdict.Bottleneck, RateSpent)
}

// TakeRefused reports whether any spends have been refused since it was last called.
func (c *Controller) TakeRefused() bool {
	refused := c.door.refused
	c.door.refused = false
	return refused
}

// Charge takes weight from the allowance. A negative weight gives back what was
// paid for spends that were not logged, so that forgeries and replays use up none.
func (c *Controller) Charge(weight int) { c.door.credit -= float64(weight) }

// NoteStrain takes whether memory is short with nothing in flight, and reports
// whether that has lasted so long that waiting will not end it.
func (c *Controller) NoteStrain(strained bool, now time.Duration) (lasting bool) {
	if !strained {
		c.door.strainedSince = 0
		return false
	}
	c.door.strainedSince = cmp.Or(c.door.strainedSince, now)
	return now-c.door.strainedSince > strainPatience
}
