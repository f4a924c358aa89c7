package transport

import (
	"context"
	"errors"
	"net"
	"syscall"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// Knock calls a peer and hangs up, to learn why it is silent.
func (t *Transport) Knock(ctx context.Context, peer roster.Node) wire.Knock {
	c, err := t.dial(ctx, peer, exchangeLane)
	if err == nil {
		defer c.close()
	}
	failed, _ := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, errOtherVersion) || err == nil && t.acrossVersions(c):
		return wire.KnockOtherVersion
	case err == nil:
		return wire.KnockAnswered
	case errors.Is(err, syscall.ECONNREFUSED):
		return wire.KnockRefused
	case refusesKey(err):
		return wire.KnockStranger
	case failed != nil && failed.Op == "dial":
		return wire.KnockUnreachable
	}
	return wire.KnockMute
}

// Backlogged names the peers for which a message still waits that did at the last call. Copies,
// which take all of a link that they can get, do not count.
func (t *Transport) Backlogged() (peers []string) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for key, l := range t.links {
		if l.queue.lingers() && key.lane != wire.Background && l.hangUp.Load() != nil {
			peers = append(peers, key.peer)
		}
	}
	return peers
}
