package setup

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// placement puts nodes on hosts.
type placement struct {
	hosts    []Host
	replicas map[uint16]int  // by shard
	on       [][]roster.Node // by host
}

// Place returns the host of each of nodes, which join those that already run.
// It keeps seats apart, and the members of a group, and then evens out the load, in which
// a shard's preferred leader counts most.
func Place(nodes, running []roster.Node, hosts []Host) (map[string]Host, error) {
	p := placement{hosts, map[uint16]int{}, make([][]roster.Node, len(hosts))}
	for _, n := range slices.Concat(nodes, running) {
		if n.Role == roster.Aggregator {
			p.replicas[n.Shard]++
		}
	}
	for _, n := range running {
		i := slices.IndexFunc(hosts, func(h Host) bool { return strings.EqualFold(h.Name, HostOf(n)) })
		if i >= 0 {
			p.on[i] = append(p.on[i], n)
		}
	}
	placed := map[string]Host{}
	for i, h := range hosts {
		for _, name := range h.Nodes {
			at := slices.IndexFunc(nodes, func(n roster.Node) bool { return n.Name == name })
			if _, twice := placed[name]; twice || at < 0 {
				return nil, fmt.Errorf("the hosts file names %s, which is named twice or is not in this network", name)
			}
			placed[name], p.on[i] = h, append(p.on[i], nodes[at])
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
		placed[n.Name], p.on[best] = hosts[best], append(p.on[best], n)
	}
	return placed, nil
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

// weight is a node's rough share of a machine.
func (p *placement) weight(n roster.Node) int {
	switch {
	case n.Role == roster.Aggregator && n.Index == int(n.Shard)%p.replicas[n.Shard]:
		return 5
	case n.Role == roster.Certifier, n.Role == roster.Checker:
		return 4
	case n.Role == roster.Gateway:
		return 3
	}
	return 2
}

func (p *placement) best(n roster.Node) int {
	best, bestCost := -1, []int(nil)
	for i, h := range p.hosts {
		cost := make([]int, 3)
		for _, other := range p.on[i] {
			if n.Seat() >= 0 && other.Seat() >= 0 && other.Seat() != n.Seat() {
				cost[0]++ // whoever has that machine could speak for both seats
			}
			if other.Role == n.Role && other.Shard == n.Shard {
				cost[1]++
			}
			cost[2] += p.weight(other)
		}
		if h.takes(n.Role) && (best < 0 || slices.Compare(cost, bestCost) < 0) {
			best, bestCost = i, cost
		}
	}
	return best
}

// HostOf returns the machine that a node runs on.
func HostOf(n roster.Node) string {
	host, _, _ := net.SplitHostPort(n.Address)
	return host
}
