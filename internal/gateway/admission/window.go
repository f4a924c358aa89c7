package admission

import (
	"math"
	"slices"
	"time"
)

// window bounds the requests in flight, from when answers are late in a surge until that has ended.
//
// A rate cannot do this alone. Most of a spend's cost falls due a round or more after it is admitted,
// so a rate that followed the queue would learn of each mistake that much too late. A window lets
// requests in only as fast as answers leave, so it need not be exact: one that is a third too large makes
// waits a third longer, and serves as many. It starts at what is in flight, and moves slowly
// towards the size at which answers wait aimedWait.
//
// The usual rate of spends may fill it twice over, since they pile up in any outage. They may not
// go on for ever: clients ask again for as long as they wait, so a long queue makes its own load.
type window struct {
	size float64 // zero while there is none

	inFlight [samples]float64 // at each sign of the last round, newest first
	// Between two signs, answers are taken to leave as fast as they just did.
	seenAt         time.Duration
	leaving, taken float64 // in a second, and since then

	spends average // that are offered
	usual  float64 // their rate in calm
}

const (
	// Proofs come all at once, so at a gateway that is just fully used they wait this long on average.
	aimedWait = 450 * time.Millisecond
	// In a round the window grows by rise if no answer waits, and shrinks by fall at most.
	rise, fall = 0.25, 0.15
	// Refusals begin at the window's size, and are complete at windowSpan of it more.
	windowSpan = 0.25
	// overUsual allows for retries, and for clients who come from another gateway.
	overUsual = 1.3
	// A surge lasts for surgeSigns after its last refusal, as clients hold back for nearly as long.
	surgeSigns = 3 * samples
)

func (w *window) observe(now, interval time.Duration, inSurge bool, s Signs) {
	copy(w.inFlight[1:], w.inFlight[:])
	w.inFlight[0], w.seenAt, w.leaving, w.taken = float64(s.InFlight), now, float64(s.Finished)/interval.Seconds(), 0
	w.spends.observe(interval, samples/2)
	most, wait := slices.Max(w.inFlight[:]), max(s.Answers, time.Duration(float64(s.Shards)*tShard))
	switch {
	case !inSurge:
		w.size = 0
		w.usual += (w.spends.rate - w.usual) / (5 * samples)
	case w.size > 0:
		// It stays near what is in flight. Further off it would hold nothing back, or take long to open again.
		size := w.size * (1 + max(rise*(1-wait.Seconds()/aimedWait.Seconds()), -fall)/samples)
		w.size = max(min(size, max(w.size, most*(1+windowSpan))), min(w.size, most/(1+2*windowSpan)), minRate)
	case wait > aimedWait:
		w.size = max(most, minRate)
	}
}

// free is how many more requests it has room for.
func (w *window) free() float64 {
	if w.size == 0 {
		return math.Inf(1)
	}
	return w.size - w.inFlight[0]
}

func (w *window) fullness(now time.Duration) float64 {
	if w.size == 0 {
		return 0
	}
	used := (w.inFlight[0] + max(w.taken-w.leaving*max(now-w.seenAt, 0).Seconds(), 0)) / w.size
	timesUsual := (w.spends.rate + 2*w.spends.count + 1) / (overUsual * w.usual)
	return 1 + (min(used, max(timesUsual, used/2))-1)/windowSpan
}
