package lead

import (
	"fmt"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

func someNeeds() Needs {
	replicas := func(shard uint16) (nodes []roster.Node) {
		for i := range 3 {
			nodes = append(nodes, roster.NewNode(roster.Aggregator, shard, i))
		}
		return nodes
	}
	n := Needs{
		Gateways: []roster.Node{{Name: "gateway-0"}, {Name: "gateway-1"}}, Peers: replicas(0)[1:],
		Children: [][]roster.Node{replicas(1), replicas(2)},
	}
	for seat := range n.Checkers {
		n.Checkers[seat] = fmt.Sprintf("checker-%d-0", seat)
	}
	return n
}

// pulse has all but the silent nodes answer.
func pulse(r *Reach, needs Needs, silent ...string) {
	asked := r.Pulse(needs)
	for seat := range needs.Checkers {
		asked = append(asked, roster.CertifierName(seat))
	}
	for _, gateway := range needs.Gateways {
		asked = append(asked, gateway.Name)
	}
	for _, name := range asked {
		if !slices.Contains(silent, name) {
			r.NoteAnswer(name)
		}
	}
}

func TestSilentNodesAreFirstQuietAndThenLost(t *testing.T) {
	for _, c := range []struct {
		silent []string
		want   Gaps
	}{
		{nil, Gaps{}},
		{[]string{"gateway-1"}, Gaps{Gateways: 1}},
		{[]string{"gateway-0", "gateway-1"}, Gaps{Gateways: 2, AllGateways: true}},
		{[]string{"aggregator-0-2"}, Gaps{Peers: 1}},
		{[]string{"aggregator-1-0", "aggregator-2-0"}, Gaps{}},
		{[]string{"aggregator-1-0", "aggregator-1-2"}, Gaps{Children: 1}},
		{[]string{"aggregator-2-0", "aggregator-2-1"}, Gaps{Children: 1}},
		{[]string{"certifier-0", "checker-0-0", "checker-1-0"}, Gaps{}},
		{[]string{"certifier-0", "checker-1-0", "checker-2-0"}, Gaps{Seats: true}},
	} {
		var r Reach
		for i := 1; i <= 2*lostPulses; i++ {
			pulse(&r, someNeeds(), c.silent...)
			var want [2]Gaps
			if i > lostPulses {
				want[0] = c.want
			}
			if i > quietPulses {
				want[1] = c.want
			}
			if lost, quiet := r.Gaps(); want != [2]Gaps{lost, quiet} {
				t.Fatalf("%v, at pulse %d: lost %+v, quiet %+v", c.silent, i, lost, quiet)
			}
		}
	}
}

func TestASeatThatMovesTheShardBetweenSilentCheckersIsStillLost(t *testing.T) {
	var r Reach
	for i := range lostPulses + 1 {
		needs := someNeeds()
		for seat := range 3 {
			needs.Checkers[seat] = fmt.Sprintf("checker-%d-%d", seat, i)
		}
		pulse(&r, needs, needs.Checkers[:3]...)
	}
	if lost, _ := r.Gaps(); !lost.Seats {
		t.Fatal("it is not")
	}
}
