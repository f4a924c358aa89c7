package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// The few spends after the outage make only small steps, which must be enough to open the window again.
func TestAnOutageOfTheCommitteeLeavesNoLastingHarm(t *testing.T) {
	t.Parallel()
	for _, link := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		n := newNetwork(t, 2)
		n.Latency = simloop.Span{Min: link, Max: link}
		trickle := func(seconds int) (all []*request) {
			for range 5 * seconds {
				all = append(all, n.offer(n.freshIn(1, 1)...)...)
				n.Run(200 * time.Millisecond)
			}
			return all
		}
		trickle(3)
		during := n.offer(n.freshIn(1, 1)...)
		if n.await("it is accepted", during, accepted); answered(during[0]) {
			t.Fatal("no accepted spend waits through the outage")
		}
		n.Hook = func(p *simloop.Packet) { p.Drop = strings.HasPrefix(p.To.Name, "certifier") }
		during = append(during, trickle(3)...)
		n.Hook = nil
		n.await("all are answered", during, answered)
		n.expect(wire.Bound, slices.DeleteFunc(during, func(q *request) bool { return !accepted(q) && q.kind == wire.Refused }))
		n.expect(wire.Bound, trickle(7))
		flooded, _ := n.flood(4000, 2)
		n.expect(wire.Bound, flooded)
	}
}

// Every leader's slices take longer than a round waits, and its probes do not show it. Only the
// time of its last steps tells it to build for a later round.
func TestAShardWhoseStepsTakeLongerThanARoundStillCertifies(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.certify(1, 5)
	n.Hook = func(p *simloop.Packet) {
		if _, ok := p.Message.(*wire.SlicePart); ok && p.From.Name == n.leader(1) {
			p.Delay = 1200 * time.Millisecond
		}
	}
	flooded, _ := n.flood(100, 15)
	n.expect(wire.Bound, flooded)
}
