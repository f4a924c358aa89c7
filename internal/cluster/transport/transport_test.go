package transport

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

const (
	leader    = "aggregator-0-0"
	certifier = "certifier-0"
	patience  = 30 * time.Second
)

type delivery struct {
	from string
	m    any
}

// cluster is a roster whose nodes all have loopback listeners.
type cluster struct {
	simloop.Cast
	tb        testing.TB
	roster    atomic.Pointer[roster.Roster]
	listeners map[string]net.Listener
}

func newCluster(tb testing.TB) *cluster {
	c := &cluster{Cast: simloop.NewCast(1, simloop.Options{}), tb: tb, listeners: map[string]net.Listener{}}
	for i, n := range c.Roster.Nodes {
		c.listeners[n.Name] = c.listen("127.0.0.1:0")
		c.Roster.Nodes[i].Address = c.listeners[n.Name].Addr().String()
	}
	c.roster.Store(c.Roster)
	return c
}

func (c *cluster) listen(address string) net.Listener {
	l, err := net.Listen("tcp", address)
	if err != nil {
		c.tb.Fatal(err)
	}
	c.tb.Cleanup(func() { l.Close() })
	return l
}

func (c *cluster) config(name string) Config {
	return Config{Name: name, Key: c.Keys[name], Network: c.Network.ID, Roster: c.roster.Load, Log: slog.New(slog.DiscardHandler)}
}

func (c *cluster) open(config Config) *Transport {
	t, err := New(config)
	if err != nil {
		c.tb.Fatal(err)
	}
	c.tb.Cleanup(t.Close)
	return t
}

func (c *cluster) start(name string) (*Transport, chan delivery) {
	t, inbox := c.open(c.config(name)), make(chan delivery, 4096)
	t.Listen(c.listeners[name], Receiver{
		Deliver:  func(from roster.Node, m any) { inbox <- delivery{from.Name, m} },
		Exchange: func(_ roster.Node, request []byte) []byte { return bytes.ToUpper(request) },
	})
	return t, inbox
}

func (c *cluster) node(name string) roster.Node {
	n, _ := c.roster.Load().Node(name)
	return n
}

// next returns the next delivery, which must be a T.
func next[T any](t *testing.T, inbox chan delivery, from string) *T {
	t.Helper()
	select {
	case d := <-inbox:
		m, ok := d.m.(*T)
		if !ok || d.from != from {
			t.Fatalf("got %T from %s, want %T from %s", d.m, d.from, m, from)
		}
		return m
	case <-time.After(patience):
		t.Fatalf("no %T arrived", new(T))
		return nil
	}
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	c := newCluster(t)
	from, own := c.start(leader)
	_, inbox := c.start(certifier)
	data := func(i uint64) []byte { return bytes.Repeat([]byte{byte(i)}, int(i*i*31)) }
	for i := range uint64(150) {
		from.Send(certifier, &wire.Ahead{Index: i, Bulk: wire.Bulk{Data: data(i)}})
	}
	for i := range uint64(150) {
		if m := next[wire.Ahead](t, inbox, leader); m.Index != i || !bytes.Equal(m.Data, data(i)) {
			t.Fatalf("message %d arrived as %d with %d bytes", i, m.Index, len(m.Data))
		}
	}
	from.Send(leader, &wire.Ahead{Index: 7})
	if m := next[wire.Ahead](t, own, leader); m.Index != 7 {
		t.Fatalf("message to itself arrived as %+v", m)
	}
}

func TestOnlyRosterKeysConnect(t *testing.T) {
	c := newCluster(t)
	c.start(certifier)
	stranger := simloop.NewCast(2, simloop.Options{})
	wrongKey, wrongNetwork, wrongPeer := c.config(leader), c.config(leader), c.node("certifier-1")
	wrongKey.Key, wrongNetwork.Network, wrongPeer.Address = stranger.Keys[leader], stranger.Network.ID, c.node(certifier).Address

	if reply, err := c.open(c.config(leader)).Exchange(t.Context(), c.node(certifier), []byte("hi")); string(reply) != "HI" {
		t.Fatalf("a member got %q, %v", reply, err)
	}
	for name, try := range map[string]struct {
		config Config
		peer   roster.Node
	}{
		"unknown key":     {wrongKey, c.node(certifier)},
		"another network": {wrongNetwork, c.node(certifier)},
		"another node":    {c.config(leader), wrongPeer},
	} {
		if _, err := c.open(try.config).Exchange(t.Context(), try.peer, []byte("hi")); err == nil {
			t.Errorf("%s: connected", name)
		}
	}
}

func TestRoleMayNotSendAnothersMessage(t *testing.T) {
	c := newCluster(t)
	from, _ := c.start("gateway-0")
	_, inbox := c.start(certifier)
	from.Send(certifier, &wire.Ahead{})
	next[wire.Disconnected](t, inbox, "gateway-0")
}

func TestReconnectsAfterARestart(t *testing.T) {
	c := newCluster(t)
	from, own := c.start(leader)
	to, inbox := c.start(certifier)
	from.Send(certifier, &wire.Ahead{})
	next[wire.Ahead](t, inbox, leader)
	to.Close()
	next[wire.Disconnected](t, own, certifier)

	c.listeners[certifier] = c.listen(c.node(certifier).Address)
	_, inbox = c.start(certifier)
	for start := time.Now(); len(inbox) == 0 && time.Since(start) < patience; time.Sleep(10 * time.Millisecond) {
		from.Send(certifier, &wire.Ahead{})
	}
	next[wire.Ahead](t, inbox, leader)
}

