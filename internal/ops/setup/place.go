package setup

import (
	"cmp"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// placement puts nodes on hosts.
type placement struct {
	hosts  []Host
	sizes  map[group]int
	on     [][]roster.Node          // by host
	inSite map[string][]roster.Node // on any machine, and not only on hosts
}

// group is a set of nodes that stand in for one another: a shard's replicas, a
// seat's checkers, the certifiers or the gateways.
type group struct {
	role  roster.Role
	shard uint16
}

func groupOf(n roster.Node) group { return group{n.Role, n.Shard} }

// Place returns the host of each of nodes, which join those that already run. It does the
// best that the hosts allow, by the order in cost. CheckSites says whether that is enough.
func Place(nodes, running []roster.Node, hosts []Host) (map[string]Host, error) {
	p := placement{sizes: map[group]int{}, on: make([][]roster.Node, len(hosts)), inSite: map[string][]roster.Node{}}
	for _, h := range hosts {
		p.hosts = append(p.hosts, h.among(running))
	}
	for _, n := range slices.Concat(nodes, running) {
		p.sizes[groupOf(n)]++
	}
	for _, n := range running {
		p.inSite[n.Site] = append(p.inSite[n.Site], n)
		if i := slices.IndexFunc(p.hosts, func(h Host) bool { return h.runs(n) }); i >= 0 {
			p.on[i] = append(p.on[i], n)
		}
	}
	placed := map[string]Host{}
	for i, h := range p.hosts {
		for _, name := range h.Nodes {
			at := slices.IndexFunc(nodes, func(n roster.Node) bool { return n.Name == name })
			if _, twice := placed[name]; twice || at < 0 {
				return nil, fmt.Errorf("the hosts file names %s, which is named twice or is not in this network", name)
			}
			placed[name] = p.put(nodes[at], i)
		}
	}
	// The heaviest nodes choose first.
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b roster.Node) int { return cmp.Compare(p.weight(b), p.weight(a)) })
	for _, n := range nodes {
		if _, done := placed[n.Name]; done || n.Role == roster.Operator {
			continue
		}
		best := p.best(n)
		if best < 0 {
			return nil, fmt.Errorf("the hosts file has no machine that may run %s: add %q to a line", n.Name, n.Role)
		}
		placed[n.Name] = p.put(n, best)
	}
	return placed, nil
}

func (p *placement) put(n roster.Node, host int) Host {
	site := p.hosts[host].Site
	p.on[host], p.inSite[site] = append(p.on[host], n), append(p.inSite[site], n)
	return p.hosts[host]
}

// fitApart reports whether each node of a group can have a machine of its own:
// the one that names it, or else any other that takes its role.
func fitApart(group []roster.Node, hosts []Host) bool {
	unplaced, spare := len(group), 0
	for _, h := range hosts {
		named := 0
		for _, n := range group {
			if slices.Contains(h.Nodes, n.Name) {
				named++
			}
		}
		switch {
		case named > 1:
			return false
		case named == 1:
			unplaced--
		case h.takes(group[0].Role):
			spare++
		}
	}
	return spare >= unplaced
}

// leads reports whether n is the replica that leads its shard when all are well.
func (p *placement) leads(n roster.Node) bool {
	return n.Role == roster.Aggregator && n.Index == int(n.Shard)%p.sizes[groupOf(n)]
}

// weight is a node's rough share of a machine.
func (p *placement) weight(n roster.Node) int {
	switch {
	case p.leads(n):
		return 5
	case n.Role == roster.Certifier, n.Role == roster.Checker:
		return 4
	case n.Role == roster.Gateway:
		return 3
	}
	return 2
}

// company is what a node would share a machine or a site with.
type company struct {
	fellows    int // of its group
	otherSeats int // certifiers and checkers of other seats, if it works for one
	voters     int // its seat's certifier, if it is a checker
	leaders    int // preferred leaders, if it is one
	load       int
}

func (p *placement) company(n roster.Node, others []roster.Node) (c company) {
	leads := p.leads(n)
	for _, other := range others {
		if groupOf(other) == groupOf(n) {
			c.fellows++
		}
		switch {
		case leads && p.leads(other):
			c.leaders++
		case n.Seat() < 0 || other.Seat() < 0:
		case other.Seat() != n.Seat():
			c.otherSeats++
		case other.Role == roster.Certifier:
			c.voters++
		}
		c.load += p.weight(other)
	}
	return c
}

// cost lists the reasons against putting n on a machine, the weightiest first.
func (p *placement) cost(n roster.Node, machine, site company) []int {
	endangers := max(0, site.fellows+1-spare(n.Role, p.sizes[groupOf(n)]))
	if n.Role == roster.Checker {
		endangers = 1 - site.voters // a seat that lies in two sites can be lost with either
	}
	return []int{
		endangers,
		machine.otherSeats, // whoever has that machine could speak for both seats
		machine.fellows, site.fellows,
		machine.leaders, site.leaders,
		machine.load, site.load,
	}
}

// best returns the cheapest host that may run n, or -1 if none may.
func (p *placement) best(n roster.Node) int {
	sites := map[string]company{}
	for site, others := range p.inSite {
		sites[site] = p.company(n, others)
	}
	best, bestCost := -1, []int(nil)
	for i, h := range p.hosts {
		if !h.takes(n.Role) {
			continue
		}
		if cost := p.cost(n, p.company(n, p.on[i]), sites[h.Site]); best < 0 || slices.Compare(cost, bestCost) < 0 {
			best, bestCost = i, cost
		}
	}
	return best
}

// HostOf returns the machine that a node runs on.
func HostOf(n roster.Node) string { return n.Machine() }
