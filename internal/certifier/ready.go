package certifier

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/proof"
)

// "Ready" tells an operator that rounds can count on this seat, so that another may be stopped. Voting does
// not depend on it. Nor does a start or a repair, which may be what makes the seat ready: those go by CaughtUp.

// answerGrace is how long a node that is in reach may take to be heard.
const answerGrace = 2 * time.Second

// reach is what a seat knows of its links to the replicas. It is not stored.
type reach struct {
	shardAt   map[uint16]time.Duration // when a replica of each was last heard
	countedAt time.Duration            // when a sequencer could last count on the seat
	missed    []uint16                 // the shards that were up, but unheard, at the last heartbeat
	// bypassed says that its peers have had rounds since then. It lasts into a pause, which the seat's absence may cause.
	bypassed bool
}

func (r *reach) noteCounted(now time.Duration) { r.countedAt, r.bypassed = now, false }

// noteRenewal counts a heartbeat that shows working links: its sender hears five seats, this one
// among them, and this one hears every shard that is up.
func (c *Certifier) noteRenewal(m *ballot.Renew) {
	self, _ := c.env.Roster().Node(c.env.Name)
	c.reach.missed = slices.DeleteFunc(c.missedShards(), func(shard uint16) bool {
		return slices.Contains(m.Unreached, shard) || slices.Contains(m.Isolated, shard)
	})
	if !m.Unheard.Has(self.Index) && !m.Unheard.Blocking() && len(c.reach.missed) == 0 {
		c.reach.noteCounted(c.env.Elapsed())
	}
}

// missedShards lists the shards of which the seat hears no replica.
func (c *Certifier) missedShards() (shards []uint16) {
	for _, span := range c.latestRound().Cut {
		if !c.within(answerGrace, c.reach.shardAt[span.Shard]) {
			shards = append(shards, span.Shard)
		}
	}
	return shards
}

func (c *Certifier) within(span, at time.Duration) bool { return at > 0 && c.env.Elapsed()-at < span }

// pauseNotice is how long a seat takes to be sure of a pause: it waits for a round, and then asks its peers.
func (c *Certifier) pauseNotice() time.Duration {
	return rounds.PausedAfter(c.env.Network.RoundLength) + answerGrace
}

// counted reports whether a sequencer has lately been able to count on the seat. If that one
// has died, this lasts until the pause is sure, though its last round followed its last heartbeat.
func (c *Certifier) counted() bool {
	return c.within(c.pauseNotice()+ballot.LeaseTime, c.reach.countedAt)
}

// inTouch reports whether the certifier has lately heard of a round, or else from two peers.
// With no round and no answer it cannot tell a pause from being cut off.
func (c *Certifier) inTouch() bool {
	peers := 0
	for _, seat := range roster.Except(c.env.Roster().Certifiers(), c.env.Name) {
		if c.within(c.pauseNotice(), c.catchUp.heardAt[seat.Index]) {
			peers++
		}
	}
	return c.within(c.pauseNotice(), c.learnedAt) || peers >= roster.Seats-proof.Quorum
}

// missesNothing reports whether the seat takes part in the rounds, or there are none.
func (c *Certifier) missesNothing() bool {
	noRounds := c.latest == nil || c.env.Elapsed()-c.learnedAt >= c.pauseNotice()
	return c.counted() || noRounds
}

// CaughtUp reports whether the certifier may vote, and keeps up with its peers' rounds.
func (c *Certifier) CaughtUp() bool { return c.mayVote() && c.inTouch() && !c.recent.Stuck() }

// Status is what the certifier tells the gateways and its node's probes.
func (c *Certifier) Status() wire.Status {
	cannotSign, signing := c.signerTrouble()
	held := cmp.Or(cannotSign, c.tenure.Obstacle(), c.blocked(), c.trouble())
	return wire.Status{
		Ready: c.CaughtUp() && c.missesNothing() && !c.seat.unfinished() && held == "", Round: c.latestRound().Header.Round, Held: held,
		Doing: cmp.Or(c.rejoining(), signing), Repairs: c.repairs.Report(),
	}
}

// trouble names a fault of the seat's disk or links, if it has one.
func (c *Certifier) trouble() string {
	switch {
	case c.store.syncing && c.env.Elapsed()-c.store.syncingSince >= check.HungAfter:
		return "its disk does not finish writing its votes"
	case c.reach.bypassed:
		return "rounds have gone on without it: check its links to and from the replicas"
	case len(c.reach.missed) > 0 && c.reach.countedAt > 0 && !c.missesNothing():
		return fmt.Sprintf("it hears no replica of shard %d: check its links", c.reach.missed[0])
	case c.crew.Empty():
		return c.checker.DiskTrouble()
	}
	return ""
}

func (c *Certifier) sendStatus() {
	if !c.store.closed {
		loop.Broadcast(c.env, c.env.Roster().Gateways(), new(c.Status()))
	}
}
