package flow

import "time"

// marking tells the part of the log's time that refusing spends would shorten from the part
// that it would not, such as a slow sync or a distant follower.
type marking struct {
	// overhead is what an entry would take with nothing ahead of it.
	overhead time.Duration
	latest   time.Duration // what the last entry took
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

// wait is how long a new spend would wait for its mark, given how long the oldest entry has. Age alone shows a very
// slow disk only seconds after the log was last empty, and what came in meanwhile would expire. So what
// the last entry took beyond stallWait is added. An empty log has no wait, so a new entry can show that the disk is well.
func (m *marking) wait(oldest, round time.Duration) time.Duration {
	if oldest == 0 {
		return 0
	}
	return oldest + max(m.latest-stallWait*max(round, time.Second), 0)
}
