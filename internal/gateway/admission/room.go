package admission

import "time"

// Room is what a waiting room needs to know of the gateway behind it.
type Room struct {
	// Pace is how many turns to call in a second, just now.
	Pace float64
	// Usual is what that comes to over some seconds. It is never zero.
	Usual float64
}

// line sets the pace for phones that can wait: the capacity, less what others use.
// As they lose nothing by waiting, it errs on the low side, and keeps the others' waits short.
type line struct {
	Room
	others average // requests that were admitted with no turn
	wait   float64 // seconds
}

var (
	lineWait = tune("LWAIT", .3)
	lineDrain = tune("LDRAIN", 3)
	lineGrowth = tune("LGROW", 1.5)
)

// lineShare of the room is the line's, however many others come.
const lineShare = 0.25

func (l *line) observe(capacity, lately float64, s Signs, interval time.Duration) {
	l.others.observe(interval, samples)
	l.wait += (max(s.Answers, s.Shards).Seconds() - l.wait) / samples
	room := min(capacity, lineGrowth*lately) * min(max(1+(lineWait-l.wait)/lineDrain, 0.5), 1.1)
	l.Pace = max(room-l.others.rate, lineShare*room)
	l.Usual += (l.Pace - l.Usual) / (5 * samples)
}
