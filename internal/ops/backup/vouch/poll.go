package vouch

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// certifiersNeeded is explained in the package's comment.
const certifiersNeeded = proof.Quorum - 1

// poll collects vouchers for one start of a restored node.
type poll struct {
	env   loop.Env
	nonce uint64

	// owing holds the peers that were asked since they last answered. Only their
	// answers are checked, so a liar cannot keep the loop busy with signatures.
	owing   map[string]bool
	vouched map[string]*wire.Latest
}

// group is a set of peers, of which need must vouch.
type group struct {
	name  string
	peers []roster.Node
	need  int
}

func newPoll(env loop.Env) *poll {
	return &poll{env: env, nonce: env.Rand().Uint64(), owing: map[string]bool{}, vouched: map[string]*wire.Latest{}}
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
			if peer.Name != p.env.Name && p.vouched[peer.Name] == nil {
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
	verifier := proof.NewShapedVerifier(p.env.Network, p.env.Shape)
	if m.Round.Header.Round == 0 || verifier.Learn(m.Handovers...) != nil || m.Round.Verify(verifier) != nil {
		return
	}
	p.vouched[from.Name] = &wire.Latest{Round: m.Round, Handovers: verifier.Handovers()}
}

// backers counts the peers in g whose handovers are the answer's, or the first of them.
//
// The node's network file may be from a committee whose keys have since retired, and
// with those a liar can sign handovers and rounds of its own. No honest peer backs them.
func (p *poll) backers(g group, answer *wire.Latest) (count int) {
	same := func(a, b proof.Handover) bool { return a.Header == b.Header }
	for _, peer := range g.peers {
		theirs := p.vouched[peer.Name]
		if theirs == nil || len(theirs.Handovers) > len(answer.Handovers) {
			continue
		}
		if slices.EqualFunc(theirs.Handovers, answer.Handovers[:len(theirs.Handovers)], same) {
			count++
		}
	}
	return count
}

// result returns the newest answer that enough of one group back, or nil.
func (p *poll) result() (newest *wire.Latest) {
	groups := p.groups()
	for _, name := range slices.Sorted(maps.Keys(p.vouched)) {
		answer := p.vouched[name]
		backed := slices.ContainsFunc(groups, func(g group) bool { return p.backers(g, answer) >= g.need })
		if backed && (newest == nil || answer.Round.Header.Round > newest.Round.Header.Round) {
			newest = answer
		}
	}
	return newest
}

func (p *poll) progress() string {
	var parts []string
	for _, g := range p.groups() {
		most := 0
		for _, answer := range p.vouched {
			most = max(most, p.backers(g, answer))
		}
		parts = append(parts, fmt.Sprintf("%d of %d %s", most, g.need, g.name))
	}
	return "it has " + strings.Join(parts, ", or ")
}
