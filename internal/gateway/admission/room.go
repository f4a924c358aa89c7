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
// As they lose nothing by waiting it errs on the low side, which keeps the others' waits short.
type line struct {
	Room
	called, others average // requests that were admitted, with a turn and with none
	idle           int     // signs since a phone came for its turn
}

const (
	// The line may have lineGrowth times the work that was lately done, as nothing yet shows what the shards can take.
	lineGrowth = 1.7
	// It would fill what is free of the window in lineFill. So it slows before the window refuses anyone.
	lineFill = 500 * time.Millisecond
	// While it has phones, a queue at the shards counts lineCaution times. Terminals wait in that too.
	lineCaution = 2
	// lineShare of the work is the line's, however many others come.
	lineShare = 0.25
)

// observe takes the capacity, the work that was lately done in a second, the room in the window, and the limit of the link.
func (l *line) observe(capacity, lately, free, link float64, interval time.Duration) {
	l.called.observe(interval, samples)
	l.others.observe(interval, samples)
	l.idle++
	spare := min(capacity, lineGrowth*lately) - l.others.rate
	l.Pace = min(max(min(spare, free/lineFill.Seconds()), lineShare*min(capacity, lately)), (1-lineShare)*link)
	l.Usual = min(l.Usual+(l.Pace-l.Usual)/(5*samples), link)
}
