package flow

import "time"

// An outage is a time in which a shard could certify nothing, whatever its load: rounds stopped, five seats
// were silent, or a split waited for its certificate. Spends pile up meanwhile, and then everything comes at once: their steps,
// several rounds' proofs and the clients' repeats. That looks like an overload, or like a sick leader,
// and is neither. So from an outage until its backlog is gone, a shard is catching up:
//
//   - Admission does not count a wait that the outage explains, and cuts a flood only to the usual traffic.
//     Short of a flood, a spend that may not come in is sent round again, and not refused. Neither holds for a crowd that is too big.
//   - The leader keeps the lead although it is slower than an idle follower (package lead).
//   - Gateways wait for its proofs, and do not have the seats make them (wire.Status).

const (
	// An outage explains a wait of twice its length: its own, and as much again while
	// the proofs and the repeats that it held back take the cores from new spends.
	timesOutage = 2
	// The excuse fades by a second in so many. So it outlasts the backlog of
	// a shard with a tenth of its capacity to spare. One that has less must refuse some spends.
	workOff = 5
	// settlesIn is how long a new leader takes to show what it gets through. The seats must first be sent
	// what it has inherited, and the measure itself takes two seconds to rise.
	settlesIn = 4 * time.Second
)

// catchUp is that state. Every replica keeps it, so that it outlasts a change of leader.
type catchUp struct {
	excuse time.Duration // as of the outage's end
	ended  time.Duration
}

// NoteOutage takes how long an outage has lasted so far. No more than half of a spend's ten
// rounds is excused, or five seconds: rounds then count as paused, and the backlog stops growing.
// What begins in a surge is no outage: see surge.go.
func (g *Gauges) NoteOutage(lasted, round, now time.Duration) {
	if g.surge.lasts(now) && g.surge.from < now-lasted {
		return
	}
	excuse := min(timesOutage*lasted, DeadlineRounds/2*atLeastASecond(round))
	g.catchUp = catchUp{excuse: max(excuse, g.Excuse(now)), ended: now}
}

// NoteSilence is called before each Review. While five seats do not answer, nothing can be marked or attested.
func (c *Controller) NoteSilence(now time.Duration) {
	if silence := c.gauges.Unanswered(now); silence > c.allowed() {
		c.gauges.NoteOutage(silence, c.round, now)
		c.window.stall()
		c.silentAt = now
	}
}

// Excuse is the wait that an outage still explains. It fades, so that no backlog becomes an overload all at once.
func (g *Gauges) Excuse(now time.Duration) time.Duration {
	return max(g.catchUp.excuse-(now-g.catchUp.ended)/workOff, 0)
}

// FallsShort reports that a leader gets less through than before an outage, though that is over.
// So it is not working off the backlog. It may be sick, and have caused the outage as the sequencer.
func (c *Controller) FallsShort(now time.Duration) bool {
	return now-c.began > settlesIn && now-c.gauges.catchUp.ended > keptUpFor && overUsual*c.window.attested.at(now) < c.demand.served.amount
}

// CatchingUp reports whether the shard is in an outage, or has its backlog still.
func (g *Gauges) CatchingUp(now time.Duration) bool { return g.Excuse(now) > 0 }

// CatchingUp is that of the leader's gauges.
func (c *Controller) CatchingUp(now time.Duration) bool { return c.gauges.CatchingUp(now) }

// endCatchingUp ends the state early, once no stage is behind and all that was logged while one was has been certified.
// That must have lasted as long as the excuse, since the gateways still have the proofs to pass on, and they read this state too.
// One quick step can make a long queue seem short, so here it is measured against what the shard usually gets through.
func (c *Controller) endCatchingUp(load Load, round float64, now time.Duration) {
	if float64(load.Queued) > floodWait*round*c.usual(now) {
		c.queuedAt = now
	}
	if up := &c.gauges.catchUp; now-max(up.ended, c.behindAt, c.queuedAt) > max(load.Uncertified, c.gauges.Excuse(now)) {
		up.excuse = 0
	}
	if !c.CatchingUp(now) {
		c.crowd = crowd{}
	}
}

// crowd is the spends that a pause has refused. Their clients all come back at once, and the impatient
// ask again for as long as they wait. So a long queue would make its own load, and never go.
type crowd struct {
	spends int
	// tooBig is set once they are over a stall's worth, and have put the shard a round behind. Admission
	// then excuses no wait: it takes what it has room for, and has refused the rest within seconds.
	tooBig bool
}

// judgeCrowd takes how many rounds the furthest stage is behind.
func (c *Controller) judgeCrowd(behind float64) {
	if behind > 1 && float64(c.crowd.spends) > stallWait*max(c.gauges.throughput, lightLoad) {
		c.crowd.tooBig = true
	}
}

// excuse is the wait that admission does not count.
func (c *Controller) excuse(now time.Duration) time.Duration {
	if c.crowd.tooBig {
		return 0
	}
	return c.gauges.Excuse(now)
}
