package admission

import (
	"math"
	"time"
)

type capacity struct {
	cores, stated float64
	cost, shown ratio
}

type ratio struct{ work, time float64 }

func (r *ratio) add(work, time, left float64) { r.work, r.time = left*r.work+work, left*r.time+time }

var (
	earlyShare = tune("EARLY", 1.0/3)
	headroom = tune("HEAD", 1.3)
	costRounds, shownRounds = tune("COSTR", 10), tune("SHOWNR", 2)
	priorTime = tune("PRIOR", 0.25)
)

const coreRate = 100 * minRate

func (c *capacity) observe(admitted float64, s Signs, interval time.Duration) {
	work, queued := earlyShare*admitted+(1-earlyShare)*float64(s.Finished), 0.0
	if s.Flooded || max(s.Answers, s.Requests) >= interval/2 {
		queued = interval.Seconds()
	}
	c.cost.add(work, s.Processor.Seconds(), 1-1/(costRounds*samples))
	c.shown.add(max(work, minRate*interval.Seconds()), queued, 1-1/(shownRounds*samples))
}

func (c *capacity) rate() float64 {
	forecast := headroom * c.cores * (c.cost.work + priorTime*coreRate) / (c.cost.time + priorTime)
	shown := math.Inf(1)
	if c.shown.time > 0 { shown = c.shown.work / c.shown.time }
	return min(forecast, shown, c.stated)
}
