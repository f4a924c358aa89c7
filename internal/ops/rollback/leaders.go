package rollback

import "keelstone.example/keelstone/internal/cluster/roster"

// A certifier on its own proven data does not wait at its start for a silent replica, so that a dead one
// needs no word from the committee's operators. The candidates wait for it instead. One of
// those may lie, so the certifier votes for none until a quorum of them has come through their wait.

// awaitLeaders goes on with the poll that let a certifier start, if that had left replicas out, or had no fifth seat.
func (g *Gate) awaitLeaders(p *poll) {
	if g.role == roster.Certifier && (!p.heardFive || len(p.unheard()) > len(p.awaited(g.standing))) {
		g.leaders = p
		g.trustLeadersIfFree()
	}
}

func (g *Gate) trustLeadersIfFree() {
	p := g.leaders
	heardAll := len(p.unheard()) == len(p.awaited(g.standing))
	if p.heardFive && (heardAll || p.warm() || p.candidatesSay(func(a *Answer) bool { return a.Running })) {
		g.leaders = nil
		g.learnNewest(p)
		g.adoptLocks(p)
	}
}

// mayLead reports whether a node's ballots get votes. The operator's recover a shard, and it asks the nodes itself.
func (g *Gate) mayLead(n roster.Node) bool {
	return g.leaders == nil || n.Role == roster.Operator && g.leaders.heardFive
}
