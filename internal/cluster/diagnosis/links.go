package diagnosis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// One bad link does not show which end is at fault. Many do: the blame goes to a site or
// a node most of whose links are bad, and only what is left over goes to the links themselves.

// measures reports whether a node is believed about its links.
func measures(n roster.Node) bool { return n.Role == roster.Aggregator || n.Role == roster.Gateway }

// asks reports whether one node always times another.
func asks(from, to roster.Node) bool {
	if from.Role == roster.Gateway {
		return to.Role.KeepsRounds()
	}
	peers := to.Role == roster.Aggregator && to.Shard == from.Shard && to.Name != from.Name
	return from.Role == roster.Aggregator && (to.Role == roster.Certifier || peers)
}

// ailment is one way in which links are bad, with the kind of problem that it is in a site, a node and a link.
type ailment struct {
	symptom          wire.SymptomKind
	site, node, link Kind
	state            string
	evidence         func(time.Duration) string
}

var ailments = []ailment{
	{wire.SilentPeer, SiteLost, NodeCutOff, LinkCut, "cut", func(d time.Duration) string { return "nothing has been answered for " + about(d) }},
	{wire.SlowPeer, SiteSlow, NodeSlow, LinkSlow, "slow", func(d time.Duration) string { return "a reply takes " + about(d) }},
}

// graph holds each bad link under both its ends, with what was measured.
type graph map[string]map[string]time.Duration

func (g graph) join(a, b string, amount time.Duration) {
	if g[a] == nil {
		g[a] = map[string]time.Duration{}
	}
	g[a][b] = amount
}

// cut removes the links from some nodes to those that far chooses. It returns the other ends, and the median amount.
func (g graph) cut(names []string, far func(string) bool) (ends []string, amount time.Duration) {
	var amounts []time.Duration
	for _, name := range names {
		for peer, amount := range g[name] {
			if far(peer) {
				ends, amounts = append(ends, peer), append(amounts, amount)
				delete(g[name], peer)
				delete(g[peer], name)
			}
		}
	}
	maps.DeleteFunc(g, func(_ string, links map[string]time.Duration) bool { return len(links) == 0 })
	if len(ends) == 0 {
		return nil, 0
	}
	slices.Sort(ends)
	slices.Sort(amounts)
	return slices.Compact(ends), amounts[len(amounts)/2]
}

func (g graph) remove(name string) (ends []string, amount time.Duration) {
	return g.cut([]string{name}, func(string) bool { return true })
}

// busiest returns the node with most bad links. Of equals it takes a seat, which times no link, and so is the accused.
func (g graph) busiest() string {
	weight := func(name string) int {
		if n, _ := roster.ParseName(name); !measures(n) {
			return 2*len(g[name]) + 1
		}
		return 2 * len(g[name])
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(g)), func(a, b string) int { return weight(a) - weight(b) })
}

// graphOf returns the links with a symptom, between nodes that are not yet blamed.
func (e *examination) graphOf(kind wire.SymptomKind) graph {
	g := graph{}
	for _, n := range e.servers {
		if !e.clear(n.Name) || !measures(n) {
			continue
		}
		for _, s := range e.Reports[n.Name].Symptoms {
			if s.Kind == kind && s.Peer != n.Name && !e.withheld(n, s) && (e.clear(s.Peer) || e.hidden[s.Peer] && e.harm[s.Peer] == unharmed) && !e.blamedLink(n.Name, s.Peer) {
				g.join(s.Peer, n.Name, s.Amount)
				g.join(n.Name, s.Peer, s.Amount)
			}
		}
	}
	return g
}

// withheld reports whether a silence is the seat's own choice. A gateway times a seat by asking it to confirm the newest
// round. After a full stop the seat gives no answer until the replicas have started, as they may have a later one.
func (e *examination) withheld(asker roster.Node, s wire.Symptom) bool {
	peer, _ := roster.ParseName(s.Peer)
	asksToConfirm := asker.Role == roster.Gateway && peer.Role == roster.Certifier
	return s.Kind == wire.SilentPeer && asksToConfirm && e.Reports[s.Peer] != nil && e.Paused && e.found(NodeHeld)
}

func (e *examination) blamedLink(a, b string) bool {
	return slices.ContainsFunc(e.Problems, func(p Problem) bool {
		return (p.Kind == LinkCut || p.Kind == LinkSlow) && slices.Contains(p.Nodes, a) && slices.Contains(p.Nodes, b)
	})
}

func (e *examination) findLinks() {
	for _, a := range ailments {
		if g := e.graphOf(a.symptom); len(g) > 0 {
			e.blameSites(a, g)
			e.blameNodes(a, g)
			e.blameSitePairs(a, g)
			e.blameLinks(a, g)
		}
	}
	e.findFullLinks()
	e.findLaggingSeats()
	e.findClocks()
}

// badShare returns how many of a node's links are bad, of those to the peers that among chooses.
func (e *examination) badShare(g graph, n roster.Node, among func(roster.Node) bool) float64 {
	var bad, all float64
	for _, peer := range e.servers {
		_, isBad := g[n.Name][peer.Name]
		switch {
		case !among(peer):
		case isBad:
			bad, all = bad+1, all+1
		case (asks(n, peer) || asks(peer, n)) && e.clear(peer.Name):
			all++
		}
	}
	return bad / max(all, 1)
}

func (e *examination) siteOf(name string) string {
	n, _ := e.Roster.Node(name)
	return n.Site
}

