package transport

import (
	"io"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A roster can have hundreds of kilobytes, and to exchange it takes a handshake. So a dialler gives only
// its roster's digest, when it connects on the control lane and whenever that changes. Package gossip does the rest.

// digestHeader comes before one. No message has bulk and no head.
var digestHeader = frameSize{bulk: len(proof.Hash{})}

func writeDigest(w io.Writer, digest proof.Hash) error {
	_, err := w.Write(append(digestHeader.append(nil), digest[:]...))
	return err
}

func (in *peerReader) readDigest() error {
	in.watch.frame.set(timeFor(0))
	defer in.watch.frame.clear()
	var digest proof.Hash
	if _, err := io.ReadFull(in.frames.r, digest[:]); err != nil {
		return err
	}
	in.budget.digest.Store(&digest)
	return nil
}

// CompareRosters counts the peers that are connected and say that they have this node's roster. It names
// the others: those that give another digest, and those that can be reached but have not connected, perhaps for want of this node's address.
func (t *Transport) CompareRosters() (same int, others []string) {
	mine := t.config.RosterDigest()
	t.mu.RLock()
	defer t.mu.RUnlock()
	for key, b := range t.budgets {
		switch theirs := b.digest.Load(); {
		case theirs == nil:
		case *theirs == mine:
			same++
		default:
			others = append(others, key.peer)
		}
	}
	for key, l := range t.links {
		if b := t.budgets[key]; key.lane == wire.Control && l.hangUp.Load() != nil && (b == nil || b.digest.Load() == nil) {
			others = append(others, key.peer)
		}
	}
	return same, others
}
