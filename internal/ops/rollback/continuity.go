package rollback

import "time"

// In an upgrade every node's process ends at once, so none is live, as after a full stop. But their machines
// have run on, and so cannot have gone back to snapshots. Each program tells its successor that, and the successor
// then answers polls as a live node does. Nothing else changes: it asks its peers, and a certifier needs its count.

// Continuity is a live node's word to the process that follows it. It must reach that through
// memory alone. On a disk it would come back with a snapshot, and vouch for it.
type Continuity struct {
	Round     uint64 `json:"round"` // the newest that the node has seen
	UnixMilli int64  `json:"unix_milli"`
}

// LongSleep is the least suspension that may have been a return to a snapshot of memory. To take
// shorter ones for that would make a network with one dead node stop whenever its machines stall together.
const LongSleep = 10 * time.Second

// unsyncedRounds is how far a disk may be behind its node, as no signature waits for a certificate to be stored.
const unsyncedRounds = 2

// inherits reports whether the node goes on from a live predecessor: at once, and on the data that that left.
func (g *Gate) inherits(c *Continuity) bool {
	if c == nil || !g.whole() || g.env.Now().Sub(time.UnixMilli(c.UnixMilli)).Abs() >= LongSleep {
		return false
	}
	return max(g.watch.newest.Round.Header.Round, g.cfg.Lock.Rank().Round)+unsyncedRounds >= c.Round
}

// keptRunning reports whether the node has seen the network certify a round, and has run ever since.
func (g *Gate) keptRunning() bool { return g.live || g.inherited }

// noteContinuity takes a time from before the node last checked that it had not slept. A later one could be from after a sleep.
func (g *Gate) noteContinuity(awakeAt time.Time) {
	var c *Continuity
	if g.keptRunning() {
		c = &Continuity{max(g.watch.newest.Round.Header.Round, g.watch.floor.Round), awakeAt.UnixMilli()}
	}
	if g.inherited {
		c.Round = max(c.Round, g.cfg.Continuity.Round)
	}
	g.continuity.Store(c)
}

// Continuity returns the node's as of the last tick, or nil if it has none to give. It may be called off the loop.
func (g *Gate) Continuity() *Continuity { return g.continuity.Load() }
