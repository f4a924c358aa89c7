package wide

import (
	"cmp"
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	shards   = flag.Int("shards", 256, "in the benchmark's network")
	gateways = flag.Int("gateways", 100, "in the benchmark's network")
	rate     = flag.Int("rate", 10_000, "spends a second in the benchmark")
)

const (
	window  = 2 * time.Second
	seconds = int(window / time.Second)
)

var roles = []string{"certifier", "aggregator", "gateway"}

// ranked returns one measure of each node in a role, the lowest first.
func ranked[T cmp.Ordered](byNode map[string]cost, role string, of func(cost) T) (all []T) {
	for name, c := range byNode {
		if strings.HasPrefix(name, role) {
			all = append(all, of(c))
		}
	}
	slices.Sort(all)
	return all
}

// total logs what each kind of message adds to it.
func total(tb testing.TB, byKind map[string]cost) (sum cost) {
	most := func(a, b string) int { return cmp.Compare(byKind[b].messages, byKind[a].messages) }
	for _, kind := range slices.SortedFunc(maps.Keys(byKind), most) {
		c := byKind[kind]
		sum.messages, sum.bytes = sum.messages+c.messages, sum.bytes+c.bytes
		tb.Logf("%-20s %7d a second, %9d bytes", kind, c.messages/seconds, c.bytes/seconds)
	}
	return sum
}

// Every gateway and certifier works with every replica, so each node's work may grow in step with the network,
// and no faster. Only what passes between gateways and replicas may grow with the product of their numbers.
func TestNoNodesWorkGrowsWithTheSquareOfTheNetwork(t *testing.T) {
	const (
		growth = 4
		// Messages a second in an idle network. A status, a poll and its answer pass four times for a leader, and twice for a follower.
		forEachPair, forEachReplica, forEachGateway = 8, 220, 90
	)
	measures := map[string]func(cost) int{
		"messages":         func(c cost) int { return c.messages },
		"signature checks": func(c cost) int { return c.verifications },
		"bytes allocated":  func(c cost) int { return c.allocated },
	}
	var sizes []map[string]cost
	for _, gateways := range []int{3, 3 * growth} {
		shards := 2 * gateways
		n := start(t, shards, gateways)
		_, byKind := n.serve(0, window)
		replicas := len(n.Roster.Aggregators())
		if sent, most := total(t, byKind).messages/seconds, replicas*gateways*forEachPair+replicas*forEachReplica+gateways*forEachGateway; sent > most {
			t.Errorf("%d idle shards and %d gateways send %d messages a second, and may send %d", shards, gateways, sent, most)
		}
		countingSteadily(func() {
			byNode, _ := n.serve(10*shards, window)
			sizes = append(sizes, byNode)
		})
	}
	for _, role := range roles {
		for name, measure := range measures {
			small, large := slices.Max(ranked(sizes[0], role, measure)), slices.Max(ranked(sizes[1], role, measure))
			t.Logf("the busiest %s's %s go from %d to %d", role, name, small, large)
			if large > small*growth*5/4 {
				t.Errorf("in a network %d times as wide, the busiest %s's %s go from %d to %d", growth, role, name, small, large)
			}
		}
	}
}

// BenchmarkLoops reports how busy the busiest loop of each role is. The busiest aggregator runs the sequencer.
func BenchmarkLoops(b *testing.B) {
	n := start(b, *shards, *gateways)
	for b.Loop() {
		byNode, byKind := n.serve(*rate, window)
		b.ReportMetric(float64(total(b, byKind).messages/seconds), "messages/s")
		for _, role := range roles {
			busy := ranked(byNode, role, func(c cost) float64 { return 100 * c.busy.Seconds() / window.Seconds() })
			b.ReportMetric(slices.Max(busy), "%busy-"+role)
		}
	}
}
