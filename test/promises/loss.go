package promises

import (
	"math"
	"time"
)

// Loss is the moment at which a shard lost every replica, to be recovered later.
//
// The spends that its log had accepted and no round had taken are gone. They must
// expire, or be certified by their deadline from the new log, where they have
// no place before other spends or their rivals. If a try reaches the new log just as the
// deadline passes, its client must hear of the expiry, and then of the binding. Nothing else is excused.
type Loss struct {
	Shard uint16
	At    time.Time
}

// lossMargin is after the last round that can take from a lost log closes, and
// before a new log can begin, which takes ten seconds of silence.
const lossMargin = 8 * time.Second

// logEnd returns the instant that parts the log which accepted a spend from its
// successor, or the end of time if it was never lost. Both are in Unix microseconds.
func (o Options) logEnd(shard uint16, acceptedAt int64) int64 {
	end := int64(math.MaxInt64)
	for _, loss := range o.Losses {
		if at := loss.At.Add(lossMargin).UnixMicro(); loss.Shard == shard && acceptedAt < at {
			end = min(end, at)
		}
	}
	return end
}

// outlivedLog reports whether a round closed after the log that accepted a spend was lost.
func (c *Checker) outlivedLog(at position, round uint64) bool {
	return c.headers[round].Time*1000 > c.log.entries[at].logEnd
}

// lostBefore reports whether the log that accepted a spend was lost before a round closed.
// A round that is past the record has not closed.
func (c *Checker) lostBefore(at position, round uint64) bool {
	end := c.log.entries[at].logEnd
	h, closed := c.headers[round]
	return end != math.MaxInt64 && (!closed || h.Time*1000 > end-lossMargin.Microseconds())
}

// endLogsByTerm puts all of a term's entries in one log. A single call shows its
// acceptance only with its result, which may come long after the loss.
func (l *acceptedLog) endLogsByTerm() {
	type term struct {
		shard  uint16
		number uint64
	}
	ends := map[term]int64{}
	for at, e := range l.entries {
		keepEarliest(ends, term{at.shard, e.term}, e.logEnd)
	}
	for at, e := range l.entries {
		e.logEnd = ends[term{at.shard, e.term}]
	}
}
