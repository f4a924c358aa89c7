package promises

import (
	"math"
	"slices"
	"time"
)

// noticeTime is how long an outcome may take to reach its client, once the deadline round is certified.
const noticeTime = 1500 * time.Millisecond

// believedAfter is how many rounds a client must have waited to believe an expiry.
const believedAfter = 6

// Outage is a time in which a shard was down: it lied, or had no majority that could store and reach the committee.
type Outage struct {
	Shard uint16
	Window
}

// cohort is the accepted spends with one deadline that were sent within one cohortTime.
type cohort struct {
	deadline uint64
	sentIn   int64
}

const cohortTime = 100 * time.Millisecond

// wait is the one that ended last, of a cohort's spends that were certified in time.
type wait struct {
	id              Hash
	sentAt, endedAt int64
}

// deadlineCame returns by when a round was certified, or the end of time.
func (c *Checker) deadlineCame(seen sightings, deadline uint64) int64 {
	at := seen.certifiedBy(deadline)
	if later, closed := c.headers[deadline+noticeRounds]; closed {
		at = min(at, later.Time*1000)
	}
	return at
}

// checkSettled requires that each client which waited for the deadline of its accepted spend got a proof then.
// A retry that was sent after that deadline waited for none.
func (c *Checker) checkSettled(seen sightings) {
	for k, w := range c.log.longestWait {
		came := c.deadlineCame(seen, k.deadline)
		if late := c.since(came, w.endedAt); late > noticeTime && w.sentAt <= came {
			c.broke(Unsettled, "state %v got its proof %v after its deadline, round %d", w.id, late, k.deadline)
		}
	}
	for _, d := range c.log.doubts {
		came := c.deadlineCame(seen, d.deadline)
		switch late := c.since(came, d.waitedUntil); {
		case d.sentAt > came:
		case !d.proven && d.outcome == unknown && late <= noticeTime && c.timedOut(d): // after a long pause, just before its proof was due
		case !d.proven && !d.fresh && d.outcome == expired && time.Duration(d.endedAt-d.sentAt)*time.Microsecond < believedAfter*time.Duration(c.network.RoundLength):
			c.broke(Repeated, "a repeat of state %v's spend has no proven outcome at its deadline, round %d", d.id, d.deadline)
		case !d.proven && (d.outcome == expired || d.waitedUntil >= came):
			c.broke(Unsettled, "state %v was accepted, and has no proven outcome at its deadline, round %d", d.id, d.deadline)
		case late > noticeTime:
			c.broke(Unsettled, "state %v got its proof %v after its deadline, round %d", d.id, late, d.deadline)
		}
	}
}

// timedOut reports whether a request ended just as an SDK's default timeout does, so that its own client ended it.
// A client that waited longer has another timeout, and may have been told "unknown" by its gateway.
func (c *Checker) timedOut(d doubt) bool {
	over := time.Duration(d.endedAt-d.sentAt)*time.Microsecond - max(15*time.Second, 3*time.Duration(c.network.RoundLength))
	return 0 <= over && over <= noticeTime
}

// checkShardWasDown judges an accepted spend that missed its deadline, and whose log was not lost.
// A retry that was sent after that round shows nothing of when the spend waited.
func (c *Checker) checkShardWasDown(d doubt) {
	end := int64(math.MaxInt64)
	if h, closed := c.headers[d.deadline]; closed {
		end = h.Time * 1000
	}
	excuses := func(o Outage) bool {
		return o.Shard == d.shard && c.since(o.To.UnixMicro(), d.sentAt) == 0 && c.since(end, o.From.UnixMicro()) == 0
	}
	if d.sentAt <= end && !slices.ContainsFunc(c.options.Outages, excuses) {
		c.broke(Needless, "state %v missed its deadline, round %d, and shard %d was up", d.id, d.deadline, d.shard)
	}
}
