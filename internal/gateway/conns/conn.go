package conns

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/transport/lobby"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/sys/cork"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/internal/sys/paced"
	"keelstone.example/keelstone/internal/sys/tcpopt"
)

// table holds the clients' sockets, from their accepting to their close.
//
// A connection is unowned, and counts against its address, until it shows a token.
// Since every token's connection starts that way, refusing new ones when there
// is no room would let idle sockets lock everyone out. So a new connection is
// always taken, and an old unowned one is dropped to make room for it.
type table struct {
	room int // bounds total
	// unownedRoom bounds the bytes of unowned connections.
	unownedRoom int64
	scheduler   *Scheduler
	proxies     proxies
	paced       paced.Group

	mu      sync.Mutex
	total   int
	unowned unowned
}

// newTable is given how many sockets the process can spare.
func newTable(room int, scheduler *Scheduler) *table {
	return &table{scheduler: scheduler, room: room, unownedRoom: int64(min(maxUnowned, room/2)) * connectionCost}
}

// Conn is one client's socket.
type Conn struct {
	*cork.Conn
	paced    *paced.Conn
	socket   net.Conn
	all      *table
	address  netip.Addr
	proxy    bool // it is a trusted one's, and so speaks for many
	born     clock.Instant
	deadline *time.Timer // drops it
	used     atomic.Bool // it has made a call
	http2    atomic.Bool
	probes   *rate.Limiter
	flooded  atomic.Bool // it has been dropped for its probes

	// owner is the token that it counts against, or nil while it is unowned.
	owner atomic.Pointer[access.Caller]
	// shared is set once a second token has used it, which shows a proxy.
	shared atomic.Bool
	calls  atomic.Int32
	// unfinished is the bytes that it has sent outside any call, since its last.
	unfinished atomic.Int64
	// overdraft is the bytes held by calls that their callers could not pay for.
	overdraft atomic.Int64

	// Both count from born: the last slot in which it found the gateway busy, and when its debt for those ends.
	refusedIn, paidAt atomic.Int64
	// refusedLead is by how many its recent calls that found the gateway busy outnumber the others.
	refusedLead atomic.Int32

	// paidFrames is how many HTTP/2 frames it may send before they count as probes.
	paidFrames     atomic.Int64
	plainHTTP2     atomic.Bool
	received, sent frameScanner

	// These belong to the goroutine that reads.
	turnBegan    clock.Instant
	wokenAt      clock.Instant // zero unless it is paced and served
	sinceWoken   int           // bytes
	turnUsed     int           // bytes
	prefaceDue   int           // the bytes that HTTP/2's preface still lacks, while all so far have matched it
	offeredHTTP2 bool          // in its TLS hello, and the server always takes that offer

	// These are guarded by all.mu.
	gone   bool
	known  bool          // a token has owned it
	place  *list.Element // among its address's unowned connections
	weight int64         // the bytes that it counts for there
}

// clientListener accepts connections into a table of them.
type clientListener struct {
	net.Listener
	all *table
}

func (l clientListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// WebSockets and HTTP/2 have pings for this, but a stream over HTTP/1.1 has nothing else.
	tcpopt.GiveUpAfter(socket, VanishedAfter)
	beneath := l.all.paced.New(socket)
	c := &Conn{Conn: cork.New(fault.Link(beneath)), paced: beneath, socket: socket, all: l.all, address: lobby.Host(socket.RemoteAddr()), born: clock.Now(), probes: NewProbeLimiter()}
	c.turnBegan, c.proxy = c.born, l.all.proxies.made(socket)
	c.prefaceDue, c.received.skip = len(http2.ClientPreface), len(http2.ClientPreface)
	c.paidFrames.Store(firstFrames)
	l.all.mu.Lock()
	c.deadline = time.AfterFunc(firstCallTimeout, c.Drop)
	l.all.total++
	l.all.unowned.add(c)
	l.all.mu.Unlock()
	c.reweigh()
	return c, nil
}

// reweigh updates what an unowned connection counts for, and drops such connections until the rest fit.
func (c *Conn) reweigh() {
	// Past this much, the HTTP server and TLS refuse a request themselves.
	unfinished := min(c.unfinished.Load(), 2*maxHeaderBytes)
	weight := connectionCost + c.overdraft.Load() + unfinishedByteCost*max(0, unfinished-FreeBytes)

	all := c.all
	var evicted []*Conn
	all.mu.Lock()
	all.unowned.weigh(c, weight)
	for all.unowned.bytes > all.unownedRoom || (all.total > all.room && all.unowned.bytes > 0) {
		victim := all.unowned.nextToDrop()
		all.forget(victim)
		evicted = append(evicted, victim)
	}
	all.mu.Unlock()
	for _, victim := range evicted {
		evictedTotal.Inc()
		victim.Drop()
	}
}

// forget stops counting c. The caller holds mu.
func (all *table) forget(c *Conn) {
	if c.gone {
		return
	}
	c.gone = true
	c.deadline.Stop()
	all.total--
	all.unowned.remove(c)
	if owner := c.owner.Load(); owner != nil {
		owner.ReturnConnection()
	}
}

// Read charges for handshakes and HTTP/1's headers, which are held before any
// handler runs, and so before anyone is known to pay. HTTP/2 bounds its own.
func (c *Conn) Read(p []byte) (int, error) {
	if c.offeredHTTP2 {
		c.Cork() // the hello has been answered, and the server's first frames can share a packet
	}
	n, err := c.Conn.Read(p)
	c.takeTurn(n)
	c.readPlain(p[:n])
	if c.calls.Load() == 0 && !c.http2.Load() {
		unfinished := c.unfinished.Add(int64(n))
		if unfinished > FreeBytes {
			c.disown()
			c.reweigh()
		}
	}
	return n, err
}

