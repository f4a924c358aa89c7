package certifier

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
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

// onWait charges the shards that the sequencer says it is waiting for.
//
// The wait costs a shard nothing while this seat cannot attest for it. So three such seats
// pause the rounds for as long as they are away, as three certifiers that are down do.
func (c *Certifier) onWait(from roster.Node, m *ballot.Wait) {
	heeded := c.heed(from, &m.Open)
	if !heeded {
		return
	}
	if !m.Excused && m.Round <= c.latestRound().Header.Round+holdsAhead && len(m.Cut) <= roster.MaxShards {
		for _, h := range c.registry.Holds(m.Cut, m.Round, m.Round) {
			if c.attests(h.Shard) {
				c.registry.Charge(h)
			}
		}
	}
	c.env.Send(from.Name, &ballot.Waited{Reply: c.reply(c.open)})
}