// blameSites blames a site each of whose nodes has hardly any good links to the other sites.
func (e *examination) blameSites(a ailment, g graph) {
	for _, site := range e.Roster.Sites() {
		member := func(n roster.Node) bool { return n.Site == site && n.Role != roster.Checker && e.clear(n.Name) }
		sound := func(n roster.Node) bool {
			return member(n) && e.badShare(g, n, func(peer roster.Node) bool { return peer.Site != site }) <= 0.75
		}
		if names := namesOf(e.servers, member); len(names) > 1 && !slices.ContainsFunc(e.servers, sound) {
			_, amount := g.cut(names, func(string) bool { return true })
			e.add(Problem{Kind: a.site, Site: site, Nodes: names, Cause: fmt.Sprintf("Site %s has %s links to the other sites: %s.", site, a.state, a.evidence(amount))})
		}
	}
}

// blameNodes takes the worst first, since that may clear the others.
func (e *examination) blameNodes(a ailment, g graph) {
	for {
		worst, worstShare := "", 0.5
		for _, n := range e.servers {
			if len(g[n.Name]) < 2 {
				continue
			}
			if share := e.badShare(g, n, anyNode); share > worstShare {
				worst, worstShare = n.Name, share
			}
		}
		if worst == "" {
			return
		}
		peers, amount := g.remove(worst)
		cause := fmt.Sprintf("%s has %s links to %d of its peers: %s.", worst, a.state, len(peers), a.evidence(amount))
		if a.node == NodeSlow {
			cause = fmt.Sprintf("%s is slow to answer, over its links to %d peers: %s. It reports no slow disk or processor.", worst, len(peers), a.evidence(amount))
		}
		e.add(Problem{Kind: a.node, Nodes: []string{worst}, Cause: cause})
	}
}

// blameSitePairs blames the way between two sites, if several nodes at each end find it bad.
func (e *examination) blameSitePairs(a ailment, g graph) {
	facing := func(from, to string) []string {
		return namesOf(e.servers, func(n roster.Node) bool {
			return n.Site == from && slices.ContainsFunc(slices.Collect(maps.Keys(g[n.Name])), func(peer string) bool { return e.siteOf(peer) == to })
		})
	}
	sites := e.Roster.Sites()
	for i, here := range sites {
		for _, there := range sites[i+1:] {
			if near := facing(here, there); len(near) > 1 && len(facing(there, here)) > 1 {
				far, amount := g.cut(near, func(peer string) bool { return e.siteOf(peer) == there })
				cause := fmt.Sprintf("The link between sites %s and %s is %s: %s.", here, there, a.state, a.evidence(amount))
				e.add(Problem{Kind: a.link, Nodes: append(near, far...), Cause: cause})
			}
		}
	}
}

func (e *examination) blameLinks(a ailment, g graph) {
	for len(g) > 0 {
		name := g.busiest()
		peers, amount := g.remove(name)
		e.add(a.between(name, peers, amount))
	}
}

func (a ailment) between(name string, peers []string, amount time.Duration) Problem {
	cause := fmt.Sprintf("The link between %s and %s is %s: %s.", name, peers[0], a.state, a.evidence(amount))
	if len(peers) > 1 {
		cause = fmt.Sprintf("The links from %s to %s are %s: %s.", name, list(peers), a.state, a.evidence(amount))
	}
	return Problem{Kind: a.link, Nodes: append([]string{name}, peers...), Cause: cause}
}

// full is an ailment that only links with a load can show, so it is not counted in shares.
var full = ailment{symptom: wire.FullLink, link: LinkSlow, state: "full", evidence: func(time.Duration) string { return "messages wait for over a second to be sent" }}

func (e *examination) findFullLinks() {
	for g := e.graphOf(full.symptom); len(g) > 0; {
		name := g.busiest()
		if peers, _ := g.remove(name); len(peers) == 1 {
			e.add(full.between(name, peers, 0))
		} else {
			e.add(Problem{Kind: NodeSlow, Nodes: []string{name}, Cause: fmt.Sprintf("%s has too narrow a link for its load: %s.", name, full.evidence(0))})
		}
	}
}

// findClocks goes by this gateway's own comparisons. If most clocks differ from its own, that is the wrong one.
func (e *examination) findClocks() {
	skews := e.graphOf(wire.SkewedPeer)[e.Gateway]
	if compared := namesOf(e.servers, func(n roster.Node) bool { return n.Role.KeepsRounds() && e.clear(n.Name) }); 2*len(skews) > len(compared) {
		skews = map[string]time.Duration{e.Gateway: -slices.Sorted(maps.Values(skews))[len(skews)/2]}
	}
	for _, name := range slices.Sorted(maps.Keys(skews)) {
		way := map[int]string{1: "ahead", -1: "behind"}[cmp.Compare(skews[name], 0)]
		e.add(Problem{Kind: ClockSkew, Nodes: []string{name}, Cause: fmt.Sprintf("%s has a clock that is %s %s.", name, about(skews[name].Abs()), way)})
	}
	// A date outlasts the fast clocks that gave it. Whatever this gateway's own clock is behind is no lead.
	if lead := e.DateLead + min(skews[e.Gateway], 0); lead > proof.MaxClockLead {
		cause := fmt.Sprintf("Rounds are dated %s ahead, as five certifiers' clocks are or were fast.", about(lead))
		e.add(Problem{Kind: DatesAhead, Cause: cause, Effect: "Vouchers that lapse before that date cannot be paid, and no mirror or file shows a state unspent."})
	}
}
