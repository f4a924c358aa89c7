package streams

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/guard"
	"keelstone.example/keelstone/internal/sys/runqueue"
)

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
}

func (c *grpcCarrier) receive(to *session) error {
	var message pb.Batch
	for {
		message = message[:0] // an empty message does not reach the codec
		err := c.conn.Receive(&message)
		if code := connect.CodeOf(err); !errors.Is(err, io.EOF) && (code == connect.CodeResourceExhausted || code == connect.CodeInvalidArgument) {
			return &malformedError{err}
		}
		if err == nil {
			err = to.takeMessage(message, clock.Now())
		}
		if err != nil {
			return err
		}
	}
}

func (c *grpcCarrier) send(b pb.Batch) error { return c.conn.Send(&b) }

// prepare notes that a send waits for the connection's own goroutine.
func (c *grpcCarrier) prepare(writer *runqueue.Task) { writer.Blocks = true }

// statusWait is how long an aborted stream has to send its status. It is then reset, which gRPC clients do not retry.
const statusWait = 500 * time.Millisecond

func (c *grpcCarrier) abort() {
	// These fail only if the stream has already ended.
	_ = c.control.SetReadDeadline(conns.LongAgo)
	_ = c.control.SetWriteDeadline(time.Now().Add(statusWait))
}
