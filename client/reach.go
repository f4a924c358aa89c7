package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"time"
)

// A gateway with no connection has no round trip to judge its silence by, and a new phone meets
// no other kind. So connections race, and the request goes only over the winner. That cannot
// feed an overload of shards or committee, which delays no handshake and is sent nothing twice.

const (
	// headStart is how long a connection may take before the next gateway is dialled beside it.
	headStart = 400 * time.Millisecond
	maxRacers = 3
)

// racer is how one gateway's connection turned out.
type racer struct {
	turn uint32
	err  error
}

// reach returns the first gateway, from turn on, that connects or fails to. An error shows that nothing was sent.
func (c *Client) reach(ctx context.Context, r *request, turn uint32) (uint32, error) {
	first := c.gateway(turn)
	shakesHands := strings.HasPrefix(first.url, "https:") && !first.transport.onlyHTTP1.Load()
	if len(c.gateways) == 1 || !shakesHands || first.transport.pulse.heardLately() {
		return turn, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.patience(r))
	defer cancel()
	finished := make(chan racer, maxRacers)
	for i := range uint32(min(maxRacers, len(c.gateways))) {
		if g := c.gateway(turn + i); i == 0 || c.heldBack(r, g) == nil {
			go func() { finished <- racer{turn + i, g.connect(ctx)} }()
		}
		select {
		case winner := <-finished:
			return winner.turn, winner.err
		case <-time.After(headStart):
		}
	}
	winner := <-finished
	return winner.turn, winner.err
}

// connect waits for a connection, and leaves it for the next call. The HTTP library
// connects only for a request, so this makes one and cancels it before it is written.
func (g *gateway) connect(ctx context.Context) error {
	asking, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { cancel(errConnected) }}
	ping, err := http.NewRequestWithContext(httptrace.WithClientTrace(asking, trace), http.MethodGet, g.url+"/ping", nil)
	if err != nil {
		return err
	}
	response, err := g.transport.http2.RoundTrip(ping)
	switch {
	case err == nil:
		return response.Body.Close()
	case errors.Is(context.Cause(asking), errConnected), errors.Is(err, errOnlyHTTP1):
		return nil
	case neverSent(err):
		return err
	}
	return &net.OpError{Op: "dial", Net: "tcp", Err: err}
}

var errConnected = errors.New("connected")
