package flow

import "time"

// A surge fills the cores of the leader and the seats, so seats seem silent and rounds come late. Taken for
// an outage, that would excuse the queue, let in more, and make the next one: a shard could stay overloaded for
// good, and refuse nothing until its spends were about to expire. So no outage begins in a surge.

// lull is how long a surge outlasts its latest refusal while the load stays raised. Refused clients hold back, and come in waves.
const lull = 10 * time.Second

// surge begins with a flood, or when a rise in the load builds a queue. It lasts while those, or a gateway's refusals, go on.
type surge struct{ from, until time.Duration }

func (s surge) lasts(now time.Duration) bool { return now < s.until }

// prolong begins one if need be.
func (s *surge) prolong(by, now time.Duration) {
	if !s.lasts(now) {
		s.from = now
	}
	s.until = max(s.until, now+by)
}

// noteRefusal takes one by the leader, or by a gateway in a surge.
func (g *Gauges) noteRefusal(now time.Duration) {
	if g.surge.prolong(floodMemory, now); g.Raised() {
		g.surge.prolong(lull, now)
	}
}

// reviewSurge follows each verdict. The crowd that an outage has held up is no rise.
func (c *Controller) reviewSurge(behind Bottleneck, now time.Duration) {
	risen := c.demand.each(now)*c.demand.offered.at(now) > raisedLoad*max(c.gauges.lasting, lightLoad)
	queued := behind != NoBottleneck && c.wait.Seconds() > floodWait*atLeastASecond(c.round).Seconds()
	if risen && queued && !c.CatchingUp(now) {
		c.gauges.surge.prolong(floodMemory, now)
	}
}
