package node

import (
	"context"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// A node that was shut out and has also missed a rotation cannot verify the roster that retires it.
// It stops on the word of three sitting certifiers, of whom one is honest. It stores nothing, so it asks at each start.

// dismissalPatience is short, as a successor may be waiting for this process to leave its folder.
const dismissalPatience = 2 * time.Second

// dismisses reports whether a roster, which need not be true, has replaced the operator's key and has no place for this node.
func (r *rosters) dismisses(signed []byte) bool {
	shown := roster.Unverified(signed)
	return shown.Disowns(r.obeyed().OperatorKey[:]) && !r.hasPlaceIn(shown)
}

// askIfDismissed reports whether three sitting certifiers show such a roster.
func (r *rosters) askIfDismissed(ctx context.Context) bool {
	n, mine := r.node, r.current()
	t := newTally(n.folder.Network, n.folder.Self(), mine, mine)
	t.learn(n.handovers())
	peers := roster.Except(mine.Certifiers(), n.folder.Name)
	for i, shown := range askDismissals(ctx, n.transport, peers) {
		t.learn(shown.Handovers)
		t.answers = append(t.answers, answer{peer: peers[i], disowns: r.dismisses(shown.Roster)})
	}
	return t.disowned()
}

// askDismissals returns each peer's dismissal of this node, which is zero if it gave none.
func askDismissals(ctx context.Context, t *transport.Transport, peers []roster.Node) []introduction {
	ctx, cancel := context.WithTimeout(ctx, dismissalPatience)
	defer cancel()
	dismissals := make([]introduction, len(peers))
	var calls sync.WaitGroup
	for i, peer := range peers {
		calls.Go(func() {
			var shown introduction
			if reply, err := t.AskDismissal(ctx, peer); err == nil && wire.Unmarshal(roster.Certifier, reply, &shown) == nil {
				dismissals[i] = shown
			}
		})
	}
	calls.Wait()
	return dismissals
}
