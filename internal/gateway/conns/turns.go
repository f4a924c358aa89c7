package conns

import (
	"math/rand/v2"
	"time"

	"keelstone.example/keelstone/internal/gateway/clock"
)

// A connection reads in turns, which the Scheduler gives out. One lasts for this much.
const (
	TurnBytes = 4 << 10
	turnTime  = 2 * time.Millisecond
	// A WebSocket's requests start no goroutines, and are far cheaper to read than calls.
	servedTurnBytes = 16 * TurnBytes
)

// Serve is [paced.Conn.Serve]. A connection that it wakes has waited in a queue already, and so begins a turn.
func (c *Conn) Serve(read func() error, uses ...any) error {
	return c.paced.Serve(func(woken bool) error {
		if woken {
			c.turnUsed, c.turnBegan = 0, clock.Now()
			c.wokenAt, c.sinceWoken = c.turnBegan, 0
		}
		return read()
	}, append(uses, c, c.Conn, read)...)
}

// WritesWith is [paced.Conn.WritesWith].
func (c *Conn) WritesWith() []any { return append(c.paced.WritesWith(), c, c.Conn) }

// ReadWait returns how long the first in that queue has waited.
func (s *Server) ReadWait() time.Duration { return s.table.paced.Wait() }

// Unread returns how long a served connection has been read without coming to the end. Only its reader may call it.
// The queues show only the wait for one turn, which stays short while seconds of requests pile up in the socket.
func (c *Conn) Unread(now clock.Instant) time.Duration {
	if c.wokenAt == 0 || c.sinceWoken <= servedTurnBytes { // less may have met a stall
		return 0
	}
	return now - c.wokenAt
}

// takeTurn is called after each read, by the one goroutine that reads.
func (c *Conn) takeTurn(bytes int) {
	if bytes == 0 {
		return
	}
	c.turnUsed, c.sinceWoken = c.turnUsed+bytes, c.sinceWoken+bytes
	now := clock.Now()
	most := TurnBytes
	if c.wokenAt != 0 {
		most = servedTurnBytes
	}
	if c.turnUsed < most && now-c.turnBegan < turnTime {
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
	// which time pays back. It is read last when maxDebt behind: after 2 s of steady refusals.
	refusalSlot = 100 * time.Millisecond
	slotCost    = 250 * time.Millisecond
	maxDebt     = 3 * time.Second
	// An SDK's window keeps finding its limit, so only refusals count that outnumber the other calls by mostlyRefused.
	mostlyRefused = 8
	// maxIdleWait bounds the delay of one turn, so that pings still get through.
	maxIdleWait = time.Second
)

// NoteBusy counts a call that was refused for want of room. Updates that race may be lost.
func (c *Conn) NoteBusy(now clock.Instant) {
	c.refusedLead.Store(min(c.refusedLead.Load()+2, 2*mostlyRefused))
	if c.refusedLead.Load() < mostlyRefused {
		return
	}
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
