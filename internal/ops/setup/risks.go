package setup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Risks says where a network falls short of two aims: that no one machine stops
// a shard, and that no two stop the whole network. It has a line for each group
// of nodes that is too small or shares too few machines.
func Risks(r *roster.Roster) []string {
	var risks []string
	warn := func(fatal []string, losses int, what string) {
		switch {
		case len(fatal) > losses:
		case len(fatal) == 1:
			risks = append(risks, fmt.Sprintf("losing %s alone would stop %s", fatal[0], what))
		case len(fatal) > 1:
			risks = append(risks, fmt.Sprintf("losing %s together would stop %s", strings.Join(fatal, " and "), what))
		}
	}
	check := func(group []roster.Node, needed, losses int, what string) {
		warn(fatalHosts(group, needed), losses, what)
	}
	warn(fatalToCommittee(r), 2, "the committee")
	check(r.ServingGateways(), 1, 2, "every gateway")
	for _, shard := range r.Shards() {
		replicas := r.Replicas(shard)
		majority := len(replicas)/2 + 1
		if shard == 0 {
			check(replicas, majority, 2, "shard 0, and so every round")
		} else {
			check(replicas, majority, 1, fmt.Sprint("shard ", shard))
		}
	}
	return risks
}

// fatalHosts returns as few machines as leave a group with under needed nodes when they are lost.
func fatalHosts(group []roster.Node, needed int) []string {
	var hosts []string
	count := map[string]int{}
	for _, n := range group {
		host := HostOf(n)
		if count[host] == 0 {
			hosts = append(hosts, host)
		}
		count[host]++
	}
	slices.SortStableFunc(hosts, func(a, b string) int { return cmp.Compare(count[b], count[a]) })
	left := len(group)
	for i, host := range hosts {
		left -= count[host]
		if left < needed {
			return hosts[:i+1]
		}
	}
	return nil
}

// fatalToCommittee returns one or two machines whose loss leaves too few seats. A seat that has checkers needs one of them.
func fatalToCommittee(r *roster.Roster) []string {
	var hosts []string
	for _, n := range r.Servers() {
		hosts = append(hosts, HostOf(n))
	}
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	certifiers, checkers := r.Certifiers(), make([][]roster.Node, proof.CommitteeSize)
	for seat := range checkers {
		checkers[seat] = r.ServingCheckers(seat)
	}
	stops := func(lost ...string) bool {
		survives, seats := func(n roster.Node) bool { return !slices.Contains(lost, HostOf(n)) }, 0
		for _, n := range certifiers {
			if own := checkers[n.Seat()]; survives(n) && (len(own) == 0 || slices.ContainsFunc(own, survives)) {
				seats++
			}
		}
		return seats < proof.Quorum
	}
	if i := slices.IndexFunc(hosts, func(host string) bool { return stops(host) }); i >= 0 {
		return hosts[i : i+1]
	}
	for i, first := range hosts {
		for _, second := range hosts[i+1:] {
			if stops(first, second) {
				return []string{first, second}
			}
		}
	}
	return nil
}
