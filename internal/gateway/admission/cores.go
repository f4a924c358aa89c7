package admission

import (
	"math"
	"time"
)

// cores limits requests to the pace at which the gateway can answer them.
//
// Queues alone would not do. Most of a spend's cost falls due a round or more after it is
// admitted, so a gateway that refused only when answers were late would overshoot by that much.
//
// While answers queue, the cores are in full use. So the answers that were passed on, over the time for which
// they queued, is the most that the gateway can do. That is worked out afresh from the last few rounds at each
// sign, and nothing else is remembered. Fewer requests leave less of a queue, and so cannot bring the rate down.
type cores struct {
	bucket
	recent            [paceRounds * samples]interval // newest first
	offered, admitted float64                        // new requests since the last sign
	// pressed is set while clearly more is offered than was admitted a round before: the load is rising, or is being cut.
	pressed bool
	// strain is above 1 while the gateway does not keep up.
	strain float64
}

// interval is what happened between two signs.
type interval struct {
	offered, admitted, finished float64
	wait                        time.Duration
}

const (
	paceRounds = 2
	// stallSigns is how long answers must have queued to show a pace. Less may be a stall.
	stallSigns = samples / 2
	// usedShare of the pace is admitted when answers wait a whole round. The rest works off the queue.
	usedShare = 0.9
	// clearlyMore is beyond what a steady load varies by from round to round, with the polls of impatient clients.
	clearlyMore = 1.5
)

// limited reports whether there is a rate, or the queue that may bring one.
func (c *cores) limited() bool { return !math.IsInf(c.rate, 1) || c.recent[0].wait > 0 }

func (c *cores) observe(window time.Duration, before, s Signs) {
	each := window / samples
	copy(c.recent[1:], c.recent[:])
	c.recent[0] = interval{c.offered, c.admitted, float64(s.Finished - before.Finished), s.Answers}
	c.offered, c.admitted = 0, 0
	var offered, admittedBefore, refused, finished, queued float64
	var longest, longestOfAll time.Duration
	for ago, i := range c.recent {
		finished, longestOfAll = finished+i.finished, max(longestOfAll, i.wait)
		refused += i.offered - i.admitted
		if i.wait >= each/2 {
			queued++
		}
		if ago < samples {
			offered, longest = offered+i.offered, max(longest, i.wait)
		} else {
			admittedBefore += i.admitted
		}
	}
	// While any are refused, clients hold back, which hides how much they would offer.
	c.pressed = offered > clearlyMore*admittedBefore || refused > 0 && !math.IsInf(c.rate, 1)
	// Under a steady load, short waits come of other work. All that the shards sent was passed on, so they show no pace.
	if queued < stallSigns || !c.pressed && longestOfAll < stallSigns*each {
		c.bucket, c.strain = newBucket(c.burst), 0
		return
	}
	pace := max(finished/(queued*each.Seconds()), minRate)
	excess := offered / window.Seconds() / pace
	// Proofs come all at once, so a gateway that is fully used needs a round to pass them on. If they wait less,
	// it is other work that fills the cores, and the pace shows only what was admitted. So up to twice that is.
	lateness, least := longest.Seconds()/window.Seconds(), 0.0
	if s.Backlog { // on a shared machine it takes the cores as well, and would leave the gateway a pace below its load
		lateness, least = 0, admittedBefore/window.Seconds()/usedShare
	}
	// If they wait longer, that alone is no reason to admit less than the pace. A committee that was held up certifies
	// several rounds at once, and under a load below the pace that backlog goes by itself. Under a higher one it would stay.
	c.rate = max(pace/min((1+lateness)/2/usedShare, max(excess, 1)), least, minRate)
	c.strain = max(offered/window.Seconds()/c.rate, lateness)
}
