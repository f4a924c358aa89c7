package flow

import "time"

// marking tells the part of the log's time that refusing spends would shorten from the part
// that it would not, such as a slow sync or a distant follower.
type marking struct {
	// overhead is what an entry would take with nothing ahead of it.
	overhead time.Duration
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
	m.overhead = min(m.overhead, took)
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
