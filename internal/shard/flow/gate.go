package flow

import (
	"cmp"
	"time"
)

const (
	// Admission stops when the oldest waiting entry has this many rounds left.
	safetyRounds = 4

	// MaxWaiters bounds the requests that wait for logged spends.
	MaxWaiters = 1_500_000

	// shedLookupRate is the lookups a second that a leader still answers while
	// it turns spends away.
	shedLookupRate = 50_000

	// Admission stops when this many rounds' work waits for a slice to take it.
	queueRounds = 1.5
	// stallRounds is how long the usual traffic may gather behind a log that is late.
	stallRounds = 2
	// strainPatience is how long memory may stay short with nothing in flight
	// before that counts as full, and no longer as a passing overload.
	strainPatience = 10 * time.Second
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
	Unmarked       int // weight that is proposed, and not marked
	UnmarkedSpends int
	UnmarkedFor    time.Duration // the oldest of it
	Queued         int           // weight that is marked, and that no slice has taken
	RoundsLeft     int           // to the oldest waiting spend's deadline
	Lagging        bool          // the leader is behind the certified rounds
	ProofWait      time.Duration // of the oldest proofs that are not sent yet

	Backlog  int // weight that is logged and not yet answered
	Waiters  int
	Room     int
	Strained bool // the process is close to its memory cap
}

// gate admits no more than can be certified in time.
type gate struct {
	spends allowance // of weight

	shedUntil time.Duration // spends were refused as overloaded just before then
	lookups   allowance     // applies until then

	strainedSince time.Duration // memory has been short, with no backlog; 0 if it is not
}

// NoteLoad returns what would make more spends come too fast or too late, if
// anything. For a second after it has, the leader counts as Shedding.
func (c *Controller) NoteLoad(load Load, now time.Duration) Bottleneck {
	b := c.bottleneck(load, now)
	if b != NoBottleneck {
		c.gate.shedUntil = now + time.Second
	}
	return b
}

// Shedding reports whether spends were refused as overloaded just now.
func (c *Controller) Shedding(now time.Duration) bool { return now < c.gate.shedUntil }

// Credit returns the weight that the shard's limit allows just now.
func (c *Controller) Credit(now time.Duration) float64 { return c.gate.spends.credit(now) }

// Charge takes logged weight from the credit.
func (c *Controller) Charge(weight int, now time.Duration) { c.gate.spends.charge(now, weight) }

// TakeLookups reports whether n lookups may be answered, or must give way to spends.
func (c *Controller) TakeLookups(n int, now time.Duration) bool {
	if !c.Shedding(now) {
		return true
	}
	if c.gate.lookups.credit(now) <= 0 {
		return false
	}
	c.gate.lookups.charge(now, n)
	return true
}

// NoteStrain takes whether memory is short with nothing in flight, and reports
// whether that has lasted so long that waiting will not end it.
func (c *Controller) NoteStrain(strained bool, now time.Duration) (lasting bool) {
	if !strained {
		c.gate.strainedSince = 0
		return false
	}
	c.gate.strainedSince = cmp.Or(c.gate.strainedSince, now)
	return now-c.gate.strainedSince > strainPatience
}

func (c *Controller) bottleneck(load Load, now time.Duration) Bottleneck {
	switch {
	// Proofs that wait five rounds need a disk read each, and then never catch up.
	case load.ProofWait > c.round:
		return ProofsBehind
	case load.Lagging || load.RoundsLeft <= safetyRounds:
		return RoundsBehind
	case c.floodsLog(load, now):
		return LogBehind
	case float64(load.Queued+load.Unmarked) > c.queueLimit(now):
		return SlicesBehind
	case c.Credit(now) <= 0:
		return RateSpent
	case load.Backlog >= load.Room || load.Waiters >= MaxWaiters || load.Strained:
		return MemoryShort
	}
	return NoBottleneck
}

// floodsLog reports whether the log is late with over a usual round's work. A link
// that is full of log entries carries no steps, so the slices learn of it too late.
func (c *Controller) floodsLog(load Load, now time.Duration) bool {
	if float64(load.Unmarked) <= c.traffic.perSecond*c.round.Seconds()+minWindow {
		return false
	}
	return load.UnmarkedFor > c.window.allowed() && !c.stalled(load, now)
}

// stalled reports whether a late log is no sign of overload: the leader has not
// been overloaded lately, and no more spends have gathered than usually come.
func (c *Controller) stalled(load Load, now time.Duration) bool {
	if c.gate.shedUntil != 0 && now < c.gate.shedUntil+DeadlineRounds*c.round {
		return false
	}
	usual := c.traffic.perSecond * (c.round + min(load.UnmarkedFor, stallRounds*c.round)).Seconds()
	return float64(load.UnmarkedSpends) <= usual
}

// queueLimit is the weight that may wait for a slice. It always allows a step,
// since only steps can show that the rate has recovered.
func (c *Controller) queueLimit(now time.Duration) float64 {
	return max(c.window.rate(now)*c.round.Seconds()*queueRounds, 2*minWindow)
}
