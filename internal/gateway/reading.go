package gateway

import (
	"math/rand/v2"
	"time"
)

// A connection reads in turns, which the usher gives out. One lasts for this much.
const (
	turnBytes = 8 << 10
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
	// A connection is heedless once it has been refused heedlessAfter times more than once in each refusalEvery.
	refusalEvery  = 250 * time.Millisecond
	heedlessAfter = 64
	// maxGiveWay bounds the delay of one turn, so that pings still get through.
	maxGiveWay = time.Second
)

// noteBusy counts a call that was refused for want of room. Updates that race may be lost.
func (c *connection) noteBusy(now instant) {
	until := max(c.born+instant(c.refusedUntil.Load()), now) + refusalEvery
	c.refusedUntil.Store(int64(min(until, now+(heedlessAfter+8)*refusalEvery) - c.born))
}

func (c *connection) heedless(now instant) bool {
	return !c.proxy && c.born+instant(c.refusedUntil.Load())-now > heedlessAfter*refusalEvery
}

func (c *connection) giveWay(began instant) {
	for now := began; now-began < maxGiveWay; now = clock() {
		if reader, answer, _ := c.all.usher.waits(now); reader+answer == 0 {
			return
		}
		time.Sleep(maxGiveWay/20 + rand.N(maxGiveWay/20))
	}
}
