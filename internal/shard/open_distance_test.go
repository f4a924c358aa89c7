package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/test/known"
)

// A round takes three or four round trips to the fifth seat. No other candidate is any nearer to it.
func TestOpenRoundsGoOnWhenThreeSeatsAreSuddenlyFar(t *testing.T) {
	t.Parallel()
	const oneWay = 600 * time.Millisecond
	n := newNetwork(t, 1)
	n.certify(2, 1)
	far := func(at *simloop.Node) bool {
		node, _ := n.Roster.Node(at.Name)
		return node.Role == roster.Certifier && node.Index < 3
	}
	n.Hook = func(p *simloop.Packet) {
		if p.From != p.To && (far(p.From) || far(p.To)) {
			p.Delay = oneWay
		}
	}
	var longest time.Duration
	for end := n.Elapsed() + 30*time.Second; n.Elapsed() < end; {
		began, round := n.Elapsed(), n.round
		n.submit(n.fresh(1)...)
		n.until("rounds go on", func() bool { return n.round > round })
		longest = max(longest, n.Elapsed()-began)
	}
	known.Check(t, longest <= 10*oneWay, "rounds stood for %v", longest)
}
