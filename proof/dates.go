package proof

import (
	"fmt"
	"time"
)

// RoundAt returns the last round that is dated at or before a time, or 0 if none is. No round is dated before its
// parent, so it bisects. It fails unless newest is dated later, since a round that is yet to come could be the answer.
func RoundAt(at time.Time, newest Header, get func(round uint64) (Checkpoint, error)) (uint64, error) {
	if newest.Time <= at.UnixMilli() {
		return 0, fmt.Errorf("no round after %s is known yet: the newest is round %d, of %s",
			at.UTC().Format(time.RFC3339), newest.Round, time.UnixMilli(newest.Time).UTC().Format(time.RFC3339))
	}
	early, late := uint64(0), newest.Round
	for late-early > 1 {
		middle := early + (late-early)/2
		round, err := get(middle)
		if err != nil {
			return 0, err
		}
		if round.Time <= at.UnixMilli() {
			early = middle
		} else {
			late = middle
		}
	}
	return early, nil
}
