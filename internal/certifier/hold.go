package certifier

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// holdsAhead is how far past the newest certified round a sequencer is told of holds: all that
// it may seal before it hears from this certifier again.
const holdsAhead = 2 * (ballot.MaxAncestors + 1)

// holds lists the dues that the next few rounds must meet to get this certifier's vote.
func (c *Certifier) holds() []fence.Hold {
	latest := c.latestRound()
	return c.registry.Holds(c.crew.Cut(), latest.Header.Round+1, latest.Header.Round+holdsAhead)
}

// hold returns an error if a round with this cut would expire the spends of a shard that is up.
func (c *Certifier) hold(round uint64, cut proof.Cut) error {
	if holds := c.registry.Holds(cut, round, round); len(holds) > 0 {
		return fmt.Errorf("round %d would expire spends of shard %d, which is up", round, holds[0].Shard)
	}
	return nil
}

// skipUnheardShards has a starting certifier wait for no shard that its four peers do not hear, though each hears
// another. Those were running before it, and hold the rounds themselves for as long as that shard may be up.
// A peer that hears no shard may be starting too, or cut off, so it says nothing of any.
func (c *Certifier) skipUnheardShards(markingByPeer [][]uint16) {
	for _, shard := range c.env.Roster().Shards() {
		mayBeUp := func(marking []uint16) bool { return len(marking) == 0 || slices.Contains(marking, shard) }
		if !slices.ContainsFunc(markingByPeer, mayBeUp) {
			c.registry.TakeForDown(shard)
		}
	}
}

// attests is false while this seat's checkers of a shard are down, or their disks stalled or full.
func (c *Certifier) attests(shard uint16) bool {
	return c.crew.Works(shard) && (!c.crew.Empty() || !c.checker.Stalled(shard))
}

// unable lists the shards that have holds, and that this seat cannot attest for.
func (c *Certifier) unable(holds []fence.Hold) (shards []uint16) {
	for _, h := range holds {
		if !c.attests(h.Shard) {
			shards = append(shards, h.Shard)
		}
	}
	return slices.Compact(shards)
}

// onWait charges the shards that the sequencer says it is waiting for, unless this seat
// can see that they are not to blame. A wait costs a shard nothing:
//
//   - until the round before is certified, since only then does this seat know what a slice must stand on;
//   - once the shard has sent this seat an offer that meets its due. The sequencer is given that offer,
//     so one that goes on waiting only stops the rounds, and expires nothing;
//   - while this seat cannot attest for it. So three such seats pause the rounds
//     for as long as they are away, as three certifiers that are down do.
func (c *Certifier) onWait(from roster.Node, m *ballot.Wait) {
	heeded := c.heed(from, &m.Open)
	if !heeded {
		return
	}
	var offers []ballot.ShardOffer
	switch next := c.latestRound().Header.Round + 1; {
	case m.Round > next:
		c.askPeers() // it may have missed a certificate
	case m.Round == next && !m.Excused && len(m.Cut) <= roster.MaxShards:
		for _, h := range c.registry.Holds(m.Cut, next, next) {
			if offer := c.offerMeeting(h); offer != nil {
				offers = append(offers, ballot.ShardOffer{Shard: h.Shard, Offer: *offer})
			} else if c.attests(h.Shard) {
				c.registry.Charge(h)
				loop.Broadcast(c.env, c.env.Roster().Replicas(h.Shard), &wire.Awaited{Round: next})
			}
		}
	}
	c.env.Send(from.Name, &ballot.Waited{Reply: c.reply(c.open), Offers: offers})
}

// heldOffers has, by shard, the first offer that met the due of the last round that was held for it. A later
// one does not take its place, or a shard could hold that round for good by raising its due after each offer.
type heldOffers map[uint16]*wire.Offer

// onOffer keeps an offer that stands on the newest certified round, and ends its shard's hold on the next.
func (c *Certifier) onOffer(from roster.Node, o *wire.Offer) {
	parent := c.latestRound()
	span, born := parent.Cut.Of(from.Shard)
	if first := c.offers[from.Shard]; !born || parent.Thin() || o.Round != parent.Header.Round+1 || first != nil && first.Round == o.Round {
		return
	}
	stands := attest.OfferedMove(from.Shard, o).From == span && o.Before == attest.Digest(parent.Roots[span.First:int(span.Last)+1])
	met := func(h fence.Hold) bool { return c.meets(o, h) }
	if stands && slices.ContainsFunc(c.registry.Holds(proof.Cut{span}, o.Round, o.Round), met) {
		c.offers[from.Shard] = o
	}
}

// offerMeeting returns the kept offer that meets a hold, or nil. The due or the roster may have changed since it came.
func (c *Certifier) offerMeeting(h fence.Hold) *wire.Offer {
	if o := c.offers[h.Shard]; o != nil && c.meets(o, h) {
		return o
	}
	return nil
}

// meets reports whether an honest sequencer would take an offer, and so end a hold. It takes none from a log that is to be restarted.
func (c *Certifier) meets(o *wire.Offer, h fence.Hold) bool {
	nodes := c.env.Roster()
	restart, _ := nodes.RestartOf(h.Shard)
	return o.Round == h.Due.Round && o.Cut.Index >= h.Due.Index && o.Parent.Term >= restart.At.Term &&
		c.voter.Epoch.Panel().CheckOffer(nodes, h.Shard, o, c.latestRound().Header.Time) == nil
}
