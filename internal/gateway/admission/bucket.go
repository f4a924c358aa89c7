package admission

import "time"

// bucket counts how far ahead of a rate requests have been admitted.
type bucket struct {
	rate  float64       // in a second
	ahead float64       // requests
	saves float64       // how many requests it may fall behind, and make up later
	asOf  time.Duration // zero at first; the clock may be below that
}

// lead returns that as a time.
func (b *bucket) lead(now time.Duration) time.Duration {
	if now > b.asOf || b.asOf == 0 { // different connections' requests may come a little out of order
		b.ahead, b.asOf = max(b.ahead-b.rate*(now-b.asOf).Abs().Seconds(), -b.saves), now
	}
	return time.Duration(b.ahead / b.rate * float64(time.Second))
}

// setRate forgives any lead beyond most. A fall in the rate would otherwise keep everyone out for long.
func (b *bucket) setRate(now time.Duration, rate float64, most time.Duration) {
	b.lead(now)
	if b.rate = rate; b.lead(now) > most {
		b.ahead = rate * most.Seconds()
	}
}

// average is the rate of something, over the last few signs.
type average struct {
	rate  float64 // in a second
	count float64 // since the last sign
}

func (a *average) observe(interval time.Duration, signs float64) {
	a.rate, a.count = a.rate+(a.count/interval.Seconds()-a.rate)/signs, 0
}
