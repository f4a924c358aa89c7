package admission

import "time"

// usual is the rate of spends that a gateway has lately seen through. Spends pile up in any stall or
// outage, and the queue that follows looks like an overload. But refusing a load that was carried
// before would only lose spends, so the limits let that much pass.
//
// A gateway that has carried nothing before an outage, as none has in an upgrade, presumes that all it is offered
// is usual until it answers as many, or the outage is over. Its first answers are no guide: they are for
// the few spends that were already certified. See journal/a-new-gateways-load.md.
type usual struct {
	rate float64
	// offered follows a burst, and lasting does not.
	offered, lasting, finished average
	// presumes is how many more signs without an outage will end the presumption.
	presumes int
	// afterOutage is set while a shard catches up, unless a surge came first. That makes rounds late too.
	afterOutage, surged bool
	// afterPause is set if that outage was long enough to turn spends away.
	afterPause bool
}

const (
	// overUsual allows for retries, and for clients who come from another gateway.
	overUsual = 1.3
	// The rate fades by usualFades in a round, so that a gateway which has lost cores comes to refuse its former load.
	usualFades = 0.02
	// lightLoad spends in a second fill no cores, even when doubled. A wait beside them is a stall.
	lightLoad = 8 * minRate
)

// observe takes whether nothing is being refused, and the most that may be presumed.
func (u *usual) observe(interval time.Duration, calm bool, most float64, s Signs) {
	u.finished.count, u.lasting.count = float64(s.Finished), u.offered.count
	u.finished.observe(interval, samples)
	u.lasting.observe(interval, samples)
	u.offered.observe(interval, samples/3.0)
	faded := u.rate * (1 - usualFades/samples)
	switch {
	case u.presumes > 0 && u.finished.rate > max(u.lasting.rate, minRate), u.presumes == 1:
		u.presumes, u.rate = 0, min(u.rate, u.finished.rate)
	case s.Backlog && (u.presumes > 0 || calm && u.rate < minRate):
		u.presumes = samples // a new leader's first status says nothing of its backlog
		fallthrough
	case u.presumes > 0:
		u.presumes, u.rate = u.presumes-1, min(max(faded, u.offered.rate), most)
	case calm:
		u.rate = max(faded, min(u.offered.rate, u.finished.rate))
	}
	if !s.Backlog || u.presumes > 0 {
		// The clients of a lost gateway send again all that they had in flight. That is no surge.
		u.surged = u.presumes == 0 && u.rate > 0 && u.lasting.rate > 2*u.rate
	}
	u.afterOutage = s.Backlog && !u.surged || u.presumes > 0
	u.afterPause = u.afterOutage && u.presumes == 0 && (u.afterPause || s.Paused)
}

// times is at most 1 while spends are offered no faster than is usual.
func (u *usual) times() float64 {
	return (u.offered.rate + 2*u.offered.count + 1) / (overUsual * u.rate)
}

// doubled reports whether spends come twice as fast, and could fill the capacity. Those of a lost site's clients add less.
// Only those that are read count, and most of a single call's cost is in reading it, so no flood of calls looks much larger than the capacity.
func (u *usual) doubled(capacity float64) bool {
	return u.rate > 0 && u.offered.rate > 2*max(u.rate, min(lightLoad, capacity/8))
}
