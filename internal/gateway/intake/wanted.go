package intake

import (
	"time"

	"keelstone.example/keelstone/internal/gateway/clock"
)

// Unwanted returns how long any new request would wait in its dispatcher's inbox. It may as well wait unread.
func (in *Intake) Unwanted() time.Duration {
	lookups, _ := in.UnwantedByKind()
	return lookups
}

// UnwantedByKind also returns how long a spend would wait, for that or for the next beat of any shard's.
func (in *Intake) UnwantedByKind() (lookups, spends time.Duration) {
	inbox, beat := clock.Never, clock.Never
	for _, d := range in.dispatchers.all[:len(in.dispatchers.all)-1] { // the last has only refusals
		inbox, beat = min(inbox, clock.Instant(d.takenAt.Load())), min(beat, clock.Instant(d.nextBeat.Load()))
	}
	if beat == clock.Never {
		beat = inbox
	}
	now := clock.Now()
	return max(inbox-now, 0), max(beat-now, 0)
}
