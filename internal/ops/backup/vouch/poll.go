package vouch

import (
	"fmt"
	"strings"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// certifiersNeeded is explained in the package's comment.
const certifiersNeeded = proof.Quorum - 1

// poll collects vouchers for one start of a restored node.
type poll struct {
	env      loop.Env
	nonce    uint64
	verifier *proof.Verifier

	// owing holds the peers that were asked since they last answered. Only their
	// answers are checked, so a liar cannot keep the loop busy with signatures.
	owing   map[string]bool
	vouched map[string]bool
	newest  chain.Round
}

// group is a set of peers, of which need must vouch.
type group struct {
	name  string
	peers []roster.Node
	need  int
}

func newPoll(env loop.Env) *poll {
	return &poll{
		env: env, nonce: env.Rand().Uint64(), verifier: proof.NewShapedVerifier(env.Network, env.Shape),
		owing: map[string]bool{}, vouched: map[string]bool{},
	}
}

// groups lists the groups of which any one can release this node.
func (p *poll) groups() []group {
	nodes := p.env.Roster()
	groups := []group{{"certifiers", nodes.Certifiers(), certifiersNeeded}}
	if self, _ := nodes.Node(p.env.Name); self.Role == roster.Certifier {
		replicas := nodes.Replicas(0)
		groups = append(groups, group{"replicas of shard 0", replicas, len(replicas)/2 + 1})
	}
	return groups
}

func (p *poll) ask() {
	for _, g := range p.groups() {
		for _, peer := range g.peers {
			if peer.Name != p.env.Name && !p.vouched[peer.Name] {
				p.owing[peer.Name] = true
				p.env.Send(peer.Name, &Request{Nonce: p.nonce})
			}
		}
	}
}

// take counts an answer that carries a certified round. A peer that knows only
// the genesis has lost its data, or never had any.
func (p *poll) take(from roster.Node, m *wire.Latest) {
	if m.ID != p.nonce || !p.owing[from.Name] {
		return
	}
	delete(p.owing, from.Name)
	if m.Round.Header.Round == 0 || p.verifier.Learn(m.Handovers...) != nil || m.Round.Verify(p.verifier) != nil {
		return
	}
	p.vouched[from.Name] = true
	if m.Round.Header.Round > p.newest.Header.Round {
		p.newest = m.Round
	}
}

func (p *poll) count(g group) (vouchers int) {
	for _, peer := range g.peers {
		if p.vouched[peer.Name] {
			vouchers++
		}
	}
	return vouchers
}

func (p *poll) enough() bool {
	for _, g := range p.groups() {
		if p.count(g) >= g.need {
			return true
		}
	}
	return false
}

func (p *poll) progress() string {
	var parts []string
	for _, g := range p.groups() {
		parts = append(parts, fmt.Sprintf("%d of %d %s", p.count(g), g.need, g.name))
	}
	return "it has " + strings.Join(parts, ", or ")
}
