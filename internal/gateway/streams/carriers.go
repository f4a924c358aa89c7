package streams

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/guard"
)

var upgrader = websocket.Upgrader{
	HandshakeTimeout: conns.WriteTimeout,
	Subprotocols:     []string{pb.Subprotocol},
	// A message that does not fit the buffer takes two system calls.
	WriteBufferSize: chunkSize,
	WriteBufferPool: new(sync.Pool),
	// Any page may be a wallet. No cookie is used, so a page has no rights but its own token's.
	CheckOrigin: func(*http.Request) bool { return true },
}

// ServeSocket serves Exchange over a WebSocket.
func (all *Service) ServeSocket(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 { // Upgrade would hang up with no reply
		http.Error(w, "a WebSocket upgrade has no body", http.StatusBadRequest)
		return
	}
	c, err := upgrade(w, r)
	if err != nil {
		return // it has replied or hung up
	}
	conn := c.conn
	defer conn.Close()
	conns.FromContext(r.Context()).LimitUnsent()
	conns.FromContext(r.Context()).Pace()
	conn.SetReadLimit(pb.MaxRequestBytes)
	stopWatching := c.watch(conns.FromContext(r.Context()).Drop)
	defer stopWatching()
	var malformed *malformedError
	if err := all.exchange(c, guard.CallOf(r.Context())); errors.As(err, &malformed) {
		goodbye := websocket.FormatCloseMessage(websocket.CloseUnsupportedData, "each message must be a binary ExchangeRequest")
		_ = conn.WriteControl(websocket.CloseMessage, goodbye, time.Now().Add(time.Second)) // the connection ends either way
	}
}

type socketCarrier struct {
	conn    *websocket.Conn
	socket  *meteredSocket // beneath conn
	message bytes.Buffer
	heardAt atomic.Int64 // an instant: the last whole message, ping or pong
}

// watch pings a quiet client, and calls drop if it has vanished. Until then its
// stream holds one of its token's places, and TCP may take a quarter of an hour
// to notice, or for ever behind a proxy.
func (c *socketCarrier) watch(drop func()) (stop func()) {
	c.hear()
	controls := newProbeLimiter()
	hearControl := func(data string) error {
		c.hear()
		c.socket.received(len(data))
		if !controls.Allow() {
			return errFlooding
		}
		return nil
	}
	pong := c.conn.PingHandler()
	c.conn.SetPongHandler(hearControl)
	c.conn.SetPingHandler(func(data string) error { return errors.Join(hearControl(data), pong(data)) })

	ended := make(chan struct{})
	go func() {
		for {
			quiet := clock.Now() - clock.Instant(c.heardAt.Load())
			if quiet >= conns.VanishedAfter {
				drop()
				return
			}
			next := time.After(conns.QuietAfter - quiet%conns.QuietAfter)
			if quiet >= conns.QuietAfter {
				// If this cannot be sent, no pong comes.
				_ = c.conn.WriteControl(websocket.PingMessage, nil, time.Now().Add(conns.VanishedAfter-quiet))
			}
			select {
			case <-next:
			case <-ended:
				return
			}
		}
	}()
	return func() { close(ended) }
}

func (c *socketCarrier) hear() { c.heardAt.Store(int64(clock.Now())) }

func (c *socketCarrier) receive() (pb.Batch, error) {
	kind, reader, err := c.conn.NextReader()
	if err != nil {
		return nil, err
	}
	if kind != websocket.BinaryMessage {
		return nil, &malformedError{errors.New("a text message")}
	}
	c.message.Reset()
	_, err = c.message.ReadFrom(reader)
	c.hear()
	c.socket.received(c.message.Len())
	return c.message.Bytes(), err
}

func (c *socketCarrier) send(b pb.Batch) error {
	return c.conn.WriteMessage(websocket.BinaryMessage, b)
}

func (c *socketCarrier) abort() {
	conn := conns.BeneathTLS(c.socket.Conn) // closing TLS itself writes, and so may block
	// A deadline in the past ends reads and writes without waiting for them, as Close would.
	_ = conn.SetDeadline(conns.LongAgo)
}

// ServeGRPC serves Exchange over gRPC, or Connect's own streaming protocol.
func (all *Service) ServeGRPC(ctx context.Context, stream *connect.BidiStream[pb.Batch, pb.Batch]) error {
	v := guard.CallOf(ctx)
	v.Conn.LimitUnsent()
	err := all.exchange(&grpcCarrier{conn: stream.Conn(), control: v.Control}, v)
	var malformed *malformedError
	switch {
	case errors.As(err, &malformed) && connect.CodeOf(malformed.error) != connect.CodeUnknown:
		return malformed.error
	case malformed != nil:
		return connect.NewError(connect.CodeInvalidArgument, err)
	case errors.Is(err, errFlooding):
		v.Conn.HangUpOn(v.Caller)
	case errors.Is(err, guard.ErrCutOff), errors.Is(err, os.ErrDeadlineExceeded): // only abort sets a deadline
		return connect.NewError(connect.CodeUnavailable, guard.ErrCutOff)
	}
	return err
}

type grpcCarrier struct {
	conn    connect.StreamingHandlerConn
	control *http.ResponseController
	message pb.Batch
}

func (c *grpcCarrier) receive() (pb.Batch, error) {
	c.message = c.message[:0] // an empty message does not reach the codec
	err := c.conn.Receive(&c.message)
	if code := connect.CodeOf(err); !errors.Is(err, io.EOF) && (code == connect.CodeResourceExhausted || code == connect.CodeInvalidArgument) {
		err = &malformedError{err}
	}
	return c.message, err
}

func (c *grpcCarrier) send(b pb.Batch) error { return c.conn.Send(&b) }

// statusWait is how long an aborted stream has to send its status. It is then reset, which gRPC clients do not retry.
const statusWait = 500 * time.Millisecond

func (c *grpcCarrier) abort() {
	// These fail only if the stream has already ended.
	_ = c.control.SetReadDeadline(conns.LongAgo)
	_ = c.control.SetWriteDeadline(time.Now().Add(statusWait))
}
