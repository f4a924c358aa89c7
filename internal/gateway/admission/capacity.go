package admission

import "time"

// capacity estimates the requests that a gateway can serve in a second, in two ways.
//
// The forecast is its cores over the processor time that a request has lately taken. It is there
// before any surge, and follows the machine and the mix of carriers. It is too high if other
// processes take the cores, or if the shards are the limit. What is shown then corrects it: the
// work that was got through, over the time for which work was waiting.
type capacity struct {
	cores           float64
	processor, busy sums
}

// sums are some work and the seconds that it took, with the older part fading.
type sums struct{ work, seconds float64 }

func (s *sums) add(work, seconds, signs float64) {
	s.work, s.seconds = s.work*(1-1/signs)+work, s.seconds*(1-1/signs)+seconds
}

const (
	// earlyShare of a request's work is done when it is admitted, and the rest when it is answered.
	earlyShare = 1.0 / 3
	// The forecast remembers so many signs, and what is shown far fewer, as a shortage may end at any time.
	forecastSigns, shownSigns = 10 * samples, 2 * samples
	// An idle gateway expects coreRate of each core. That guess weighs as much as guessSeconds of processor time.
	coreRate, guessSeconds = 100 * minRate, 0.25
)

// observe takes the requests that were admitted since the last signs.
func (c *capacity) observe(admitted float64, s Signs, interval time.Duration) {
	work, waited := earlyShare*admitted+(1-earlyShare)*float64(s.Finished), 0.0
	if s.Flooded && tFlooded > 0 || max(s.Answers, s.Requests) >= interval/2 {
		waited = interval.Seconds()
	}
	c.processor.add(work, s.Processor.Seconds(), forecastSigns)
	c.busy.add(max(work, minRate*interval.Seconds()), waited, shownSigns)
}

func (c *capacity) forecast() float64 {
	return c.cores * (c.processor.work + coreRate*guessSeconds) / (c.processor.seconds + guessSeconds)
}

// shown is infinite if nothing has waited.
func (c *capacity) shown() float64 { return max(c.busy.work, 1) / c.busy.seconds }

// lately is the work that has been done in a second.
func (c *capacity) lately(interval time.Duration) float64 {
	return c.busy.work / (shownSigns * interval.Seconds())
}
