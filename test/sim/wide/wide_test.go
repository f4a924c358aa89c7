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
