package admission

import "time"

// window bounds the requests in flight, once more are offered than can be answered.
//
// Most of a spend's cost falls due a round or more after it is admitted. A rate that followed the queues
// would learn of each mistake that much too late, and swing. A window counts the cost from the moment
// of admission, and lets requests in only as fast as answers leave. So it need not be exact:
// one that is a third too large makes waits a third longer, and serves as many.
//
// It starts at what is in flight, and then moves slowly towards the size at which answers wait aimedWait.
// The usual rate of spends may fill it twice over, since they pile up whenever certification is late. They may not
// go on for ever: clients ask again for as long as they wait, so a long queue makes its own load.
// journal/windows.md has the measurements, and the rates that this replaced.
type window struct {
	size  float64 // zero while there is none
	usual float64 // the most spends that were lately certified in a round, with no window
	age   int     // signs since its first spend was certified

	// Between two signs, answers are taken to leave as fast as they just did.
	seenAt  time.Duration
	leaving float64 // in a second

	now         tally
	recent      [2 * samples]tally // newest first
	lastRound   tally
	roundBefore tally
	late        bool // answers are
	afterOutage bool // it began while a shard was catching up, and that still is
	surgedFirst bool // the load had doubled before a shard began to catch up
	unusedFor   int  // signs since a request was refused
}

// tally is what happened between two signs, or in a longer time.
type tally struct {
	admitted, refused, finished float64 // requests
	spends, certified           float64 // of those admitted, and of those finished
	refusedSpends               float64
	queued                      int // signs that found answers waiting
	mostInFlight                float64
	longestWait                 time.Duration // of answers
}

const (
	// stallSigns is how long answers must have queued to show a pace. Less may be a stall.
	stallSigns = samples / 2
	// Proofs come all at once, so at a gateway that is just fully used they wait this long on average.
	aimedWait = 450 * time.Millisecond
	// In a round the window grows by rise if no answer waits, and shrinks by fall at most.
	rise, fall = 0.25, 0.15
	// Refusals begin at the window's size, and are complete at windowSpan of it more.
	windowSpan = 0.25
	// overUsual allows for retries, and for clients who come from another gateway.
	overUsual = 1.4
	// lightLoad spends in a round fill no cores, even when doubled. A wait beside them is a stall.
	lightLoad = 8 * minRate
	// pauseRounds of spends pile up in an outage, before the shards refuse any more.
	pauseRounds = 5
	// usualFades in each round, so that a gateway which has lost cores comes to refuse its former load.
	usualFades = 0.01
)

func (w *window) observe(now, round time.Duration, s Signs) {
	if s.Flooded { // the shards' refusals do not make clients hold back, and reading them all again would take the cores
		s.Answers = max(s.Answers, round)
	}
	w.endTally(round, s)
	w.seenAt, w.leaving = now, float64(s.Finished)*samples/round.Seconds()
	last, before, both := w.lastRound, w.roundBefore, total(w.recent[:])
	// While answers queue, the cores are in full use. So what was finished, over that time, is the most that they can do.
	tooMuch := last.admitted+last.refused > both.finished*samples/float64(both.queued)
	w.late = s.Answers > aimedWait
	// Before the first proofs there is little to finish, but then the cores are idle now and then.
	neverIdle := last.queued == samples
	tooMuch = tooMuch && (s.Answers >= aimedWait || neverIdle || 2*both.certified > last.spends)
	w.age = countWhile(w.age > 0 || s.Certified > 0, w.age)
	if !s.Backlog {
		w.surgedFirst = w.knowsUsual() && last.spends > 2*max(w.usual, lightLoad)
	}
	w.afterOutage = s.Backlog && !w.surgedFirst && (w.afterOutage || w.size == 0) // an overload makes rounds late too
	w.usual *= 1 - usualFades/samples
	if s.Backlog && w.size == 0 && !w.knowsUsual() { // it started in the outage, as every gateway does in an upgrade
		w.usual = max(w.usual, both.spends/2)
	}
	switch {
	case w.size == 0 && both.queued >= stallSigns && (tooMuch || s.Answers > round):
		// In a surge that is what is in flight. A steady load gets room for a backlog.
		w.size, w.unusedFor = max(last.mostInFlight, 2*before.mostInFlight, minRate), 0
		if w.afterOutage {
			w.size = max(w.size, pauseRounds*w.usual)
		}
	case w.size == 0:
		w.usual = max(w.usual, min(both.spends, both.certified)/2)
	case both.certified == 0 && both.spends > 0: // a pause ends no surge, and those whom it turned away come back all at once
		w.unusedFor = 0
	case !w.late && w.unusedFor >= 3*samples:
		w.size = 0
	case w.late && (w.afterOutage || last.refusedSpends == 0): // that backlog goes by itself
	case neverIdle && last.longestWait < aimedWait: // other work fills the cores, so a larger one would serve no more
	case !w.late && both.mostInFlight*(1+windowSpan) < w.size: // it is not what holds anything back
	default:
		change := max(rise*(1-s.Answers.Seconds()/aimedWait.Seconds()), -fall)
		w.size = max(w.size*(1+change/samples), minRate)
	}
}

func (w *window) endTally(round time.Duration, s Signs) {
	w.now.mostInFlight, w.now.finished, w.now.certified = float64(s.InFlight), float64(s.Finished), float64(s.Certified)
	w.now.longestWait = s.Answers
	if s.Answers >= round/samples/2 {
		w.now.queued = 1
	}
	w.unusedFor = countWhile(w.now.refused == 0, w.unusedFor)
	copy(w.recent[1:], w.recent[:])
	w.recent[0], w.now = w.now, tally{}
	w.lastRound, w.roundBefore = total(w.recent[:samples]), total(w.recent[samples:])
}

func total(tallies []tally) (all tally) {
	for _, t := range tallies {
		all = tally{
			all.admitted + t.admitted, all.refused + t.refused, all.finished + t.finished,
			all.spends + t.spends, all.certified + t.certified, all.refusedSpends + t.refusedSpends,
			all.queued + t.queued, max(all.mostInFlight, t.mostInFlight), max(all.longestWait, t.longestWait),
		}
	}
	return all
}

func (w *window) take(r Request) {
	w.now.admitted += float64(r.States)
	if !r.Lookup {
		w.now.spends++
	}
}

func (w *window) refuse(r Request) {
	w.now.refused += float64(r.States)
	if !r.Lookup {
		w.now.refusedSpends++
	}
}

// knowsUsual is false until spends have been certified for two rounds.
func (w *window) knowsUsual() bool { return w.age >= len(w.recent) }

// doubled reports whether spends have just begun to come twice as fast. Those of a lost site's clients add less.
func (w *window) doubled() bool {
	return w.knowsUsual() && w.lastRound.spends > 2*max(w.usual, w.roundBefore.spends, lightLoad)
}

// timesUsual is at most 1 while spends are admitted no faster than is usual.
func (w *window) timesUsual() float64 {
	return (w.lastRound.spends + w.now.spends + 1) / (overUsual * w.usual)
}

func (w *window) fullness(now time.Duration) float64 {
	if w.size == 0 {
		return 0
	}
	inFlight := w.recent[0].mostInFlight + max(w.now.admitted-w.leaving*max(now-w.seenAt, 0).Seconds(), 0)
	used := inFlight / w.size
	return 1 + (min(used, max(w.timesUsual(), used/2))-1)/windowSpan
}
