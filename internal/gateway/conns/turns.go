package conns

import (
	"math/rand/v2"
	"time"

	"keelstone.example/keelstone/internal/gateway/clock"
)

// A connection reads in turns, which the Scheduler gives out. One lasts for this much.
const (
	turnBytes = 4 << 10
	turnTime  = 2 * time.Millisecond
)

// takeTurn is called after each read, by the one goroutine that reads.
func (c *Conn) takeTurn(bytes int) {
	c.turnUsed += bytes
	now := clock.Now()
	if bytes == 0 || (c.turnUsed < turnBytes && now-c.turnBegan < turnTime) {
		return
	}
	if c.ignoresRefusals(now) {
		c.awaitIdle(now)
	}
	c.all.scheduler.awaitTurn(clock.Now())
	c.turnUsed, c.turnBegan = 0, clock.Now()
}

// A program that does not use an SDK may go on calling a busy gateway, and refusing
// all its calls would leave no time to serve any. So its connection is read only
// while nothing else Waits, and the excess stays at its own end.
const (
	// Each refusalSlot in which a connection is refused costs it slotCost of credit,
	// which time pays back. It is read last when maxDebt behind: after 2 s of steady
	// refusals, by when an SDK would be sending almost nothing.
	refusalSlot = 100 * time.Millisecond
	slotCost    = 250 * time.Millisecond
	maxDebt     = 3 * time.Second
	// maxIdleWait bounds the delay of one turn, so that pings still get through.
	maxIdleWait = time.Second
)

// NoteBusy counts a call that was refused for want of room. Updates that race may be lost.
func (c *Conn) NoteBusy(now clock.Instant) {
	age := now - c.born
	slot := int64(age/refusalSlot) + 1
	if c.refusedIn.Swap(slot) != slot {
		paidAt := max(time.Duration(c.paidAt.Load()), age) + slotCost
		c.paidAt.Store(int64(min(paidAt, age+2*maxDebt)))
	}
}

func (c *Conn) ignoresRefusals(now clock.Instant) bool {
	return !c.proxy && c.born+time.Duration(c.paidAt.Load())-now > maxDebt
}

func (c *Conn) awaitIdle(began clock.Instant) {
	for now := began; now-began < maxIdleWait; now = clock.Now() {
		if reader, answer, _ := c.all.scheduler.Waits(now); reader+answer == 0 {
			return
		}
		time.Sleep(maxIdleWait/20 + rand.N(maxIdleWait/20))
	}
}
