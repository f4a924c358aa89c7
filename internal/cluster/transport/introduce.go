package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// A peer whose roster is too old to list this node refuses its key. It may be on an old disk, and
// about to certify rounds again that this node has. So the node calls again, only to show its signed
// roster and its newest round. It gives that roster's version as the TLS server name, and any key may call if it is higher.
//
// Or it is this node's roster that is old, because the node was down or starting when it was shut
// out. So a retired key may call too, and is then told so.

const (
	introduction = "roster-"
	// introduceLane marks a connection that carries one introduction, and no reply.
	introduceLane wire.Lane = 254
	// welcomeRetired answers a call on that lane with "listen", where zero means "go on".
	welcomeRetired = 1
	// maxIntroductions bounds the rosters that are read from strangers at one time, and
	// introductionsPerSecond the work of checking them. A lobby shares both among their hosts.
	maxIntroductions       = 16
	introductionsPerSecond = 25
	introduceEvery         = 300 * time.Millisecond
)

// refusesKey reports whether a dial failed because the peer's roster lacks this node.
func refusesKey(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" && alert.Err.Error() == "tls: bad certificate" // the alert's type is not exported
}

// introduce shows a peer this node's roster. If that fails, the next dial is refused too, and it is tried again.
func (t *Transport) introduce(peer roster.Node) {
	version := t.config.Roster().Version
	shown := t.config.Introduction()
	ctx, cancel := context.WithTimeout(t.ctx, timeFor(len(shown)))
	defer cancel()
	c, err := t.dialAs(ctx, peer, introduceLane, fmt.Sprint(introduction, version))
	if err != nil {
		return
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	if c.welcome != welcomeRetired {
		_ = (&frameWriter{w: c.tls}).write(frame{head: shown})
		return
	}
	select {
	case <-t.listening:
		_ = t.takeShown(c)
	case <-ctx.Done():
	}
}

// AskDismissal returns what peer shows this node, if its roster has retired this node's key. The transport need not be listening.
func (t *Transport) AskDismissal(ctx context.Context, peer roster.Node) ([]byte, error) {
	c, err := t.dialAs(ctx, peer, introduceLane, introduction+"0") // no roster is older, so only a retired key is let in
	if err != nil {
		return nil, err
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	return readShown(c)
}

// introduces reports whether a caller that gives this server name may use introduceLane, and how it is welcomed there.
// leftBehind says that it is the old instance of a certifier that has moved.
func (t *Transport) introduces(serverName string, key ed25519.PublicKey, leftBehind bool) (welcome byte, may bool) {
	digits, ok := strings.CutPrefix(serverName, introduction)
	version, err := strconv.ParseUint(digits, 10, 64)
	switch ours := t.config.Roster(); {
	case !ok || err != nil || t.receiver.Introduce == nil:
		return 0, false
	case version > ours.Version:
		return 0, true
	default:
		return welcomeRetired, t.config.Dismissal != nil && (leftBehind || ours.Retires(key))
	}
}

// hearIntroduction is the other end of introduce.
func (t *Transport) hearIntroduction(c *conn) error {
	guest := t.introductions.Enter(c.socket)
	defer guest.Leave()
	ctx, cancel := context.WithTimeout(t.ctx, timeFor(0))
	defer cancel()
	defer context.AfterFunc(ctx, c.close)()
	if err := guest.AwaitTurn(ctx); err != nil {
		return fmt.Errorf("too many strangers are showing rosters: %w", err)
	}
	if c.welcome == welcomeRetired {
		return (&frameWriter{w: c.tls}).write(frame{head: t.config.Dismissal(c.key)})
	}
	return t.takeShown(c)
}

func (t *Transport) takeShown(c *conn) error {
	shown, err := readShown(c)
	if err == nil && t.receiver.Introduce != nil {
		t.receiver.Introduce(c.socket.RemoteAddr().String(), shown)
	}
	return err
}

func readShown(c *conn) ([]byte, error) {
	frames := frameReader{r: c.tls}
	size, err := frames.readSize()
	if err == nil {
		err = exchangeAllowance.check(size)
	}
	if err != nil {
		return nil, err
	}
	shown, err := frames.readBody(size)
	return shown.head, err
}
