package datagramserver

import "time"

const (
	// A round is divided into this many slots.
	slotsInRound = 32
	// roundsKept reaches back past a committee that takes three rounds to certify.
	roundsKept = 6
	// certifyTime is about how long after a round's close its proofs come, if no spend has shown that.
	certifyTime = 120 * time.Millisecond
	// forecastMargin allows for a round that is a little later than the last few.
	forecastMargin = 60 * time.Millisecond
)

// forecast says how long a spend will wait here for its proof to be sent. Rounds close on a
// grid, so it is about as long as the spends waited that came a whole number of rounds before
// it. That covers the close, the committee and the outbox, and needs to know of none of them.
type forecast struct {
	origin time.Time
	round  time.Duration
	slots  [(roundsKept + 1) * slotsInRound]slot
}

// slot is the longest wait of the spends that came in one stretch of time.
type slot struct {
	number  int64
	longest time.Duration
}

func (f *forecast) slotAt(born time.Time) int64 {
	return int64(len(f.slots)) + int64(born.Sub(f.origin)/(f.round/slotsInRound)) // so that no earlier one is negative
}

func (f *forecast) note(born time.Time, waited time.Duration) {
	number := f.slotAt(born)
	if s := &f.slots[number%int64(len(f.slots))]; number > s.number || number == s.number && waited > s.longest {
		*s = slot{number, waited}
	}
}

// wait returns the forecast for a spend that came at born, or a guess if no earlier spend came at such a time.
func (f *forecast) wait(born time.Time) (wait time.Duration, known bool) {
	own, longest := f.slotAt(born), time.Duration(0)
	for back := int64(1); back <= roundsKept; back++ {
		// The next slot too, in case this spend is the first to miss the close.
		for next := range int64(2) {
			number := own - back*slotsInRound + next
			if s := f.slots[number%int64(len(f.slots))]; s.number == number {
				longest = max(longest, s.longest)
			}
		}
	}
	if longest == 0 {
		return f.round + certifyTime, false
	}
	return longest + forecastMargin, true
}
