package transport

import (
	"context"
	"errors"

	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
)

// exchangeLane marks a connection that carries one request and its reply.
const exchangeLane wire.Lane = 255

var errCutOff = errors.New("the link is cut off by a fault control")

// Exchange sends request to peer on a connection of its own, and returns the
// reply. Rosters travel this way, because the operator has no address to be
// answered at, and because peer need not be in the caller's present roster.
func (t *Transport) Exchange(ctx context.Context, peer roster.Node, request []byte) ([]byte, error) {
	if t.cutOff("out", peer.Name) || t.cutOff("in", peer.Name) {
		return nil, errCutOff
	}
	c, err := t.dial(ctx, peer, exchangeLane)
	if err != nil {
		return nil, err
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	if err := (&frameWriter{w: c.tls}).write(frame{head: request}); err != nil {
		return nil, err
	}
	reply, err := (&frameReader{r: c.tls}).read()
	return reply.head, err
}

// answer is the other end of Exchange.
func (t *Transport) answer(c *conn) error {
	if t.receiver.Exchange == nil || t.cutOff("out", c.peer.Name) || t.cutOff("in", c.peer.Name) {
		return nil
	}
	request, err := (&frameReader{r: c.tls}).read()
	if err != nil {
		return err
	}
	return (&frameWriter{w: c.tls}).write(frame{head: t.receiver.Exchange(c.peer, request.head)})
}
