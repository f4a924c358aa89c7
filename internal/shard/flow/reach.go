package flow

import (
	"cmp"
	"time"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

const (
	// maxMissed is how many rounds in a row a leader may miss before it yields.
	// The pipeline and a new leader's first slice need the rest of a deadline.
	maxMissed = 3
	// RestRounds is how long it then keeps out of elections, in round lengths.
	RestRounds = 5
	// arrivalTime is ample for the first of the parts that are sent again to arrive.
	arrivalTime = 300 * time.Millisecond
	// A leader whose slices keep failing may be the cause, through damaged
	// memory. As a follower it would find that out at the next certified root.
	maxWasted = 12
)

// reach is how a leader finds out that it cannot get its slices into rounds,
// though it still has its followers and the certifiers' marks.
type reach struct {
	parent    uint64 // the log index that the newest request stands on
	waiting   bool   // marked spends lay past it
	overheard uint64 // the newest round whose request a follower got
	missed    int
	wasted    int // slices built since a round was applied

	// Of the newest request's slice: when each certifier first asked for its
	// parts, and those that asked again after they were sent.
	neededAt  [proof.CommitteeSize]time.Duration
	unreached ballot.Seats
}

// NoteRequest takes the first request of each round: the log index that it
// stands on, and whether marked spends wait past that. It reports whether too
// many rounds have left the shard out.
func (c *Controller) NoteRequest(parent uint64, waiting, lagging bool, now time.Duration) (leftOut bool) {
	r := &c.reach
	passedOver := r.waiting && parent <= r.parent && !c.busyButMoving(now)
	if passedOver || lagging {
		r.missed++
	} else {
		r.missed = 0
	}
	r.parent, r.waiting = parent, waiting
	r.neededAt, r.unreached = [proof.CommitteeSize]time.Duration{}, 0
	return r.missed >= maxMissed
}

// busyButMoving reports whether the leader has too much work, but is getting through
// it. A successor would have as much, and would have to learn its window again.
func (c *Controller) busyButMoving(now time.Duration) bool {
	landed := c.window.lastLanding
	return c.Shedding(now) && landed != 0 && now-landed < maxMissed*c.round
}

// NoteNeed takes a certifier's request for the slice that was offered. It
// reports whether so many get none of it that five cannot hold it. Two liars are
// too few for that. A busy leader's parts are only queued behind others.
func (c *Controller) NoteNeed(seat int, now time.Duration) (unreached bool) {
	if c.busyButMoving(now) {
		return false
	}
	r := &c.reach
	r.neededAt[seat] = cmp.Or(r.neededAt[seat], now)
	if now-r.neededAt[seat] < arrivalTime {
		return false
	}
	r.unreached.Add(seat)
	return r.unreached.Blocking()
}

// NoteOverheard takes the round of a request that a follower got.
func (c *Controller) NoteOverheard(round uint64) { c.reach.overheard = max(c.reach.overheard, round) }

// FollowerHears reports whether a follower hears the sequencer, and so might do better.
func (c *Controller) FollowerHears(applied uint64) bool { return c.reach.overheard >= applied }

// NoteSlice counts a slice that is being finished, and reports whether too many have come to nothing.
func (c *Controller) NoteSlice() (futile bool) {
	c.reach.wasted++
	return c.reach.wasted%maxWasted == 0
}

// NoteApplied takes each round that is applied.
func (c *Controller) NoteApplied() { c.reach.wasted = 0 }
