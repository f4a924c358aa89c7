package aggregator

import "time"

const (
	defaultMaxRate = 400_000
	burstSeconds   = 0.5 // of credit; a new leader meets about this much backlog

	// maxStrain is how much a round's spends may be delayed by our own work, as
	// a share of a round of a second or more. The time that the committee takes
	// does not count: slow certification is pipelined, and admitting less would
	// not shorten it.
	maxStrain = 0.6
	// Proofs are also late when gateways are busy refusing, which admitting
	// less would not cure, so their lateness is divided by this.
	lateDiscount = 3

	// shedLookupRate is the lookups a second that a leader still answers while
	// it turns spends away.
	shedLookupRate = 50_000
)

// throttle finds the rate that this machine can certify, which depends on its
// processor and on what else runs on it, and admits no more.
type throttle struct {
	ceiling, rate float64 // weight a second
	credit        float64
	creditAt      time.Duration
	strained      bool    // the last round was
	recent        float64 // about the most that a recent round held, a second
}

func newThrottle(ceiling int, now time.Duration) throttle {
	rate := float64(ceiling)
	return throttle{ceiling: rate, rate: rate, credit: rate * burstSeconds, creditAt: now}
}

func (t *throttle) allows(now time.Duration) bool {
	t.credit = min(t.rate*burstSeconds, t.credit+t.rate*(now-t.creditAt).Seconds())
	t.creditAt = now
	return t.credit > 0
}

func (t *throttle) charge(weight int) { t.credit -= float64(weight) }

// observe takes the weight of a round whose proofs have all gone, and the delay
// that our own work added to them. One slow round is let pass, as a failover or
// a failed attempt gives one at any rate.
func (t *throttle) observe(weight int, delay, round time.Duration) {
	strain := delay.Seconds() / (maxStrain * max(round, time.Second).Seconds())
	t.recent = max(float64(weight)/round.Seconds(), 0.9*t.recent)
	switch {
	case strain <= 1:
		t.rate, t.strained = t.rate*(1+(1-strain)/4), false
	case t.strained: // the next round was admitted before this cut, so it is let pass too
		t.rate, t.strained = min(t.rate, t.recent)*max(1/strain, 0.85), false
	default:
		t.strained = true
	}
	t.rate = min(max(t.rate, t.ceiling/16), t.ceiling)
	admitRate.Set(t.rate)
}
