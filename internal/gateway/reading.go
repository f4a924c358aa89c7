package gateway

import (
	"math/rand/v2"
	"time"
)

// A connection reads in turns, which the usher gives out. One lasts for this much.
const (
	turnBytes = 4 << 10
	turnTime  = 2 * time.Millisecond
)

// takeTurn is called after each read, by the one goroutine that reads.
func (c *connection) takeTurn(bytes int) {
	c.turnUsed += bytes
	now := clock()
	if bytes == 0 || (c.turnUsed < turnBytes && now-c.turnBegan < turnTime) {
		return
	}
	if c.heedless(now) {
		c.giveWay(now)
	}
	c.all.usher.awaitTurn(clock())
	c.turnUsed, c.turnBegan = 0, clock()
}

// A program that does not use an SDK may go on calling a busy gateway, and refusing
// all its calls would leave no time to serve any. So its connection is read only
// while nothing else waits, and the excess stays at its own end.
const (
	// Each refusalSlot in which a connection is refused costs it slotCost of credit,
	// which time pays back. It is heedless when maxDebt behind: after 2 s of steady
	// refusals, by when an SDK would be sending almost nothing.
	refusalSlot = 100 * time.Millisecond
	slotCost    = 250 * time.Millisecond
	maxDebt     = 3 * time.Second
	// maxGiveWay bounds the delay of one turn, so that pings still get through.
	maxGiveWay = time.Second
)

// noteBusy counts a call that was refused for want of room. Updates that race may be lost.
func (c *connection) noteBusy(now instant) {
	age := now - c.born
	slot := int64(age/refusalSlot) + 1
	if c.refusedIn.Swap(slot) != slot {
		paidAt := max(time.Duration(c.paidAt.Load()), age) + slotCost
		c.paidAt.Store(int64(min(paidAt, age+2*maxDebt)))
	}
}

func (c *connection) heedless(now instant) bool {
	return !c.proxy && c.born+time.Duration(c.paidAt.Load())-now > maxDebt
}

func (c *connection) giveWay(began instant) {
	for now := began; now-began < maxGiveWay; now = clock() {
		if reader, answer, _ := c.all.usher.waits(now); reader+answer == 0 {
			return
		}
		time.Sleep(maxGiveWay/20 + rand.N(maxGiveWay/20))
	}
}
