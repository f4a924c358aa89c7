package voucher

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// pressedFor outlasts the pause between the tries of a call that is waiting for the token's rate.
	pressedFor = 5 * time.Second
	// maxYield is about an invoice's life. After it a bundle of Sync's competes, so that the call ends at a busy till.
	maxYield = time.Minute
)

// priority has Sync's lookups give way to the wallet's other calls, which share its token's rate and may have a last round.
type priority struct{ pressed atomic.Pointer[time.Time] }

// press notes that the rate has held one of those calls up.
func (p *priority) press() { p.pressed.Store(new(time.Now())) }

func (p *priority) isPressed() bool {
	at := p.pressed.Load()
	return at != nil && time.Since(*at) < pressedFor
}

// mustYield reports whether a bundle, which was first wanted at some time, has to wait for other calls.
func (q *inquiry) mustYield(wanted time.Time) bool {
	return q.routine != nil && q.priority.isPressed() && time.Since(wanted) < maxYield
}

// yield waits for them, and reports whether it had to.
func (q *inquiry) yield(ctx context.Context, wanted time.Time) (waited bool) {
	for q.mustYield(wanted) && pause(ctx, leastWait) {
		waited = true
	}
	return waited
}