// SpeaksHTTP2 notes the protocol, which bounds its own headers.
func (c *Conn) SpeaksHTTP2() {
	c.http2.Store(true)
	c.Cork() // HTTP/1.1 and WebSockets already write each answer whole
}

// ExpectAnswer notes the size of an answer that is about to be written. If the connection has no other call,
// it leaves in one piece and at once. Otherwise it may as well wait a moment for their answers.
func (c *Conn) ExpectAnswer(bytes int) {
	if c.calls.Load() == 1 {
		c.Expect(bytes)
	}
}

// LimitUnsent keeps a stream's answers out of the kernel until they can be sent, so that
// admission sees them wait, and their caller pays for them. Call it before Pace.
func (c *Conn) LimitUnsent() { tcpopt.LimitUnsent(c.socket, maxFrameBytes) }

// Pace suits it to a long life of small messages.
func (c *Conn) Pace() { c.paced.Pace() }

// Probe has the kernel notice a client that has vanished while a stream has nothing to write.
func (c *Conn) Probe() {
	if tcp, ok := c.socket.(*net.TCPConn); ok {
		probes := net.KeepAliveConfig{Enable: true, Idle: QuietAfter, Interval: QuietAfter, Count: int(VanishedAfter/QuietAfter) - 1}
		_ = tcp.SetKeepAliveConfig(probes) // it fails only if the client has gone
	}
}

// BeginCall notes that a request's headers have arrived, and from whom. It
// returns the bytes that came with them, which the connection stops paying for.
func (c *Conn) BeginCall(from *access.Caller) (arrived int64) {
	c.calls.Add(1)
	c.refusedLead.Store(max(c.refusedLead.Load()-1, 0))
	if !c.used.Load() {
		c.extendDeadline()
	}
	owner := c.owner.Load()
	switch {
	case from.Anonymous() || from == owner:
	case owner == nil:
		c.passTo(from)
	default:
		c.shared.Store(true)
	}
	return c.settle()
}

// settle stops charging for the bytes that have arrived, and returns how many they were.
func (c *Conn) settle() int64 {
	arrived := c.unfinished.Swap(0)
	if arrived > FreeBytes {
		c.reweigh()
	}
	return arrived
}

// EndCall leaves a device's connection to be dropped once it is idle. Phones are
// many and rarely come back, so theirs would otherwise take all the room.
func (c *Conn) EndCall() {
	idle := c.calls.Add(-1) == 0
	if owner := c.owner.Load(); idle && owner != nil && owner.Device() {
		c.disown()
		c.reweigh()
	}
}

func (c *Conn) extendDeadline() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.used.Store(true)
	if !c.gone {
		c.deadline.Reset(c.born + connectionLife - clock.Now())
	}
}

// passTo gives an unowned connection to a token. If the token has all the connections that
// it may, this one still serves it, but only while there is room for unowned ones.
func (c *Conn) passTo(token *access.Caller) {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	taken := c.place != nil && token.TakeConnection()
	if !taken {
		return
	}
	c.all.unowned.remove(c)
	c.known = true
	c.owner.Store(token)
}

// disown takes a connection from its token, until it shows one again.
func (c *Conn) disown() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	if owner := c.owner.Load(); owner != nil && !c.gone {
		owner.ReturnConnection()
		c.owner.Store(nil)
		c.all.unowned.add(c)
	}
}

// Overdraw charges the connection itself, or refunds it, and reports whether it is within its budget.
func (c *Conn) Overdraw(bytes int64) bool {
	overdraft := c.overdraft.Add(bytes)
	if c.owner.Load() == nil {
		c.reweigh()
	}
	return overdraft <= maxOverdraft
}

// HangUpOn ends the handler that calls it, with no answer. It drops the connection
// too, unless that carries another token's calls, as a proxy's does.
// It panics, and the HTTP server recovers that only on the handler's own goroutine.
func (c *Conn) HangUpOn(offender *access.Caller) {
	owner := c.owner.Load()
	alone := owner == nil || (owner == offender && !c.shared.Load())
	if alone && !c.proxy {
		HungUpTotal.Inc()
		c.Drop()
	}
	panic(http.ErrAbortHandler)
}

// Retiring reports whether the connection is near its end, so that its client should open another.
func (c *Conn) Retiring() bool { return clock.Now()-c.born > retireAfter }

// Drop closes the socket without waiting to send anything.
func (c *Conn) Drop() {
	c.leave()
	c.Conn.Conn.Close()
}

// Close sends what is buffered, and closes the socket.
func (c *Conn) Close() error {
	c.leave()
	return c.Conn.Close()
}

func (c *Conn) leave() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.all.forget(c)
}

type connectionKey struct{}

func withConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, BeneathTLS(conn))
}

// FromContext returns the connection that carries a request.
func FromContext(ctx context.Context) *Conn { return ctx.Value(connectionKey{}).(*Conn) }

// BeneathTLS returns the connection that TLS runs on, or conn itself.
func BeneathTLS(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}

// countHTTP keeps the metric of connections. One that becomes a WebSocket shows as a stream.
func countHTTP(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		openConnections.Inc()
	case http.StateHijacked, http.StateClosed:
		openConnections.Dec()
	default:
	}
}
