// Package clock is the monotonic clock that all parts of a gateway share.
package clock

import (
	"math"
	"time"
)

// Instant is a reading of Now.
type Instant = time.Duration

// The instants after and before all others.
const (
	Never   = Instant(math.MaxInt64)
	Already = Instant(math.MinInt64)
)

var processStart = time.Now()

// Now is never zero, which leaves zero to mean "not yet".
func Now() Instant { return time.Since(processStart) + 1 }
