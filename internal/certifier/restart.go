package certifier

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// honoured lists the restarts that have yet to happen, and that this certifier agrees to.
func (c *Certifier) honoured() []roster.Restart {
	awaited := c.env.Roster().Awaited(c.latestRound().Cut)
	return slices.DeleteFunc(awaited, func(s roster.Restart) bool { return !c.honours(s) })
}

// honours reports whether this certifier agrees to a restart. It checks the
// position too, which a thief of the operator's key may have chosen.
func (c *Certifier) honours(s roster.Restart) bool {
	span, _ := c.latestRound().Cut.Of(s.Shard)
	return fence.LeavesRoom(span.Position, s.At, fence.MaxRestartLeap, c.env.Now()) && c.registry.Honours(s)
}

// mayOpen keeps the operator from being the sequencer while shard 0 has one of its own.
func (c *Certifier) mayOpen(open *ballot.Open) bool {
	restart, _ := c.env.Roster().RestartOf(0)
	return open.Owner() != roster.OperatorName || c.honours(restart)
}

// shardsThat lists the roster's shards of which is holds.
func (c *Certifier) shardsThat(is func(shard uint16) bool) []uint16 {
	return slices.DeleteFunc(c.env.Roster().Shards(), func(shard uint16) bool { return !is(shard) })
}
