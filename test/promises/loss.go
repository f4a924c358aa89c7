package promises

import (
	"math"
	"time"
)

// Loss is the moment at which a shard lost every replica, to be recovered later.
//
// The spends that its log had accepted and no round had taken are gone. They must
// expire, or be certified by their deadline from the new log, where they have
// no place before other spends or their rivals. Nothing else is excused.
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
