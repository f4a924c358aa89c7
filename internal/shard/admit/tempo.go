package admit

import (
	"cmp"
	"math"
	"time"

	"keelstone.example/keelstone/internal/cluster/beat"
)

const (
	// gatherFor is how long a spend that waits for no beat waits for others.
	gatherFor = 4 * time.Millisecond
	// promptEvery is how often clients who wait for their acceptances can have an entry made between beats.
	promptEvery = 20 * time.Millisecond
	// Under busyRate spends a second, most would be alone in their beats, so waiting would save nothing.
	// One message counts as at most burstCounts of them, as a lone burst makes few entries anyway.
	busyRate, burstCounts = 16, 8
)

// tempo decides when a leader makes its next entry. Package beat has the reasons.
type tempo struct {
	round time.Duration

	rate   float64 // spends a second, as of rateAt: each second leaves 1/e of it
	rateAt time.Duration

	grid beat.Grid
	// The cut-off suits the quickest entries. The beats crowd before it, and so cover those that take longer.
	screening, marking quickest
	cutAt              time.Duration // when the last batch was taken
}

// quickest is the least time that a stage took, in the last round in which it had work.
type quickest struct{ past, present time.Duration }

func (q *quickest) note(took time.Duration) { q.present = min(cmp.Or(q.present, took), took) }

func (q *quickest) endRound() time.Duration {
	*q = quickest{past: cmp.Or(q.present, q.past)}
	return q.past
}

func (t *tempo) rateNow(now time.Duration) float64 {
	return t.rate * math.Exp((t.rateAt - now).Seconds())
}

func (t *tempo) noteOffered(spends int, now time.Duration) {
	t.rate, t.rateAt = t.rateNow(now)+float64(min(spends, burstCounts)), now
}

// follow sets the beats by when a round's last step is due. It is called
// once a round, early in it, so that the gateways hear of a change before the gaps get short.
func (t *tempo) follow(lastStep time.Duration) {
	t.grid = beat.Grid{CutOff: lastStep - t.screening.endRound() - t.marking.endRound(), Round: t.round}
}

// beats returns the zero grid while the shard is quiet, and until the term's first round.
//
// They go on while rounds are late or fail. A close then comes at any moment, and the spends that it misses
// make the next, which is on time. An entry for every spend would cost most just when there is a backlog.
func (t *tempo) beats(now time.Duration) beat.Grid {
	if t.rateNow(now) < busyRate {
		return beat.Grid{}
	}
	return t.grid
}

// due returns when a spend that has just come is to be screened, unless a whole batch gathers sooner.
func (t *tempo) due(prompt bool, now time.Duration) time.Duration {
	grid := t.beats(now)
	if grid.IsZero() {
		return now + gatherFor
	}
	at, _ := grid.Next(now)
	if prompt {
		return min(at, max(now+gatherFor, t.cutAt+promptEvery))
	}
	return at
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
