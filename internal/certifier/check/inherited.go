package check

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// onInherited tells a new leader which entries it need not wait to be asked for.
func (c *Checker) onInherited(leader roster.Node, m *wire.Inherited) {
	s := c.shardOf(leader)
	if s == nil {
		return
	}
	answer := &wire.Lacking{Term: m.Term}
	for index := max(m.After, s.floor); index < m.UpTo && len(answer.Entries) < maxAsk; index++ {
		if s.entryIn(m.Term, index+1) == nil {
			answer.Entries = append(answer.Entries, index+1)
		}
	}
	c.env.Send(leader.Name, answer)
}
