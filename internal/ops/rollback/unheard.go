package rollback

import (
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
)

const (
	cannotRead = "cannot read the round on its disk"
	emptyDisk  = "answered from an empty disk"
)

// unheardNode is a node that may have a later round, for all that its answer shows.
type unheardNode struct{ name, why string }

// unheard lists the nodes that may have a later round.
func (p *poll) unheard() (nodes []unheardNode) {
	_, highest := p.highest()
	newest := highest.Round.Header
	for _, peer := range p.holders() {
		answer := p.answerOf(peer)
		if answer == nil {
			nodes = append(nodes, unheardNode{peer.Name, "did not answer yet"})
			continue
		}
		shown, isVerified := p.shown[peer.Name]
		// What a committee signed after it had handed over is a lie, and hides nothing.
		theirs := answer.Latest.Round.Header
		claimsLater := theirs.Round > newest.Round && theirs.Epoch >= newest.Epoch
		switch {
		case answer.Unreadable && answer.hasRun(newest.Round) || answer.Reached > newest.Round:
			nodes = append(nodes, unheardNode{peer.Name, cannotRead})
		case claimsLater && (!isVerified || !p.refuted(shown)):
			nodes = append(nodes, unheardNode{peer.Name, "showed a later round that cannot be verified"})
		case answer.Emptied && answer.hasRun(newest.Round):
			nodes = append(nodes, unheardNode{peer.Name, emptyDisk})
		}
	}
	return nodes
}

// hasRun reports whether the node may have stored rounds, in a network whose newest known round is this.
func (a *Answer) hasRun(newest uint64) bool { return !a.MayBeNew || newest > 0 }

// awaited lists the nodes that a cold start waits for. A certifier on its own proven data
// starts without the replicas, so that a lost shard can be recovered: see leaders.go.
func (p *poll) awaited(own standing) []unheardNode {
	return slices.DeleteFunc(p.unheard(), func(u unheardNode) bool {
		peer, _ := p.env.Roster().Node(u.name)
		return p.role == roster.Certifier && own == proven && peer.Role == roster.Aggregator
	})
}

// describe names the first few nodes for each reason.
func describe(nodes []unheardNode) string {
	const most = 4
	var reasons, parts []string
	names := map[string][]string{}
	for _, n := range nodes {
		if !slices.Contains(reasons, n.why) {
			reasons = append(reasons, n.why)
		}
		names[n.why] = append(names[n.why], n.name)
	}
	for _, why := range reasons {
		listed := strings.Join(names[why][:min(most, len(names[why]))], ", ")
		if more := len(names[why]) - most; more > 0 {
			listed += fmt.Sprintf(" and %d more", more)
		}
		parts = append(parts, listed+" "+why)
	}
	return strings.Join(parts, "; ")
}
