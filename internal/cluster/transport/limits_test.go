package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// connect returns a connection on which the test writes what it likes.
func (c *cluster) connect(from, to string, lane wire.Lane) *conn {
	c.tb.Helper()
	conn, err := c.open(c.config(from)).dial(c.tb.Context(), c.node(to), lane)
	if err != nil {
		c.tb.Fatal(err)
	}
	c.tb.Cleanup(conn.close)
	return conn
}

// announce writes a frame's header alone.
func announce(c *conn, head, bulk uint32) {
	_, _ = c.tls.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, head), bulk))
}

// drip sends a byte now and then, and reports whether the peer hung up within limit.
func drip(c *conn, limit time.Duration) bool {
	for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if c.writeByte(0) != nil {
			return true
		}
	}
	return false
}

// say writes m count times.
func say(c *conn, m any, count int) {
	head, bulk, _ := wire.Encode(m)
	writer := frameWriter{w: c.tls}
	for range count {
		if writer.write(frame{head: head, bulk: bulk}) != nil {
			return
		}
	}
}

func TestAPeerHasOneExchangeAtATime(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.start(leader)
	first := c.connect(certifier, leader, exchangeLane)
	announce(first, roster.MaxChainSize, 0)
	if drip(first, 200*time.Millisecond) {
		t.Fatal("the largest roster was refused")
	}
	c.connect(certifier, leader, exchangeLane)
	if !drip(first, 5*time.Second) {
		t.Fatal("the earlier exchange still holds its memory")
	}
}

func TestAFrameOverItsSendersBoundIsRefusedByItsHeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.start(leader)
	for name, try := range map[string]struct {
		from       string
		lane       wire.Lane
		head, bulk uint32
	}{
		"more than a roster":    {certifier, exchangeLane, roster.MaxChainSize + 1, 0},
		"bulk in an exchange":   {certifier, exchangeLane, 1, 1 << 20},
		"bulk from a certifier": {certifier, wire.Control, 1, 1 << 20},
		"a gateway's long head": {roster.GatewayName(0), wire.Data, 2 << 20, 0},
	} {
		conn := c.connect(try.from, leader, try.lane)
		announce(conn, try.head, try.bulk)
		if !drip(conn, silenceLimit) {
			t.Errorf("%s: it is being read", name)
		}
	}
}

func TestACertifierGetsOnlyTheLaneThatItNeeds(t *testing.T) {
	c := newCluster(t)
	c.start(leader)
	for lane := wire.Control + 1; lane < allLanes; lane++ {
		if _, err := c.open(c.config(certifier)).dial(t.Context(), c.node(leader), lane); err == nil {
			t.Errorf("it got lane %d", lane)
		}
	}
}

func TestACertifierGetsTheDataLaneOfAGateway(t *testing.T) {
	c, gateway := newCluster(t), roster.GatewayName(0)
	c.start(gateway)
	c.connect(certifier, gateway, wire.Data)
}

func TestADrippingMessageIsCutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.start(leader)
	conn := c.connect(certifier, leader, wire.Control)
	announce(conn, 1000, 0)
	if !drip(conn, 10*time.Second) {
		t.Fatal("it is still being read")
	}
}

