package admission

import "time"

// usual is the rate of spends that a gateway has lately seen through. Spends pile up in any stall or
// outage, and the queue that follows looks like an overload. But refusing a load that was carried
// before would only lose spends, so the limits let that much pass.
type usual struct {
	rate              float64
	offered, finished average
	// afterOutage is set while a shard catches up, unless a surge came first. That makes rounds late too.
	afterOutage, surged bool
}

const (
	// overUsual allows for retries, and for clients who come from another gateway.
	overUsual = 1.3
	// The rate fades by usualFades in a round, so that a gateway which has lost cores comes to refuse its former load.
	usualFades = 0.02
	// lightLoad spends in a second fill no cores, even when doubled. A wait beside them is a stall.
	lightLoad = 8 * minRate
)

func (u *usual) observe(interval time.Duration, calm bool, s Signs) {
	u.finished.count = float64(s.Finished)
	u.finished.observe(interval, samples)
	u.offered.observe(interval, samples/3.0)
	if !s.Backlog {
		u.surged = u.rate > 0 && u.offered.rate > 2*u.rate
	}
	u.afterOutage = s.Backlog && !u.surged
	switch {
	case !calm:
	case s.Backlog && u.rate < minRate: // it started in the outage, as every gateway does in an upgrade
		u.rate = u.offered.rate
	default:
		u.rate = max(u.rate*(1-usualFades/samples), min(u.offered.rate, u.finished.rate))
	}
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
