package bench

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64)

// stretch is a part of the run in which the rate is constant.
type stretch struct {
	from, to time.Duration
	times    float64 // the rate, as a multiple of the usual one
}

// shape is a whole run's stretches, in order.
type shape []stretch

func steady(duration time.Duration) shape { return shape{{0, duration, 1}} }

// drawShape places the bursts. Where two overlap, what each adds is summed.
func drawShape(rng *rand.Rand, bursts []Burst, duration time.Duration) (s shape) {
	type change struct {
		at time.Duration
		by float64
	}
	changes := []change{{at: duration}}
	for _, b := range bursts {
		b.each(rng, duration, func(at time.Duration) time.Duration {
			extra, length := b.Times.draw(rng)-1, b.For.draw(rng)
			changes = append(changes, change{at, extra}, change{min(at+length, duration), -extra})
			return length
		})
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	from, times := time.Duration(0), 1.0
	for _, c := range changes {
		if c.at > from {
			s = append(s, stretch{from, c.at, times})
		}
		from, times = c.at, times+c.by
	}
	return s
}

// weight is how many nanoseconds the usual rate would take to send as much.
func (s stretch) weight() float64 { return float64(s.to-s.from) * s.times }

func (s shape) weight() (sum float64) {
	for _, part := range s {
		sum += part.weight()
	}
	return sum
}

// count returns how many requests a usual rate comes to.
func (s shape) count(rate float64) uint64 {
	return uint64(math.Round(rate * s.weight() / float64(time.Second)))
}

// arrivals is a Poisson process that is known to have a given number of events:
// that many uniform points of a shape's weight, drawn in increasing order.
type arrivals struct {
	rng   *rand.Rand
	left  uint64
	shape shape         // from the stretch that next is in
	rest  float64       // the weight after next
	later float64       // the weight after that stretch
	next  time.Duration // or never
}

func newArrivals(rng *rand.Rand, count uint64, s shape) *arrivals {
	a := &arrivals{rng: rng, left: count, shape: s, rest: s.weight(), later: s[1:].weight()}
	a.take()
	return a
}

// take returns next, and draws the one after.
func (a *arrivals) take() time.Duration {
	at := a.next
	a.next = never
	if a.left == 0 {
		return at
	}
	a.rest *= math.Exp(-a.rng.ExpFloat64() / float64(a.left))
	a.left--
	for a.rest < a.later && len(a.shape) > 1 {
		a.shape = a.shape[1:]
		a.later -= a.shape[0].weight()
	}
	part := a.shape[0]
	a.next = min(max(part.to-time.Duration((a.rest-a.later)/part.times), at), part.to-1)
	return at
}
