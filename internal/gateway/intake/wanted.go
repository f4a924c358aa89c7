package intake

import (
	"time"

	"keelstone.example/keelstone/internal/gateway/clock"
)

// Unwanted returns how long any new request would wait in its dispatcher's inbox. It may as well wait unread.
func (in *Intake) Unwanted() time.Duration {
	until := clock.Never
	for _, d := range in.dispatchers.all[:len(in.dispatchers.all)-1] { // the last has only refusals
		until = min(until, clock.Instant(d.gatherUntil.Load()))
	}
	return max(until-clock.Now(), 0)
}
