package certifier

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rounds"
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

// candidatesGivenUp reports whether the candidates have no quorum without shards that are suspended, or await a restart. The operator
// has then settled which locked rounds can be rebuilt, and no replica may certify another behind its back.
func (c *Certifier) candidatesGivenUp() bool {
	nodes := c.env.Roster()
	var shards []uint16
	if suspended := c.registry.Suspended(); suspended.Roster == nodes.Version {
		shards = slices.Clone(suspended.Shards)
	}
	for _, s := range nodes.Awaited(c.latestRound().Cut) {
		shards = append(shards, s.Shard)
	}
	if len(shards) == 0 {
		return false
	}
	// The record may not have followed the last split yet. The lock shows where it was.
	return nodes.NoQuorumWithout(shards, c.latestRound().Cut) || c.voter.State.Lock.Holders().NoQuorumWithout(shards)
}

// needsOperator reports whether the operator may sequence: this seat honours a restart, and the replicas cannot have it certified.
func (c *Certifier) needsOperator() bool {
	nodes := c.env.Roster()
	lost := c.shardsThat(func(shard uint16) bool {
		s, restarted := nodes.RestartOf(shard)
		return restarted && c.honours(s)
	})
	return len(lost) > 0 && (c.paused() || c.lessee() == roster.OperatorName || nodes.NoQuorumWithout(lost, c.latestRound().Cut))
}

// paused reports whether the seat has long seen no new round.
func (c *Certifier) paused() bool {
	return c.env.Elapsed()-c.learnedAt >= rounds.PausedAfter(c.env.Network.RoundLength)
}

// shardsThat lists the roster's shards of which is holds.
func (c *Certifier) shardsThat(is func(shard uint16) bool) []uint16 {
	return slices.DeleteFunc(c.env.Roster().Shards(), func(shard uint16) bool { return !is(shard) })
}
