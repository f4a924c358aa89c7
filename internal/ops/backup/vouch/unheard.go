package vouch

import (
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
)

const cannotRead = "cannot read the round on its disk"

// unheardNode is a node that may have a later round, for all that its answer shows.
type unheardNode struct{ name, why string }

// unheard lists the nodes that a cold start waits for.
//
// A certifier on its own proven data leaves the replicas out. No round is certified without
// those of shard 0, which wait for everyone, and a lost shard is recovered by the certifiers.
func (p *poll) unheard(own standing) (nodes []unheardNode) {
	_, highest := p.highest()
	newest := highest.Round.Header
	// An empty data folder may be a disk that was not mounted. A copy has reason to ask.
	doubtsEmpty := own == copied && !p.vouched()
	for _, peer := range p.holders() {
		if p.role == roster.Certifier && own == proven && peer.Role == roster.Aggregator {
			continue
		}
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
		case answer.Unreadable || answer.Reached > newest.Round:
			nodes = append(nodes, unheardNode{peer.Name, cannotRead})
		case claimsLater && (!isVerified || !p.refuted(shown)):
			nodes = append(nodes, unheardNode{peer.Name, "showed a later round that cannot be verified"})
		case doubtsEmpty && theirs.Round == 0 && newest.Round > 0:
			nodes = append(nodes, unheardNode{peer.Name, "answered from an empty disk"})
		}
	}
	return nodes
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
