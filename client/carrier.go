package client

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
)

// socketBuffer holds a gateway's usual message, so that it takes one read.
const socketBuffer = 16<<10 + 64

// A gateway's refusals to open a stream.
var (
	errUnauthorized = errors.New("unauthorized: the gateway does not know this access token, or it has expired")
	errOverLimit    = errors.New("rate limited: too many open streams or requests; use fewer, or a token with higher limits")
)

// carrier moves a stream's messages. One goroutine may send while another
// receives, and any may close it, which ends both.
type carrier interface {
	send(pb.Batch) error
	// receive returns a message that is valid until the next call.
	receive() (pb.Batch, error)
	close()
}

// dial opens a stream. A WebSocket calls hear whenever bytes arrive, as a message
// may take seconds to cross a full link. gRPC does not: its bytes include the
// answers to pings, which a proxy gives even when its gateway is dead.
func (s *shared) dial(ctx context.Context, g *gateway, hear func()) (carrier, error) {
	if s.options.Carrier == GRPC {
		return s.dialGRPC(ctx, g.url)
	}
	dialer := websocket.Dialer{
		NetDialContext:   heardDial(s.options.Dial, hear),
		TLSClientConfig:  s.tls,
		Proxy:            s.proxy,
		HandshakeTimeout: 2 * dialTimeout,
		Subprotocols:     []string{pb.Subprotocol},
		ReadBufferSize:   socketBuffer,
	}
	header := http.Header{}
	g.authorize(header)
	url := "ws" + strings.TrimPrefix(g.url, "http") + keelstonev1connect.GatewayExchangeProcedure
	conn, response, err := dialer.DialContext(ctx, url, header)
	if response != nil {
		response.Body.Close()
		switch response.StatusCode {
		case http.StatusUnauthorized:
			return nil, errUnauthorized
		case http.StatusTooManyRequests:
			return nil, errOverLimit
		}
	}
	if err != nil {
		return nil, err
	}
	conn.SetReadLimit(pb.MaxStreamBytes)
	return &socketCarrier{conn: conn}, nil
}

type socketCarrier struct {
	conn    *websocket.Conn
	message bytes.Buffer
}

func (c *socketCarrier) send(b pb.Batch) error {
	return c.conn.WriteMessage(websocket.BinaryMessage, b)
}

func (c *socketCarrier) receive() (pb.Batch, error) {
	_, reader, err := c.conn.NextReader()
	if err != nil {
		return nil, err
	}
	c.message.Reset()
	_, err = c.message.ReadFrom(reader)
	return c.message.Bytes(), err
}

func (c *socketCarrier) close() { c.conn.Close() }

type grpcCarrier struct {
	conn    connect.StreamingClientConn
	stop    func()
	message pb.Batch
}

func (s *shared) dialGRPC(ctx context.Context, url string) (carrier, error) {
	g := s.newGateway(url) // a connection of its own, as a WebSocket has
	ctx, cancel := context.WithCancel(ctx)
	rpc := connect.NewClient[pb.Batch, pb.Batch](g, url+keelstonev1connect.GatewayExchangeProcedure, rpcOptions, connect.WithGRPC())
	conn, err := rpc.CallBidiStream(ctx).Conn()
	if err != nil {
		cancel()
		return nil, err
	}
	c := &grpcCarrier{conn: conn, stop: func() {
		cancel()
		// Connect does not promise that these may run beside Send and Receive. They
		// only close a pipe and a body, which is what ends a blocked one.
		_, _ = conn.CloseRequest(), conn.CloseResponse() // they can only report the cancellation
		g.transport.closeIdle()
	}}
	// A gateway starts with a heartbeat, so that a refusal shows before anything is sent.
	timeout := time.AfterFunc(2*dialTimeout, cancel)
	defer timeout.Stop()
	_ = conn.Send(nil) // Receive reports the reason
	if _, err := c.receive(); err != nil {
		c.close()
		if connect.CodeOf(err) == connect.CodeUnauthenticated {
			return nil, errUnauthorized
		}
		return nil, err
	}
	return c, nil
}

func (c *grpcCarrier) send(b pb.Batch) error { return c.conn.Send(&b) }

func (c *grpcCarrier) receive() (pb.Batch, error) {
	c.message = c.message[:0] // an empty message does not reach the codec
	err := c.conn.Receive(&c.message)
	return c.message, err
}

func (c *grpcCarrier) close() { c.stop() }
