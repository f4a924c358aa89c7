package rollback

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// Nodes that have gone back in time have an old entry too. It may list replicas that have been replaced, and lack
// nodes that remember later rounds. So a poll counts no answer until the node has installed any later entry in it.

// laterEntry returns the node's chain, if that is higher than the asker's.
func (g *Gate) laterEntry(to roster.Node, m *Request) *roster.Chain {
	if v := g.env.View(); v.Height() > m.Entry && to.Role != roster.Operator {
		return &v.Chain
	}
	return nil
}

// installsFirst reports whether an answer has such an entry. It is then taken again, once that is stored or cannot be.
func (g *Gate) installsFirst(from roster.Node, m *Answer) bool {
	c, own := m.Chain, g.env.View()
	if c == nil || g.poll == nil || m.Nonce != g.poll.nonce || !g.poll.owing[from.Name] {
		return false
	}
	if c.Height() <= own.Height() || !c.Counts() && g.role != roster.Certifier {
		return false
	}
	v, err := own.Follow(g.env.Network.ID, ballot.CurrentEpoch(g.env.Network, g.watch.newest.Handovers).Committee, c)
	if err != nil {
		return false
	}
	rest := *m
	rest.Chain = nil
	g.env.Install(v, func(error) { g.takeAnswer(from, &rest) })
	return true
}
