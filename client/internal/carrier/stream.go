package carrier

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
)

// socketBuffer holds a gateway's usual message, so that it takes one read.
const socketBuffer = 16<<10 + 64

// maxHandshakeBytes bounds all that a gateway or a proxy may send before a stream or a tunnel is open.
const maxHandshakeBytes = 1 << 20

// maxFramedBytes bounds a WebSocket message with all its framing. The library's own
// limit counts only content, and it skips empty fragments however many come.
const maxFramedBytes = 16 * pb.MaxStreamBytes

// A gateway's refusals to open a stream.
var (
	ErrUnauthorized = errors.New("unauthorized: the gateway does not know this access token, or it has expired")
	errOverLimit    = errors.New("rate limited: too many open streams or requests; use fewer, or a token with higher limits")
)

// Stream moves a stream's messages. One goroutine may send while another
// receives, and any may close it, which ends both.
type Stream interface {
	Send(pb.Batch) error
	// Receive returns a message that is valid until the next call.
	Receive() (pb.Batch, error)
	Close()
}

// DialWebSocket opens a stream, which lasts until ctx ends. It calls hear whenever bytes
// arrive, as a message may take seconds to cross a full link.
func (c *Config) DialWebSocket(ctx context.Context, gateway string, header http.Header, hear func()) (Stream, error) {
	allowed := &io.LimitedReader{N: maxHandshakeBytes} // the library reads a header of any length
	dial := func(dialling context.Context, network, address string) (net.Conn, error) {
		conn, err := c.Dial(dialling, network, address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() }) // the library waits for the reply to its upgrade even once ctx has ended
		allowed.R = conn
		return limitedConn{conn, allowed}, nil
	}
	dialer := websocket.Dialer{
		NetDialContext:   heardDial(dial, hear),
		TLSClientConfig:  c.TLS,
		HandshakeTimeout: 2 * DialTimeout,
		Subprotocols:     []string{pb.Subprotocol},
		ReadBufferSize:   socketBuffer,
	}
	if err := c.useProxy(&dialer, gateway); err != nil {
		return nil, err
	}
	url := "ws" + strings.TrimPrefix(gateway, "http") + keelstonev1connect.GatewayExchangeProcedure
	conn, response, err := dialer.DialContext(ctx, url, header)
	if response != nil {
		response.Body.Close()
		switch response.StatusCode {
		case http.StatusUnauthorized:
			return nil, ErrUnauthorized
		case http.StatusTooManyRequests:
			return nil, errOverLimit
		}
	}
	if err != nil {
		return nil, err
	}
	conn.SetReadLimit(pb.MaxStreamBytes)
	return &socketStream{conn: conn, allowed: allowed}, nil
}

type limitedConn struct {
	net.Conn
	allowed io.Reader
}

func (c limitedConn) Read(b []byte) (int, error) { return c.allowed.Read(b) }

type socketStream struct {
	conn    *websocket.Conn
	allowed *io.LimitedReader // beneath conn
	message bytes.Buffer
}

func (c *socketStream) Send(b pb.Batch) error {
	return c.conn.WriteMessage(websocket.BinaryMessage, b)
}

func (c *socketStream) Receive() (pb.Batch, error) {
	c.allowed.N = maxFramedBytes
	_, reader, err := c.conn.NextReader()
	if err != nil {
		return nil, err
	}
	c.message.Reset()
	_, err = c.message.ReadFrom(reader)
	return c.message.Bytes(), err
}

func (c *socketStream) Close() { c.conn.Close() }

type grpcStream struct {
	conn    connect.StreamingClientConn
	stop    func()
	message pb.Batch
	// Connect lets neither half be closed while it is in use.
	sending, receiving sync.Mutex
}

// cancellable closes a call's bodies when its context ends. That ends a Send or a
// Receive that is blocked, which the HTTP library does not do while a request is open.
type cancellable struct{ connect.HTTPClient }

func (c cancellable) Do(r *http.Request) (*http.Response, error) {
	body := r.Body
	context.AfterFunc(r.Context(), func() { body.Close() })
	response, err := c.HTTPClient.Do(r)
	if err == nil {
		body := response.Body
		context.AfterFunc(r.Context(), func() { body.Close() })
	}
	return response, err
}

// DialGRPC opens a stream on a client that has a connection of its own, which hangUp drops.
// Its bytes are no sign of life: a proxy answers pings even when its gateway is dead.
func DialGRPC(ctx context.Context, client connect.HTTPClient, url string, hangUp func(), options ...connect.ClientOption) (Stream, error) {
	ctx, cancel := context.WithCancel(ctx)
	rpc := connect.NewClient[pb.Batch, pb.Batch](cancellable{client}, url, append(options, connect.WithGRPC())...)
	conn, err := rpc.CallBidiStream(ctx).Conn()
	if err != nil {
		cancel()
		return nil, err
	}
	c := &grpcStream{conn: conn}
	c.stop = func() {
		cancel()
		c.sending.Lock()
		defer c.sending.Unlock()
		c.receiving.Lock()
		defer c.receiving.Unlock()
		_, _ = conn.CloseRequest(), conn.CloseResponse() // they can only report the cancellation
		hangUp()
	}
	// A gateway starts with a heartbeat, so that a refusal shows before anything is sent.
	timeout := time.AfterFunc(2*DialTimeout, cancel)
	defer timeout.Stop()
	_ = conn.Send(nil) // Receive reports the reason
	if _, err := c.Receive(); err != nil {
		c.Close()
		if connect.CodeOf(err) == connect.CodeUnauthenticated {
			return nil, ErrUnauthorized
		}
		return nil, err
	}
	return c, nil
}

func (c *grpcStream) Send(b pb.Batch) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	return c.conn.Send(&b)
}

func (c *grpcStream) Receive() (pb.Batch, error) {
	c.receiving.Lock()
	defer c.receiving.Unlock()
	c.message = c.message[:0] // an empty message does not reach the codec
	err := c.conn.Receive(&c.message)
	return c.message, err
}

func (c *grpcStream) Close() { c.stop() }
