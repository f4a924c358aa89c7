package loop

import (
	"context"
	"iter"
	"time"
)

// Periodic work runs when the wall clock is at a multiple of its period. Waking an idle process
// costs more than most such work. This way a process's timers share one wake-up, and so do
// the messages that its peers' timers send it, as far as their clocks agree.

// untilNext returns the wait for the first multiple of period that is over half a period away.
// So a clock that jumps moves one tick, by half a period at most.
func untilNext(now time.Time, period time.Duration) time.Duration {
	return now.Round(period).Add(period).Sub(now)
}

// Every runs f every d, starting about d from now, until the node stops.
func Every(l Loop, d time.Duration, f func()) {
	l.After(untilNext(l.Now(), d), func() {
		Every(l, d, f)
		f()
	})
}

// Ticks is Every for a goroutine. It counts from zero, starting at once, until ctx ends.
func Ticks(ctx context.Context, d time.Duration) iter.Seq[int] {
	return func(yield func(int) bool) {
		for tick := 0; ctx.Err() == nil; tick++ {
			next := time.After(untilNext(time.Now(), d))
			if !yield(tick) {
				return
			}
			select {
			case <-next:
			case <-ctx.Done():
			}
		}
	}
}
