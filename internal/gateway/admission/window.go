package admission

import "time"

type window struct {
	size float64
	ahead float64
	inFlight float64
	most [2*samples]float64
	signs int
	calm int
	seenAt  time.Duration
	leaving float64
	admitted float64
	late bool
	finished float64
}

var (
	held = tune("HELD", 3)
	burst = tune("BURST", 0.5)
	windowSpan = tune("SPAN", 0.25)
	aimedWait = tune("AIM", 0.45)
	rise, fall = tune("RISE", 0.25), tune("FALL", 0.15)
	calmFor = int(tune("CALM", 3)*samples)
	floodWait = tune("FLOODW", 1)
	roomy = tune("ROOMY", 1.5)
)

func (w *window) observe(now, round time.Duration, capacity float64, s Signs) {
	interval := round.Seconds()/samples
	w.ahead = min(max(w.ahead+w.admitted-capacity*interval, 0), 2*burst*capacity)
	w.signs++
	w.calm++
	w.inFlight, w.admitted, w.seenAt, w.leaving = float64(s.InFlight), 0, now, float64(s.Finished)/interval
	w.most[w.signs%len(w.most)] = w.inFlight
	most := 0.0
	for _, m := range w.most { most = max(most, m) }
	wait := s.Answers.Seconds()
	if s.Flooded {
		wait = max(wait, floodWait)
	}
	w.late = wait > aimedWait
	switch {
	case w.calm < calmFor:
		change := max(rise*(1-wait/aimedWait), -fall)
		if change < 0 || roomy*most > w.size {
			w.size = max(w.size*(1+change/samples), minRate)
		}
	case w.ahead <= burst*capacity:
		w.size = max(held*capacity*round.Seconds(), w.inFlight+burst*capacity)
	default:
		w.size = max(held*capacity*round.Seconds(), min(w.size, w.inFlight))
	}
}

func (w *window) fullness(now time.Duration) float64 {
	inFlight := w.inFlight + max(w.admitted-w.leaving*max(now-w.seenAt, 0).Seconds(), 0)
	return 1 + (inFlight/w.size-1)/windowSpan
}