func TestADrippingReplyEndsAnExchange(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	liar := c.open(c.config(certifier))
	go func() {
		conn, err := greetNext(liar, c.listeners[certifier])
		if err == nil {
			defer conn.close()
			announce(conn, wire.MaxHead, 0)
			drip(conn, patience)
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := c.open(c.config(leader)).Exchange(ctx, c.node(certifier), []byte("roster"))
	if err == nil || ctx.Err() != nil {
		t.Fatalf("the exchange lasted until its caller gave up: %v", err)
	}
}

func TestAReplacedKeyLosesAConnectionInMidMessage(t *testing.T) {
	t.Parallel()
	for _, lane := range []wire.Lane{wire.Control, exchangeLane} {
		c := newCluster(t)
		c.start(leader)
		conn := c.connect(certifier, leader, lane)
		announce(conn, 1<<20, 0)
		c.Rekey(certifier)
		c.roster.Store(c.Roster)
		if !drip(conn, 5*time.Second) {
			t.Errorf("lane %d is still being read", lane)
		}
	}
}

func TestConnectingAgainGainsNoBacklog(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var waiting atomic.Int64
	c.open(c.config(leader)).Listen(c.listeners[leader], Receiver{Post: func(func()) { waiting.Add(1) }})
	for range 10 {
		conn := c.connect(certifier, leader, wire.Control)
		say(conn, &wire.Status{}, 100)
		time.Sleep(50 * time.Millisecond)
	}
	if got := waiting.Load(); got == 0 || got > 64 {
		t.Fatalf("%d of one peer's messages wait for the receiver", got)
	}
}

func TestPackedAnswersTakeTheBacklogAtTheirFullSize(t *testing.T) {
	t.Parallel()
	c, gateway := newCluster(t), roster.GatewayName(0)
	var waiting atomic.Int64
	c.open(c.config(gateway)).Listen(c.listeners[gateway], Receiver{Post: func(func()) { waiting.Add(1) }})
	const depth, messages = 32, 48
	m := new(wire.Answers)
	for len(m.Data) < 1<<20-2*depth*32 {
		m.Data = wire.AppendAnswer(m.Data, 0, wire.Bound, append([]byte{1, depth}, make([]byte, depth*32)...))
	}
	head, bulk, _ := wire.Encode(m)
	head, bulk = new(wire.Siblings).Pack(head, bulk, time.Now())
	if len(bulk) > len(m.Data)/8 {
		t.Fatalf("%d bytes were packed into %d", len(m.Data), len(bulk))
	}
	writer := frameWriter{w: c.connect(leader, gateway, wire.LaneOf(m)).tls}
	go func() {
		for sent := 0; sent < messages && writer.write(frame{head: head, bulk: bulk}) == nil; sent++ {
		}
	}()
	most := int64(allowances[roster.Aggregator].backlogBytes / len(m.Data))
	for began := time.Now(); waiting.Load() < most && time.Since(began) < time.Minute; {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(300 * time.Millisecond)
	if got := waiting.Load(); got != most {
		t.Fatalf("%d messages of %d bytes wait for the receiver, want %d", got, len(m.Data), most)
	}
}

func TestACertifiersFloodIsPaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, inbox := c.start(leader)
	began := time.Now()
	go say(c.connect(certifier, leader, wire.Control), &wire.Status{}, 4096)
	for range 4096 {
		next[wire.Status](t, inbox, certifier)
	}
	if took := time.Since(began); took < time.Second {
		t.Fatalf("all were handled in %v", took)
	}
}

func TestIdleSocketsDoNotKeepAPeerOut(t *testing.T) {
	c := newCluster(t)
	c.start(certifier)
	for range 3 * maxHandshakes {
		idle, err := net.Dial("tcp", c.node(certifier).Address)
		if err != nil {
			t.Fatal(err)
		}
		defer idle.Close()
	}
	if _, err := c.open(c.config(leader)).Exchange(t.Context(), c.node(certifier), []byte("hi")); err != nil {
		t.Fatal(err)
	}
}

func TestAStrangerMaySendOnlyAShortHandshake(t *testing.T) {
	c := newCluster(t)
	c.start(certifier)
	stranger, err := net.Dial("tcp", c.node(certifier).Address)
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	// One whole TLS record of 16 KiB, which starts a ClientHello of 60 KiB.
	_, _ = stranger.Write(append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xf0, 0}, make([]byte, 16<<10-4)...))
	_ = stranger.SetReadDeadline(time.Now().Add(silenceLimit * 2 / 3))
	_, err = io.ReadAll(stranger)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the node waits for the rest")
	}
}

func TestASlowReaderPinsNoStaleMessages(t *testing.T) {
	c := newCluster(t)
	from, _ := c.start(leader) // the certifier's port is open, and nothing reads it
	var over atomic.Bool
	var released atomic.Int64
	for range 10 {
		from.Send(certifier, &wire.SlicePart{Bulk: wire.Bulk{Stale: over.Load, Sent: func() { released.Add(1) }}})
	}
	over.Store(true)
	from.Send(certifier, &wire.SlicePart{})
	if got := released.Load(); got != 10 {
		t.Fatalf("%d of 10 stale parts were let go", got)
	}
}
