package netview

import "time"

// Instant is a time on the host's monotonic clock. Unlike a time.Time, it holds no
// pointer. It is never zero, which leaves zero to mean "not yet".
type Instant = time.Duration

// Clock tells the time.
type Clock interface {
	// Now is the wall clock. It only ever tells the age of the first round to be heard of.
	Now() time.Time
	Elapsed() Instant
}

// Host is all that a gateway's logic knows of the world.
type Host interface {
	Clock
	// Send never blocks, and may lose the message.
	Send(to string, m any)
}
