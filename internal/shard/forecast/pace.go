package forecast

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const (
	day = 24 * time.Hour
	// The pace is measured over whole weeks of periods. A period is a day, or a seventh of a younger network's life.
	week, month = 7, 28

	// A measurement reads up to 800 headers. It is repeated every quarter of an hour, or sooner while the periods are short.
	restsInAPeriod = 96
	minRest        = 5 * time.Second
)

// Rounds are a replica's certified rounds.
type Rounds interface {
	Latest() chain.Round
	// Complete reports whether Latest is the network's newest, or nearly.
	Complete() bool
	// Checkpoint is called from a job.
	Checkpoint(round uint64) (proof.Checkpoint, error)
}

// pace is what the whole network adds in a day.
type pace struct {
	leaves, rounds float64
	period         time.Duration // zero until it is measured
}

// measurePace runs in a job.
func measurePace(newest proof.Header, get func(round uint64) (proof.Checkpoint, error)) (pace, error) {
	first, err := get(1)
	if err != nil {
		return pace{}, err
	}
	end := time.UnixMilli(newest.Time)
	age := end.Sub(time.UnixMilli(first.Time))
	period := min(day, age/week).Truncate(time.Millisecond)
	if period == 0 {
		return pace{}, nil
	}
	var added []float64 // in each period, newest first
	later := newest
	for range min(month, age/period) {
		end = end.Add(-period)
		round, err := proof.RoundAt(end, newest, get)
		if err != nil {
			return pace{}, err
		}
		earlier, err := get(round)
		if err != nil {
			return pace{}, err
		}
		added, later = append(added, float64(later.Leaves-earlier.Leaves)), earlier.Header
	}
	inADay := float64(day) / float64(period)
	return pace{usual(added) * inADay, float64(newest.Round-later.Round) / float64(len(added)) * inADay, period}, nil
}

// usual returns what to expect of a period. It reorders added, which is newest first and has at least a week.
//
// An hour at peak adds as much as ten usual days, and may fall in two periods. So in the mean, the two busiest
// count only as much as the third, and a peak counts once it recurs. That mean takes weeks to follow
// a lasting rise, which the last week's median does in four days. The result is the higher of the two.
func usual(added []float64) float64 {
	slices.Sort(added[:week])
	median := added[week/2]
	slices.Sort(added)
	sum := 0.0
	for _, leaves := range added {
		sum += min(leaves, added[len(added)-3])
	}
	return max(median, sum/float64(len(added)))
}
