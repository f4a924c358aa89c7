// Package beat times a busy shard's batches.
//
// Each log entry wakes every replica and seat, and has them sync and sign, whatever its size. But a
// spend gains nothing by being logged early: its proof comes with its round. So a leader makes one
// entry on each of a few beats a round, and gateways send their spends to arrive just before those.
//
// The beats count back from the cut-off, which is the last moment at which a new entry could still be
// in the round. Entries do not all take equally long, so the last beats may miss it, and their spends wait
// a round more. A gap is therefore no longer than the time that is left after it: an entry that is late by
// some time costs the round at most about as much again of earlier spends. journal/timed-batches.md has the measurements.
package beat

import "time"

const (
	// LongestGap is the most that gathering delays an acceptance, but for a gateway's margin.
	LongestGap = 200 * time.Millisecond
	// lastGap ends at the cut-off. The longest waits for a proof grow by about that.
	lastGap = LongestGap / 16
	// minBeats keeps a short round's work spread over it.
	minBeats = 5
)

// Grid is a shard's beats by one node's clock. They repeat every round, as closes do. The zero Grid has none.
type Grid struct {
	CutOff time.Duration // of any round, past or future
	Round  time.Duration
}

// IsZero reports that there are no beats, so that nothing should wait for one.
func (g Grid) IsZero() bool { return g.Round == 0 }

// ToCutOff returns the time until the next cut-off, which is more than zero and at most a round.
func (g Grid) ToCutOff(now time.Duration) time.Duration {
	return g.Round - ((now-g.CutOff)%g.Round+g.Round)%g.Round
}

// Next returns the first beat after now, and the gap that it ends.
func (g Grid) Next(now time.Duration) (at, gap time.Duration) {
	left, longest := g.ToCutOff(now), min(g.Round/minBeats, LongestGap)
	for early := time.Duration(0); ; early += gap { // how long before the cut-off a beat is
		gap = min(max(early, lastGap), longest)
		if early+gap >= left {
			return now + left - early, gap
		}
	}
}
