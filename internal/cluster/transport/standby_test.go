package transport

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

func (c *cluster) giveEachASite() {
	for i, n := range c.Roster.Nodes {
		c.Roster.Nodes[i].Site = n.Name
	}
}

func TestANewLeaderInAnotherSiteNeedsNoHandshake(t *testing.T) {
	inMemory(t, func(t *testing.T, c *cluster, w *wires) {
		const gateway, successor = "gateway-0", "aggregator-1-1"
		c.giveEachASite()
		from, own := c.start(gateway)
		c.start("aggregator-1-0")
		c.start("aggregator-1-2")
		to, inbox := c.start(successor)
		if time.Sleep(time.Minute); w.dials.Load() != 0 {
			t.Fatalf("an idle shard had %d dials", w.dials.Load())
		}
		for range 3 * standbyTime / time.Second {
			from.Send("aggregator-1-0", &wire.Submit{})
			time.Sleep(time.Second)
		}
		before := w.dials.Load()
		from.Send(successor, &wire.Submit{})
		next[wire.Submit](t, inbox, gateway)
		to.Send(gateway, &wire.Answers{})
		next[wire.Answers](t, own, successor)
		if w.dials.Load() != before || before != 4*3 {
			t.Errorf("%d dials among four nodes, and %d after the change", before, w.dials.Load())
		}
		if time.Sleep(longIdle + time.Minute); connections(from)+connections(to)+len(own)+len(inbox) > 0 {
			t.Errorf("%d connections outlast the load, and %d broke", connections(from)+connections(to), len(own)+len(inbox))
		}
	})
}

func TestOnlyCandidatesInDifferentSitesStayConnected(t *testing.T) {
	for apart, want := range map[bool]int{true: 4, false: 0} {
		inMemory(t, func(t *testing.T, c *cluster, _ *wires) {
			if apart {
				c.giveEachASite()
			}
			var last *Transport
			for _, n := range c.Roster.Candidates() {
				last, _ = c.start(n.Name)
			}
			if time.Sleep(time.Minute); connections(last) != want {
				t.Errorf("%d connections, want %d", connections(last), want)
			}
		})
	}
}
