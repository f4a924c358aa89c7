package rollback

import "keelstone.example/keelstone/internal/cluster/roster"

// Three seats that have kept running let a node start, but they may be two liars and one that was cut off. That is harmless
// while five seats, or a quorum of the record's holders, have lost nothing. Otherwise a round may be only on the other
// nodes or in the archive. So a certifier on doubtful data goes on with its poll, and tells its logic who has yet to answer.

// askTheRest keeps the poll that let such a certifier start.
func (g *Gate) askTheRest(p *poll) {
	if g.role == roster.Certifier && !g.Intact() {
		g.rest, p.rereads = p, true
		g.reviewTheRest()
	}
}

// Unheard implements certifier.Standing.
func (g *Gate) Unheard() []string { return g.unheard }

// reviewTheRest ends the poll once all have answered, and tells the logic the newest round.
func (g *Gate) reviewTheRest() {
	p, nodes := g.rest, g.env.Roster()
	g.unheard = nil
	for _, u := range p.unheard() {
		if u.why != emptyDisk {
			g.unheard = append(g.unheard, u.name)
		}
	}
	// Replicas that have kept running may have been replaced since they last read the archive.
	_, highest := p.highest()
	read := p.count(nodes.Candidates(), func(a *Answer) bool { return a.RereadEnd != nil && *a.RereadEnd <= highest.Round.Header.Round })
	if nodes.Archive != "" && read == 0 {
		g.unheard = append(g.unheard, theArchive)
	}
	if g.unheard == nil {
		g.rest = nil
		g.follow()
		g.learnNewest(p)
	}
}
