package upgrade

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

const (
	// leastStall gives every node the time to take a roster, which needs certifiers that have not left yet.
	leastStall = time.Second
	// retryCrashed is how long a node that has gone back by itself waits for a round. If all the others
	// have gone back too, rounds come, and it stays. If not, its place is with them.
	retryCrashed = 10 * time.Second
)

// timing decides when a node leaves its program.
type timing struct {
	after uint64    // the release's round
	round uint64    // the newest that the node has seen, up to that
	since time.Time // when either last changed
}

// due reports whether a node that has seen a round is to leave now.
func (t *timing) due(r roster.Release, round uint64, roundLength time.Duration, crashed bool, now time.Time) bool {
	wait := retryCrashed
	switch {
	case crashed:
	case round >= r.Round:
		round, wait = r.Round, roundLength/2 // for a busy round's proofs to reach the clients, and its leaves the disks
	default:
		wait = max(2*roundLength, leastStall) // the others have left, or this program certifies nothing
	}
	if t.since.IsZero() || t.after != r.Round || t.round != round {
		*t = timing{r.Round, round, now}
	}
	return now.Sub(t.since) >= wait
}
