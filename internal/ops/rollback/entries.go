package rollback

import (
	"fmt"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/rosters"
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

// That entry may not count yet, and the nodes that it adds do not start until it does. So a rosters.Waiter finishes it.

func (g *Gate) waitsOutsideTheChain() bool {
	return g.waiter != nil && g.poll != nil && !g.strandedBySwitch()
}

func (g *Gate) incarnation() (_ roster.Incarnation, intact bool) {
	if !g.whole() {
		return roster.Incarnation{}, false
	}
	return g.cfg.Incarnation()
}

// Before entry 1, a node takes no roster from a peer. Seats that have all gone back would put their old one into that entry,
// and every node would follow. That shuts out for good a shard that was split off since. No word of the operator's ends this wait.

func (g *Gate) unchainedVersion() uint64 {
	if v := g.env.View(); v.Height() == 0 {
		return v.Roster.Version
	}
	return 0
}

// lacksRoster says which replica has a later roster than a certifier with no entry. A seat or a gateway may lie, so neither holds it.
func (g *Gate) lacksRoster() string {
	own := g.unchainedVersion()
	if g.role != roster.Certifier || own == 0 {
		return ""
	}
	for _, peer := range g.env.Roster().Aggregators() {
		if a := g.poll.answerOf(peer); a != nil && a.Unchained > own {
			return fmt.Sprintf("this certifier has roster %d and %s has roster %d, so it waits for five others to agree on that. If they cannot, "+
				"copy roster.json and any operator.json from the operator's folder into its own, and restart it", own, peer.Name, a.Unchained)
		}
	}
	return ""
}

// A switch of program can leave a certifier with too few peers on its own protocol ever to end its poll. Only the chain
// of rosters can call that switch off. So a certifier whose disk cannot have gone back votes there, and nowhere else, while it waits.

func (g *Gate) strandedBySwitch() bool {
	return g.role == roster.Certifier && g.poll != nil && g.poll.listened && g.cfg.NotRebooted && g.whole() && g.env.Roster().Release.Unfinished
}

func (g *Gate) startForTheChain() {
	if g.logic != nil || !g.strandedBySwitch() {
		return
	}
	if logic, err := g.cfg.Start(g); err != nil {
		g.env.Fail(err)
	} else {
		g.logic = logic
	}
}

func (g *Gate) hearsTheChain(m any) bool {
	_, ofTheChain := m.(*rosters.Report)
	return ofTheChain && g.strandedBySwitch()
}
