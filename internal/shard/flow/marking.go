package flow

import (
	"math"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// marking tells the part of the log's time that refusing spends would shorten from the part
// that it would not, such as a slow sync or a distant follower.
type marking struct {
	// overhead is what an entry would take with nothing ahead of it.
	overhead time.Duration
	latest   time.Duration // what the last entry took
	slow     time.Duration // what the slower of the latest entries took
	// The entry that had the most weight ahead of it since overhead was last worked out.
	mostAhead int
	itsTime   time.Duration
}

// NoteMarked takes how long an entry took to be marked, and the weight that
// was unmarked once it had been proposed.
//
// The quickest time alone would not do, since a standing queue makes every entry slow. So two
// entries are compared, of which one had half as much ahead. If that saved no time, none is a queue's.
func (c *Controller) NoteMarked(ahead int, took time.Duration) {
	m := &c.marking
	m.overhead, m.latest = min(m.overhead, took), took
	m.slow = max(took, m.slow-(m.slow-took)/4)
	switch {
	case ahead >= m.mostAhead:
	case 2*ahead <= m.mostAhead:
		queued := max(m.itsTime-took, 0) * time.Duration(ahead) / time.Duration(m.mostAhead-ahead)
		m.overhead = max(min(took, m.itsTime)-queued, 0)
	default:
		return
	}
	m.mostAhead, m.itsTime = ahead, took
}

const (
	// mostOverlap bounds how long a step may plan to wait for its mark. The longer that is, the less can it be foreseen.
	mostOverlap = 80 * time.Millisecond
	// ripeSlack is how much younger than planned an entry may be. The cut-off suits the quickest
	// screening, so with no slack the last beat's entry would miss nearly every round.
	ripeSlack = 20 * time.Millisecond
)

// RipeAfter is how old the cut-off's entry should be when the last step takes it unmarked. The seats then check it
// while it is marked and cosigned. Where those take long, the step can spare a little time for a slow screening.
//
// A mark that is late costs the round that step. A shard too quiet for earlier steps would lose the whole round, and takes no such risk.
func (c *Controller) RipeAfter(now time.Duration) time.Duration {
	if c.usual(now)*c.round.Seconds() < float64(4*c.limits.MinStep) {
		return math.MaxInt64
	}
	return max(c.marking.slow-mostOverlap, c.marking.slow/12)
}

// Ripe reports whether a step may take an unmarked entry of this age: its mark should come soon, and is not overdue.
func (c *Controller) Ripe(age, now time.Duration) bool {
	overdue := c.marking.slow + c.marking.slow/4
	if c.atEase {
		overdue += wire.MinPatience
	}
	return age >= c.RipeAfter(now)-ripeSlack && age <= overdue
}

// StepsAhead reports whether the steps before the last take Ripe entries too. The seats then check those well before the close,
// when every shard needs them at once. Within one site marks are too quick for that to matter. And a shard
// that is behind has marked entries enough, and no window to spare for steps that wait for marks.
func (c *Controller) StepsAhead() bool { return c.atEase && c.gauges.markDistance() > ripeSlack }

// wait is how long a new spend would wait for its mark, given how long the oldest entry has. Age alone shows a very
// slow disk only seconds after the log was last empty, and what came in meanwhile would expire. So what
// the last entry took beyond stallWait is added. An empty log has no wait, so a new entry can show that the disk is well.
func (m *marking) wait(oldest, round time.Duration) time.Duration {
	if oldest == 0 {
		return 0
	}
	return oldest + max(m.latest-stallWait*atLeastASecond(round), 0)
}
