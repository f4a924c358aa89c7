package rollback

import (
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// A quorum start ends the wait for silent nodes. Five seats locked the last round, so any five on intact
// data include three that did, and one of those is honest and has not gone back unless three seats are
// faulty. Against three, the archive stands in for the silent nodes. See Config.QuorumStart for the price.

// stragglersGet is how long a node still listens once it has five approvals. Safety does not rest on it,
// but a node that is only slow to start is then heard before the first round, and not after.
const stragglersGet = 10 * time.Second

// onlyTime is what a quorum start lacks meanwhile.
var onlyTime = fmt.Sprintf("only to give them %v", stragglersGet)

// ApprovesQuorumStart reports whether this is a certifier whose operator has approved starting on a quorum.
func (g *Gate) ApprovesQuorumStart() bool { return g.cfg.QuorumStart != nil && g.cfg.QuorumStart() }

// approvals counts the seats, this one included, that approve and have answered from intact data.
// The network's operator can list any key as a certifier's, so only those that handovers have seated count.
func (g *Gate) approvals() int {
	_, highest := g.poll.highest()
	committee := ballot.CurrentEpoch(g.env.Network, highest.Handovers).Committee
	sitting := slices.DeleteFunc(g.env.Roster().Certifiers(), func(n roster.Node) bool { return committee[n.Index] != proof.PublicKey(n.Key) })
	count := g.poll.count(sitting, func(a *Answer) bool { return a.QuorumStart && a.Proven })
	if g.ApprovesQuorumStart() && g.whole() {
		count++
	}
	return count
}

// timeStragglers keeps their time from running until there are five approvals.
func (g *Gate) timeStragglers() {
	if g.approvals() < proof.Quorum {
		g.poll.shortAt = g.env.Elapsed()
	}
}

// onQuorum reports whether the node may go on without silent nodes. If not, lacks says
// what a quorum start needs, unless nothing shows that the network is meant to make one.
func (g *Gate) onQuorum() (may bool, lacks string) {
	p, nodes := g.poll, g.env.Roster()
	wanted := g.ApprovesQuorumStart()
	if g.role != roster.Certifier {
		wanted = p.count(nodes.Certifiers(), func(a *Answer) bool { return a.QuorumStart }) >= someHonest
	}
	switch approvals := g.approvals(); {
	case !wanted || p.knowsNoRound(): // only every node's answer shows that a network is new
		return false, ""
	case nodes.Archive == "":
		return false, "an archive, and the network has none"
	case approvals < proof.Quorum:
		return false, fmt.Sprintf("five certifiers that approve it and have intact data, and has %d", approvals)
	case !g.archiveAccountedFor():
		return false, "the replicas to read the archive, and find no later round there"
	case g.env.Elapsed()-p.shortAt < stragglersGet:
		return false, onlyTime
	}
	return true, ""
}

// aboutToStart reports whether the node has its quorum, and only listens for stragglers.
func (g *Gate) aboutToStart() bool {
	if g.poll == nil {
		return false
	}
	_, lacks := g.onQuorum()
	return lacks == onlyTime
}

// archiveAccountedFor reports whether the archive has been read, and has nothing that a start would lose. No
// operator's word replaces that. A certifier cannot read it, so it goes by the candidates. One of those that
// has followed the rounds since its own start knows as much as the archive does.
func (g *Gate) archiveAccountedFor() bool {
	p := g.poll
	if g.archive != nil {
		found := g.archive.current()
		return found.whole && p.accountsFor(found.reach)
	}
	return p.candidatesSay(func(a *Answer) bool {
		return a.Live || a.ArchiveEnd != nil && p.accountsFor(*a.ArchiveEnd)
	})
}

// accountsFor reports whether the node has been shown a round, or that will be certified again unchanged.
func (p *poll) accountsFor(round uint64) bool {
	_, highest := p.highest()
	return round <= highest.Round.Header.Round || p.locked(round)
}

// claimants keeps those of the unheard nodes that even a quorum start waits for, since they say that there was
// a later round. A certifier must show signatures for that, or one liar could hold every start.
func (p *poll) claimants(unheard []unheardNode) []unheardNode {
	return slices.DeleteFunc(unheard, func(u unheardNode) bool {
		peer, _ := p.env.Roster().Node(u.name)
		claimed := p.shown[u.name].Round.Header.Round
		if a := p.answerOf(peer); a != nil && peer.Role != roster.Certifier {
			claimed = max(a.Reached, a.Latest.Round.Header.Round)
		}
		return p.accountsFor(claimed)
	})
}
