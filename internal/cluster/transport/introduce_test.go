package transport

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// newcomer returns a node that only a roster of this version lists.
func (c *cluster) newcomer(version uint64) *Transport {
	config, nodes := c.config(leader), c.Roster.Next()
	config.Key, nodes.Version = simloop.NewCast(2, simloop.Options{}).Keys[leader], version
	config.Roster, config.Introduction = func() *roster.Roster { return nodes }, func() []byte { return []byte("signed") }
	return c.open(config)
}

func (c *cluster) hearStrangers(name string) chan string {
	shown := make(chan string, 64)
	c.open(c.config(name)).Listen(c.listeners[name], Receiver{
		Deliver:   func(from roster.Node, m any) { c.tb.Errorf("a stranger's %T was delivered as from %q", m, from.Name) },
		Introduce: func(_ string, signed []byte) { shown <- string(signed) },
	})
	return shown
}

func TestANodeThatJoinedSinceShowsItsRoster(t *testing.T) {
	c := newCluster(t)
	shown := c.hearStrangers(certifier)
	c.newcomer(c.Roster.Version+1).Send(certifier, &wire.Probe{})
	select {
	case signed := <-shown:
		if signed != "signed" {
			t.Fatalf("it was shown %q", signed)
		}
	case <-time.After(patience):
		t.Fatal("the newer roster was not shown")
	}
}

func TestAStrangerMayOnlyShowANewerRoster(t *testing.T) {
	c := newCluster(t)
	c.hearStrangers(certifier)
	stranger := c.newcomer(c.Roster.Version)
	if _, err := stranger.dialAs(t.Context(), c.node(certifier), introduceLane, introduction+"1"); !refusesKey(err) {
		t.Errorf("with the same version: %v", err)
	}
	for _, lane := range []wire.Lane{wire.Control, wire.Data, exchangeLane} {
		if _, err := stranger.dialAs(t.Context(), c.node(certifier), lane, introduction+"99"); err == nil {
			t.Errorf("it was let onto lane %d", lane)
		}
	}
}
