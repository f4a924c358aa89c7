package loop

import "time"

// Moment is a reading of both of a node's clocks. The monotonic one stands still while
// a machine is suspended, and the wall clock can be set back, so a lease ends by either.
type Moment struct {
	Elapsed   time.Duration
	UnixMilli int64
}

// MomentOf reads a loop's clocks.
func MomentOf(l Loop) Moment { return Moment{l.Elapsed(), l.Now().UnixMilli()} }

// Within reports whether less than d lies between m and a later moment, by both clocks.
func (m Moment) Within(d time.Duration, of Moment) bool {
	return of.Elapsed-m.Elapsed < d && of.UnixMilli-m.UnixMilli < d.Milliseconds()
}
