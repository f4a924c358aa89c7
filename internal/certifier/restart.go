package certifier

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// honoured lists the restarts that have yet to happen, and that this certifier agrees to.
func (c *Certifier) honoured() []roster.Restart {
	awaited := c.env.Roster().Awaited(c.latestRound().Cut)
	return slices.DeleteFunc(awaited, func(s roster.Restart) bool { return !c.registry.Honours(s) })
}

// mayOpen keeps the operator from being the sequencer while shard 0 has one of its own.
func (c *Certifier) mayOpen(open *ballot.Open) bool {
	restart, _ := c.env.Roster().RestartOf(0)
	return open.Owner() != roster.OperatorName || c.registry.Honours(restart)
}

// shardsThat lists the roster's shards of which is holds.
func (c *Certifier) shardsThat(is func(shard uint16) bool) []uint16 {
	return slices.DeleteFunc(c.env.Roster().Shards(), func(shard uint16) bool { return !is(shard) })
}
