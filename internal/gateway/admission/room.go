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
	idle   int     // signs since a phone came for its turn
}

var (
	lineFill   = tune("LFILL", .5)
	lineGrowth = tune("LGROW", 1.5)
	lineShare  = tune("LSHARE", .25)
	lineHead   = tune("LHEAD", 1)
)

func (l *line) observe(capacity, lately, free float64, interval time.Duration) {
	l.others.observe(interval, samples)
	l.idle++
	room := min(capacity*lineHead, lineGrowth*lately)
	l.Pace = max(min(room-l.others.rate, free/lineFill), lineShare*min(room, lately))
	l.Usual += (l.Pace - l.Usual) / (5 * samples)
}
