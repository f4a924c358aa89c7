package setup

import (
	"cmp"
	"fmt"
	"net"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// placement puts nodes on hosts.
type placement struct {
	hosts    []Host
	replicas int
	on       [][]roster.Node // by host
}

// Place returns each node's host. It keeps the members of a group apart, and
// then evens out the load, in which a shard's preferred leader counts most.
func Place(nodes []roster.Node, hosts []Host, replicas int) (map[string]Host, error) {
	p := placement{hosts, replicas, make([][]roster.Node, len(hosts))}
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

// weight is a node's rough share of a machine.
func (p *placement) weight(n roster.Node) int {
	switch {
	case n.Role == roster.Aggregator && n.Index == int(n.Shard)%p.replicas:
		return 5
	case n.Role == roster.Certifier:
		return 4
	case n.Role == roster.Gateway:
		return 3
	}
	return 2
}

func (p *placement) best(n roster.Node) int {
	best, bestCost := -1, []int(nil)
	for i, h := range p.hosts {
		cost := make([]int, 2)
		for _, other := range p.on[i] {
			if other.Role == n.Role && other.Shard == n.Shard {
				cost[0]++
			}
			cost[1] += p.weight(other)
		}
		if h.takes(n.Role) && (best < 0 || slices.Compare(cost, bestCost) < 0) {
			best, bestCost = i, cost
		}
	}
	return best
}

// Risks names each machine whose loss alone would stop the rounds or a shard.
func Risks(r *roster.Roster) []string {
	var risks []string
	check := func(group []roster.Node, spare int, what string) {
		count := map[string]int{}
		for _, n := range group {
			host := HostOf(n)
			if count[host]++; count[host] == spare+1 {
				risks = append(risks, fmt.Sprintf("losing %s alone would stop %s", host, what))
			}
		}
	}
	check(r.Certifiers(), 2, "the committee")
	for _, shard := range r.Shards() {
		replicas := r.Replicas(shard)
		check(replicas, (len(replicas)-1)/2, fmt.Sprint("shard ", shard))
	}
	return risks
}

// HostOf returns the machine that a node runs on.
func HostOf(n roster.Node) string {
	host, _, _ := net.SplitHostPort(n.Address)
	return host
}
