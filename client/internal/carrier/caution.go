package carrier

import (
	"sync/atomic"
	"time"
)

// For cautionFor after a false alarm, a probe is not overdue before cautiousGrace.
const (
	cautionFor    = 10 * time.Second
	cautiousGrace = 2 * time.Second
)

// Caution remembers that a gateway which was found silent spoke again. Its link
// is then likely to be full, and second tries would only add to the load.
type Caution struct{ until atomic.Pointer[time.Time] }

func (c *Caution) falseAlarm(now time.Time) { c.until.Store(new(now.Add(cautionFor))) }

// extend returns a probe's grace, given the usual one.
func (c *Caution) extend(grace time.Duration) time.Duration {
	if until := c.until.Load(); until != nil && time.Now().Before(*until) {
		return max(grace, cautiousGrace)
	}
	return grace
}
