package transport

import (
	"context"
	"errors"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// exchangeLane marks a connection that carries one request and its reply.
const exchangeLane wire.Lane = 255

// replyBounds leave room for a roster and a certified round.
var replyBounds = allowance{maxHead: wire.MaxHead}

var errCutOff = errors.New("the link is cut off by a fault control")

// Exchange sends request to peer on a connection of its own, and returns the
// reply. Rosters travel this way, because the operator has no address to be
// answered at, and because peer need not be in the caller's present roster.
//
// The reply is expected to be about as long as the request. So the request
// alone sets the deadline, and nothing that peer does can put it off.
func (t *Transport) Exchange(ctx context.Context, peer roster.Node, request []byte) ([]byte, error) {
	return t.exchange(ctx, peer, request, false)
}

// Fetch is Exchange for a reply that may be long, and is given time by its size.
// So a peer that lies can hold it for minutes.
func (t *Transport) Fetch(ctx context.Context, peer roster.Node, request []byte) ([]byte, error) {
	return t.exchange(ctx, peer, request, true)
}

func (t *Transport) exchange(ctx context.Context, peer roster.Node, request []byte, long bool) ([]byte, error) {
	if t.cutOff("out", peer.Name) || t.cutOff("in", peer.Name) {
		return nil, errCutOff
	}
	due := time.Now().Add(timeFor(len(request)))
	dialing, cancel := context.WithDeadline(ctx, due)
	defer cancel()
	c, err := t.dial(dialing, peer, exchangeLane)
	if err != nil {
		return nil, err
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	deadline := time.AfterFunc(time.Until(due), c.close)
	defer deadline.Stop()
	if err := (&frameWriter{w: c.tls}).write(frame{head: request}); err != nil {
		return nil, err
	}
	frames := frameReader{r: c.tls}
	size, err := frames.readSize()
	if err != nil {
		return nil, err
	}
	if err := replyBounds.check(size); err != nil {
		return nil, err
	}
	if long {
		deadline.Reset(timeFor(size.head))
	}
	reply, err := frames.readBody(size)
	return reply.head, err
}

// answer is the other end of Exchange.
func (t *Transport) answer(ctx context.Context, c *conn, in *peerReader) error {
	exchange := t.receiver.Exchange
	if t.acrossVersions(c) {
		exchange = t.receiver.ExchangeAcross
	}
	if exchange == nil || t.cutOff("out", c.peer.Name) || t.cutOff("in", c.peer.Name) {
		return nil
	}
	deadline := time.AfterFunc(timeFor(exchangeAllowance.maxHead), func() { in.watch.hangUp(errTooSlow) })
	defer deadline.Stop()
	request, release, err := in.next(ctx)
	if err != nil {
		return err
	}
	defer release()
	deadline.Reset(timeFor(request.size()))
	reply := exchange(c.peer, request.head)
	if c.peer.Role == roster.Operator { // who alone fetches
		deadline.Reset(timeFor(max(request.size(), len(reply))))
	}
	return (&frameWriter{w: c.tls}).write(frame{head: reply})
}
