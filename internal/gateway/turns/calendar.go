package turns

import (
	"math"
	"time"
)

const (
	// Within jamMemory of a jam, a second is booked for jammedShare of the most knocks that have got through in one.
	// It always has room for returnRoom times the pace, so that enough holders are at hand.
	jammedShare, returnRoom = 0.25, 2
	// That most fades over knockMemory.
	jamMemory, knockMemory = time.Minute, 5 * time.Minute
	// calendarSeconds covers longestWait.
	calendarSeconds = 4096
)

// calendar bounds how many holders are told to come back in any second. Their knocks can fill the link, which slows
// the line and makes holders look absent. The head then runs ahead, all are due at once, and the link stays full.
// Putting holders off costs order, so without a jam only those who are due and find no room are put off.
// journal/knocks-that-fill-a-link.md has the runs.
type calendar struct {
	booked   [calendarSeconds]tally
	knocks   tally
	most     float64
	jammedAt time.Time
}

// tally counts for one second, and starts again for another.
type tally struct{ second, count uint32 }

func (t *tally) in(second uint32) *uint32 {
	if t.second != second {
		*t = tally{second: second}
	}
	return &t.count
}

func (c *calendar) noteKnock(now time.Time) {
	// Readers' clocks are read before the lock, and so come a little out of order.
	second := secondOf(now)
	if second+1 == c.knocks.second {
		second++
	}
	if second > c.knocks.second {
		c.most *= math.Exp(-float64(second-c.knocks.second) / knockMemory.Seconds())
	}
	count := c.knocks.in(second)
	*count++
	c.most = max(c.most, float64(*count))
}

// book returns the wait until the first second that has room, from wait on. It puts nobody off beyond longest.
func (c *calendar) book(now time.Time, wait, longest time.Duration, pace float64, due bool) time.Duration {
	room := math.Inf(1)
	if now.Sub(c.jammedAt) < jamMemory {
		room = max(jammedShare*c.most, returnRoom*pace)
	} else if due {
		room = max(c.most, returnRoom*pace)
	}
	for second := secondOf(now.Add(wait)); ; second, wait = second+1, wait+time.Second {
		if count := c.booked[second%calendarSeconds].in(second); float64(*count) < room || wait+time.Second > longest {
			*count++
			return wait
		}
	}
}