func TestReplacedKeyIsHungUpOn(t *testing.T) {
	c := newCluster(t)
	from, _ := c.start(leader)
	_, inbox := c.start(certifier)
	from.Send(certifier, &wire.Ahead{})
	next[wire.Ahead](t, inbox, leader)
	c.Rekey(leader)
	c.roster.Store(c.Roster)
	from.Send(certifier, &wire.Ahead{})
	next[wire.Disconnected](t, inbox, leader)
}

func TestSilentPeerIsNoticedByBothEnds(t *testing.T) {
	t.Run("dialler falls silent", func(t *testing.T) {
		t.Parallel()
		c := newCluster(t)
		_, inbox := c.start(certifier)
		mute, err := c.open(c.config(leader)).dial(t.Context(), c.node(certifier), wire.Control)
		if err != nil {
			t.Fatal(err)
		}
		defer mute.close()
		next[wire.Disconnected](t, inbox, leader)
	})
	t.Run("listener falls silent", func(t *testing.T) {
		t.Parallel()
		c := newCluster(t)
		from, own := c.start(leader)
		from.Send(certifier, &wire.Ahead{})
		mute, err := greetNext(c.open(c.config(certifier)), c.listeners[certifier])
		if err != nil {
			t.Fatal(err)
		}
		defer mute.close()
		next[wire.Disconnected](t, own, certifier)
	})
}

// A receiver that takes nothing is given only a bounded backlog, and one lane's
// backlog does not hold up another.
func TestBacklogIsBoundedByLane(t *testing.T) {
	c := newCluster(t)
	from, _ := c.start(leader)
	posted, inbox := make(chan func(), 4096), make(chan delivery, 4096)
	c.open(c.config(certifier)).Listen(c.listeners[certifier], Receiver{
		Deliver: func(from roster.Node, m any) { inbox <- delivery{from.Name, m} },
		Post:    func(f func()) { posted <- f },
	})
	for range 10 * allowances[roster.Aggregator].backlogMessages {
		from.Send(certifier, &wire.Ahead{})
	}
	for range allowances[roster.Aggregator].backlogMessages {
		<-posted
	}
	from.Send(certifier, &wire.Status{})
	(<-posted)()
	next[wire.Status](t, inbox, leader)
}

func TestAGatewayHasALongerBacklog(t *testing.T) {
	c := newCluster(t)
	from, _ := c.start(roster.GatewayName(0))
	posted := make(chan func(), 4096)
	c.open(c.config(leader)).Listen(c.listeners[leader], Receiver{Deliver: func(roster.Node, any) {}, Post: func(f func()) { posted <- f }})
	for range 256 {
		from.Send(leader, &wire.Submit{})
	}
	for i := range 256 {
		select {
		case <-posted:
		case <-time.After(time.Minute):
			t.Fatalf("only %d messages were taken in", i)
		}
	}
}

func TestQueueIsBounded(t *testing.T) {
	q := newQueue(4 * frameOverhead)
	if !q.push(frame{bulk: make([]byte, 10*frameOverhead)}) || q.push(frame{}) {
		t.Fatal("an empty queue must take one large frame, and then no more")
	}
	q.drain(func(frame, bool) {})
	taken := 0
	for q.push(frame{}) {
		taken++
	}
	if taken != 4 {
		t.Fatalf("took %d empty frames, want 4", taken)
	}
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 0, 0, 0, 1, 1, 2, 3})
	f.Add(bytes.Repeat([]byte{255}, frameHeader))
	f.Fuzz(func(t *testing.T, data []byte) {
		if bytes.HasPrefix(data, make([]byte, frameHeader)) || bytes.HasPrefix(data, digestHeader.append(nil)) {
			return // a heartbeat or a digest, which is not handed on
		}
		in := peerReader{frames: frameReader{r: bytes.NewReader(data)}, budget: newBudget(roster.Gateway, wire.Data), watch: newWatch(nil)}
		got, _, err := in.next(t.Context())
		if err != nil {
			if !errors.Is(err, errMalformed) && !errors.Is(err, errIdle) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatal(err)
			}
			return
		}
		var again bytes.Buffer
		if err := (&frameWriter{w: &again}).write(got); err != nil || !bytes.HasPrefix(data, again.Bytes()) {
			t.Fatalf("read %x from %x", again.Bytes(), data)
		}
	})
}

// BenchmarkWitnessBroadcast sends a peak round's witness, 55 MB in 32 parts,
// to seven certifiers.
func BenchmarkWitnessBroadcast(b *testing.B) {
	const parts, partSize = 32, 55_000_000 / 32
	c := newCluster(b)
	from, _ := c.start(leader)
	var pending sync.WaitGroup
	for _, n := range c.Roster.Certifiers() {
		c.open(c.config(n.Name)).Listen(c.listeners[n.Name], Receiver{Deliver: func(_ roster.Node, m any) {
			if _, ok := m.(*wire.SlicePart); ok {
				pending.Done()
			}
		}})
	}
	part := &wire.SlicePart{Bulk: wire.Bulk{Data: slices.Repeat([]byte{1}, partSize)}}
	b.SetBytes(parts * partSize * roster.Seats)
	b.ReportAllocs()
	for b.Loop() {
		pending.Add(parts * roster.Seats)
		for range parts {
			for seat := range roster.Seats {
				from.Send(roster.CertifierName(seat), part)
			}
		}
		pending.Wait()
	}
}
