package admit

import (
	"cmp"
	"math"
	"time"

	"keelstone.example/keelstone/internal/cluster/beat"
)

const (
	// A spend that waits for no beat waits gatherFor for others, and until entriesEvery has passed since the last entry.
	gatherFor, entriesEvery = 4 * time.Millisecond, 12 * time.Millisecond
	// Under busyRate spends a second, most would be alone in their beats, so waiting would save nothing.
	// One message counts as at most burstCounts of them, as a lone burst makes few entries anyway.
	busyRate, burstCounts = 16, 8
)

// tempo decides when a leader makes its next entry. Package beat has the reasons.
type tempo struct {
	round time.Duration

	offered, logged rate

	grid beat.Grid
	// The cut-off suits the quickest entries. The beats crowd before it, and so cover those that take longer.
	screening, marking quickest
	cutAt              time.Duration // when the last batch was taken
}

// quickest is the least time that a stage took, in the last round in which it had work.
type quickest struct{ past, present, latest time.Duration }

func (q *quickest) note(took time.Duration) {
	q.present, q.latest = min(cmp.Or(q.present, took), took), took
}

func (q *quickest) endRound() time.Duration {
	q.past, q.present = cmp.Or(q.present, q.past), 0
	return q.past
}

// rate is spends a second, as of a time: each second leaves 1/e of it.
type rate struct {
	spends float64
	asOf   time.Duration
}

func (r rate) at(now time.Duration) float64 { return r.spends * math.Exp((r.asOf - now).Seconds()) }

func (r *rate) add(spends int, now time.Duration) { *r = rate{r.at(now) + float64(spends), now} }

func (t *tempo) noteOffered(spends int, now time.Duration) {
	t.offered.add(min(spends, burstCounts), now)
}

// follow sets the beats by when a round's last step is due, and how old an entry must be to go in that unmarked. It is called
// once a round, early in it, so that the gateways hear of a change before the gaps get short.
func (t *tempo) follow(lastStep, ripe time.Duration) {
	t.grid = beat.Grid{CutOff: lastStep - t.screening.endRound() - min(t.marking.endRound(), ripe), Round: t.round}
}

// beats returns the zero grid while the shard is quiet, and until the term's first round.
//
// They go on while rounds are late or fail. A close then comes at any moment, and the spends that it misses
// make the next, which is on time. An entry for every spend would cost most just when there is a backlog.
func (t *tempo) beats(now time.Duration) beat.Grid {
	if t.offered.at(now) < busyRate {
		return beat.Grid{}
	}
	return t.grid
}

// due returns when a spend that has just come is to be screened, unless a whole batch gathers sooner.
func (t *tempo) due(prompt bool, now time.Duration) time.Duration {
	grid, soon := t.beats(now), max(now+gatherFor, t.cutAt+entriesEvery)
	if grid.IsZero() {
		return soon
	}
	at, _ := grid.Next(now)
	if prompt {
		return min(at, soon)
	}
	return at
}

// logWait returns how long entries wait for their marks, given the age of the oldest that has none. Just after
// a mark, the next entry is younger by the gap between them, though the log is no quicker than the last one found it.
func (t *tempo) logWait(oldest time.Duration) time.Duration {
	return max(oldest, min(t.marking.latest, oldest+beat.LongestGap))
}

// ToCutOff returns the time until the next cut-off, or zero if the leader keeps no beats.
func (a *Admitter) ToCutOff() time.Duration {
	now := a.env.Elapsed()
	grid := a.tempo.beats(now)
	if grid.IsZero() {
		return 0
	}
	return grid.ToCutOff(now)
}
