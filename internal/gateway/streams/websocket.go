package streams

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"github.com/gorilla/websocket"
	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/guard"
	"keelstone.example/keelstone/internal/sys/prefetch"
	"keelstone.example/keelstone/internal/sys/runqueue"
)

// upgrader does the handshake, and frames.go the rest.
var upgrader = websocket.Upgrader{
	HandshakeTimeout: conns.WriteTimeout,
	Subprotocols:     []string{pb.Subprotocol},
	// Any page may be a wallet. No cookie is used, so a page has no rights but its own token's.
	CheckOrigin: func(*http.Request) bool { return true },
}

// ServeSocket serves Exchange over a WebSocket.
func (all *Service) ServeSocket(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 { // Upgrade would hang up with no reply
		http.Error(w, "a WebSocket upgrade has no body", http.StatusBadRequest)
		return
	}
	upgraded, err := upgrader.Upgrade(w, r, nil)
	if err != nil {
		return // it has replied or hung up
	}
	c := newSocketCarrier(upgraded.NetConn(), conns.FromContext(r.Context()))
	defer c.conn.Close()
	c.socket.LimitUnsent()
	c.socket.Pace()
	stopWatching := c.watch()
	defer stopWatching()
	var malformed *malformedError
	if err := all.exchange(c, guard.CallOf(r.Context())); errors.As(err, &malformed) {
		c.sayGoodbye(ws.StatusUnsupportedData, "each message must be a binary ExchangeRequest")
	}
}

type socketCarrier struct {
	conn     net.Conn
	socket   *conns.Conn // beneath any TLS
	decoder  decoder
	controls *rate.Limiter // pings and pongs
	heardAt  atomic.Int64  // an instant: the last whole message, ping or pong
	// writing has a token during each write. It is not a mutex, as a simulated clock stands still while anything waits for one of those.
	writing chan struct{}
}

func newSocketCarrier(conn net.Conn, socket *conns.Conn) *socketCarrier {
	return &socketCarrier{conn: conn, socket: socket, controls: newProbeLimiter(), writing: make(chan struct{}, 1)}
}

// watch pings a quiet client, and drops it if it has vanished. Until then its
// stream holds one of its token's places, and TCP may take a quarter of an hour
// to notice, or for ever behind a proxy.
func (c *socketCarrier) watch() (stop func()) {
	c.heardAt.Store(int64(clock.Now()))
	ended := make(chan struct{})
	go func() {
		for {
			quiet := clock.Now() - clock.Instant(c.heardAt.Load())
			if quiet >= conns.VanishedAfter {
				c.socket.Drop()
				return
			}
			if quiet >= conns.QuietAfter {
				go c.write(ws.OpPing, nil) //nolint:errcheck // if it cannot be sent, no pong comes
			}
			select {
			case <-time.After(conns.QuietAfter - quiet%conns.QuietAfter):
			case <-ended:
				return
			}
		}
	}()
	return func() { close(ended) }
}

// scratch is for one read or write.
type scratch struct {
	frame bytes.Buffer
	room  [conns.TurnBytes]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (c *socketCarrier) receive(to *session) error {
	err := c.socket.Serve(func() error { return c.read(to) }, append(c.secures("in"), c, to, to.outbox, to.token)...)
	if goodbye, owed := errors.AsType[closeError](err); owed {
		c.sayGoodbye(ws.StatusCode(goodbye), "")
	}
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF // a WebSocket cannot be half closed, so nobody waits for answers
	}
	return err
}

// read reads the connection once.
func (c *socketCarrier) read(to *session) error {
	buffer := scratches.Get().(*scratch)
	defer scratches.Put(buffer)
	n, readErr := c.conn.Read(buffer.room[:])
	err := c.decoder.decode(buffer.room[:n], func(kind ws.OpCode, body []byte) error {
		now := clock.Now()
		c.heardAt.Store(int64(now))
		switch {
		case kind == ws.OpBinary:
			return to.takeMessage(body, now)
		case !c.controls.Allow():
			return errFlooding
		case kind == ws.OpPing:
			return c.write(ws.OpPong, body)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return readErr
}

func (c *socketCarrier) prepare(writer *runqueue.Task) {
	writer.Uses.Add(slices.Concat(c.socket.WritesWith(), c.secures("out"), []any{c, c.writing})...)
}

// secures returns the objects that TLS needs for one direction, which is "in" or "out".
func (c *socketCarrier) secures(direction string) []any {
	return []any{c.conn, prefetch.Field(c.conn, direction, "cipher"), prefetch.Field(c.conn, direction, "cipher", "aead")}
}

func (c *socketCarrier) send(b pb.Batch) error { return c.write(ws.OpBinary, b) }

func (c *socketCarrier) write(kind ws.OpCode, body []byte) error {
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	buffer := scratches.Get().(*scratch)
	defer scratches.Put(buffer)
	buffer.frame.Reset()
	_ = ws.WriteHeaderBuffer(&buffer.frame, ws.Header{Fin: true, OpCode: kind, Length: int64(len(body))}, buffer.room[:]) // it is valid, and memory takes it
	buffer.frame.Write(body)
	_, err := c.conn.Write(buffer.frame.Bytes())
	return err
}

func (c *socketCarrier) sayGoodbye(code ws.StatusCode, reason string) {
	var body []byte
	if !code.Empty() {
		body = ws.NewCloseFrameBody(code, reason)
	}
	// The connection ends either way.
	_ = c.conn.SetWriteDeadline(time.Now().Add(time.Second))
	_ = c.write(ws.OpClose, body)
}

// abort sets a deadline in the past, which ends reads and writes without waiting for them, as Close would.
func (c *socketCarrier) abort() { _ = c.conn.SetDeadline(conns.LongAgo) }
