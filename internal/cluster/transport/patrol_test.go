package transport

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/sockets"
	"keelstone.example/keelstone/proof"
)

// wires is a network in memory, for a simulated clock.
type wires struct {
	dials, writes atomic.Int64
}

type diallersEnd struct {
	net.Conn
	*wires
}

func (d diallersEnd) Write(p []byte) (int, error) {
	d.writes.Add(1)
	return d.Conn.Write(p)
}

func inMemory(t *testing.T, test func(*testing.T, *cluster, *wires)) {
	dial := sockets.Dial
	defer func() { sockets.Dial = dial }()
	synctest.Test(t, func(t *testing.T) {
		c, w := &cluster{Cast: simloop.NewCast(1, simloop.Options{Shards: 2}), tb: t, listeners: map[string]net.Listener{}}, new(wires)
		byAddress := map[string]*bufconn.Listener{}
		for i, n := range c.Roster.Nodes {
			address, l := (&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1 + i}).String(), bufconn.Listen(1<<16)
			c.Roster.Nodes[i].Address, c.listeners[n.Name], byAddress[address] = address, l, l
		}
		c.roster.Store(c.Roster)
		sockets.Dial = func(_ *net.Dialer, ctx context.Context, _, address string) (net.Conn, error) {
			w.dials.Add(1)
			conn, err := byAddress[address].DialContext(ctx)
			if err != nil {
				return nil, err
			}
			return diallersEnd{conn, w}, nil
		}
		test(t, c, w)
	})
}

func TestSilenceIsNoticedWithinThreeSecondsWheneverItBegins(t *testing.T) {
	for after := time.Second; after < 2*time.Second; after += 130 * time.Millisecond {
		for _, listening := range []bool{false, true} {
			inMemory(t, func(t *testing.T, c *cluster, _ *wires) {
				var mute *conn
				var err error
				node, inbox := c.start(certifier)
				if listening {
					mute, err = c.open(c.config(leader)).dial(t.Context(), c.node(certifier), wire.Control)
				} else {
					node.Send(leader, &wire.Status{})
					mute, err = greetNext(c.open(c.config(leader)), c.listeners[leader])
				}
				if err != nil {
					t.Fatal(err)
				}
				defer mute.close()
				time.Sleep(after)
				_ = (&frameWriter{w: mute.tls}).write(frame{})
				began := time.Now()
				next[wire.Disconnected](t, inbox, leader)
				if took := time.Since(began); took != 3*time.Second {
					t.Errorf("listening %v: a peer that fell silent after %v was missed %v later", listening, after, took)
				}
			})
		}
	}
}

func connections(t *Transport) int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.watched)
}

func TestPeersLearnThatTheirRostersDiffer(t *testing.T) {
	inMemory(t, func(t *testing.T, c *cluster, _ *wires) {
		var versions [2]atomic.Uint32
		var ends [2]*Transport
		for i, name := range []string{leader, certifier} {
			config := c.config(name)
			config.RosterDigest = func() proof.Hash { return proof.Hash{1, byte(versions[i].Load())} }
			ends[i] = c.open(config)
			ends[i].Listen(c.listeners[name], Receiver{Deliver: func(roster.Node, any) {}})
		}
		expect := func(when string, wantSame int, wantOthers ...string) {
			t.Helper()
			time.Sleep(600 * time.Millisecond)
			if same, others := ends[0].CompareRosters(); same != wantSame || !slices.Equal(others, wantOthers) {
				t.Errorf("%s, %d have the same roster, and %v may not", when, same, others)
			}
		}
		ends[0].Send(certifier, &wire.Status{})
		expect("before the peer has connected", 0, certifier)
		ends[1].Send(leader, &wire.Status{})
		expect("once it has", 1)
		versions[1].Add(1)
		expect("once it has a new roster", 0, certifier)
		versions[0].Add(1)
		expect("once both have", 1)
		ends[1].Close()
		expect("once it has stopped", 0)
	})
}

func TestAnUnusedLinkClosesQuietlyAndOpensAgain(t *testing.T) {
	inMemory(t, func(t *testing.T, c *cluster, w *wires) {
		from, own := c.start(leader)
		to, inbox := c.start(certifier)
		for round := range uint64(3) {
			from.Send(certifier, &wire.Status{Round: round})
			if m := next[wire.Status](t, inbox, leader); m.Round != round {
				t.Fatalf("status %d came as %+v", round, m)
			}
			time.Sleep(5 * time.Second)
			before := w.writes.Load()
			time.Sleep(time.Minute)
			if w.writes.Load() != before || connections(from)+connections(to) > 0 || len(inbox)+len(own) > 0 {
				t.Fatalf("%d writes, %d connections and %d deliveries", w.writes.Load()-before, connections(from)+connections(to), len(inbox)+len(own))
			}
		}
	})
}

func TestOldRoundsKeepALinkOpenOnlyWithinAShardOrToAGateway(t *testing.T) {
	for peer, want := range map[string]int{"aggregator-1-0": 0, "aggregator-0-1": 1, "gateway-0": 1} {
		inMemory(t, func(t *testing.T, c *cluster, _ *wires) {
			from, own := c.start(leader)
			_, inbox := c.start(peer)
			from.Send(peer, &wire.Rounds{})
			next[wire.Rounds](t, inbox, leader)
			time.Sleep(5 * time.Second)
			if got := connections(from); got != want || len(own)+len(inbox) > 0 {
				t.Errorf("%d connections to %s, want %d; %d broke", got, peer, want, len(own)+len(inbox))
			}
		})
	}
}

func TestNoMessageIsLostAsALinkCloses(t *testing.T) {
	inMemory(t, func(t *testing.T, c *cluster, w *wires) {
		from, own := c.start(leader)
		_, inbox := c.start(certifier)
		for range 40 {
			from.Send(certifier, &wire.Status{})
			next[wire.Status](t, inbox, leader)
			time.Sleep(time.Until(time.Now().Truncate(heartbeatEvery).Add(shortIdle + heartbeatEvery))) // the visit that closes it
		}
		if len(own) > 0 {
			t.Errorf("a connection broke, of %d", w.dials.Load())
		}
	})
}

func TestALinkInUseStaysOpenWithNoHeartbeatsOfItsOwn(t *testing.T) {
	inMemory(t, func(t *testing.T, c *cluster, w *wires) {
		from, _ := c.start(leader)
		_, inbox := c.start(certifier)
		const messages, handshake = 240, 4
		for range messages {
			from.Send(certifier, &wire.Status{})
			next[wire.Status](t, inbox, leader)
			time.Sleep(250 * time.Millisecond)
		}
		if w.dials.Load() != 1 || w.writes.Load() > messages+handshake {
			t.Errorf("%d dials and %d writes for %d messages", w.dials.Load(), w.writes.Load(), messages)
		}
	})
}

func TestADeadPeerIsDialledOnlyWhileItIsWanted(t *testing.T) {
	inMemory(t, func(t *testing.T, c *cluster, w *wires) {
		from, _ := c.start(leader)
		c.listeners[certifier].Close()
		from.Send(certifier, &wire.Status{})
		time.Sleep(5 * time.Second)
		before := w.dials.Load()
		time.Sleep(time.Minute)
		if before < 10 || w.dials.Load() != before {
			t.Errorf("%d dials at first, and %d in all", before, w.dials.Load())
		}
	})
}
