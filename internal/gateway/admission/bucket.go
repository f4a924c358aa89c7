package admission

import "time"

// bucket counts how far ahead of a rate requests have been admitted.
type bucket struct {
	rate  float64 // in a second
	ahead float64 // requests
	asOf  time.Duration
}

// lead returns that as a time.
func (b *bucket) lead(now time.Duration) time.Duration {
	if now > b.asOf { // different connections' requests may come a little out of order
		b.ahead, b.asOf = max(b.ahead-b.rate*(now-b.asOf).Seconds(), 0), now
	}
	return time.Duration(b.ahead / b.rate * float64(time.Second))
}

// setRate forgives any lead beyond most. A fall in the rate would otherwise keep everyone out for long.
func (b *bucket) setRate(now time.Duration, rate float64, most time.Duration) {
	b.lead(now)
	b.rate, b.ahead = rate, min(b.ahead, rate*most.Seconds())
}
