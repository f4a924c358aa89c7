package admission

import (
	"math"
	"slices"
	"time"
)

// window bounds the requests in flight, from when answers or the shards are late in a surge, or answers are a round late.
//
// A rate cannot do this alone. Most of a spend's cost falls due a round or more after it is admitted,
// so a rate that followed the queue would learn of each mistake that much too late. A window lets
// requests in only as fast as answers leave, so it need not be exact: one that is a third too large makes
// waits a third longer, and serves as many. It starts at what is in flight, and moves slowly
// towards the size at which the later of the two waits as long as is aimed for.
//
// The usual rate of spends may fill it twice over, but may not go on for ever:
// clients ask again for as long as they wait, so a long queue makes its own load.
type window struct {
	size    float64 // zero while there is none
	lateFor int     // counts down the signs since answers or the shards were late

	inFlight [samples]float64 // at each sign of the last round, newest first
	// Between two signs, answers are taken to leave as fast as they just did.
	seenAt         time.Duration
	leaving, taken float64 // in a second, and since then
}

const (
	// Proofs come all at once, so at a gateway that is just fully used they wait this long on average.
	aimedWait = 450 * time.Millisecond
	// A shard that is fully used needs a queue of so many rounds, or it would run out of work between its steps.
	aimedShardWait = 0.75
	// In a round the window grows by rise if no answer waits, and shrinks by fall at most.
	rise, fall = 0.25, 0.2
	// Refusals begin at the window's size, and are complete at windowSpan of it more.
	windowSpan = 0.25
	// It starts stallRoom times as large if it opens for a stall or an outage, and no surge.
	stallRoom = 1.6
	// pauseRounds of spends pile up in an outage, before the shards refuse any more.
	pauseRounds = 5
	// A surge lasts for surgeSigns after its last refusal, as clients hold back for nearly as long.
	surgeSigns = 3 * samples
)

// observe takes the signs since anything was last refused or made to wait, and whether answers have queued for longer than a stall.
func (w *window) observe(now, round time.Duration, calm int, queued bool, u *usual, s Signs) {
	copy(w.inFlight[1:], w.inFlight[:])
	w.inFlight[0], w.seenAt, w.leaving, w.taken = float64(s.InFlight), now, float64(s.Finished)*samples/round.Seconds(), 0
	most, wait := slices.Max(w.inFlight[:]), max(s.Answers.Seconds()/aimedWait.Seconds(), s.Shards.Seconds()/(aimedShardWait*round.Seconds()))
	if s.Flooded {
		wait = max(wait, 1)
	}
	if w.lateFor = max(w.lateFor-1, 0); wait >= 1 {
		w.lateFor = samples
	}
	switch {
	case w.size == 0 && (w.late() && calm < surgeSigns || s.Answers > round && queued):
		w.size = max(most, minRate)
		if u.afterOutage {
			w.size = max(stallRoom*w.size, pauseRounds*round.Seconds()*u.rate)
		} else if u.times() <= 1 { // it has met a stall
			w.size *= stallRoom
		}
	case w.size == 0:
	case calm >= surgeSigns && s.Answers <= aimedWait:
		w.size = 0
	case w.late() && u.afterOutage: // that backlog goes by itself
	case wait > 1 && calm < samples, wait < 1 && most*(1+windowSpan) > w.size: // it changes only while it holds requests back
		w.size = max(w.size*(1+max(rise*(1-wait), -fall)/samples), minRate)
	}
}

// late reports whether answers or the shards are, and lately whether they have been in the last round.
func (w *window) late() bool   { return w.lateFor == samples }
func (w *window) lately() bool { return w.lateFor > 0 }

// free is how many more requests it has room for.
func (w *window) free() float64 {
	if w.size == 0 {
		return math.Inf(1)
	}
	return w.size - w.inFlight[0]
}

func (w *window) fullness(now time.Duration, u *usual, room float64) float64 {
	if w.size == 0 {
		return 0
	}
	used := (w.inFlight[0] + max(w.taken-w.leaving*max(now-w.seenAt, 0).Seconds(), 0)) / (room * w.size)
	return 1 + (min(used, max(u.times(), used/2))-1)/windowSpan
}
