package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// A node that was shut out and has also missed a rotation cannot verify the roster that retires it. One that has
// missed any other change is not shown that, as its key may be in anyone's hands. Either stops
// on the word of three sitting certifiers, of whom one is honest. It stores nothing, so it asks at each start.

// dismissalPatience is short, as a successor may be waiting for this process to leave its folder.
const dismissalPatience = 2 * time.Second

// shownTo returns what a key that is shut out may see: the newest roster if that is the one which retired it, or else its outline.
func (r *rosters) shownTo(key ed25519.PublicKey) []byte {
	newest := r.newest.Load()
	if !newest.roster.Retires(key) { // it is a certifier's that has moved
		return newest.signed
	}
	if last := r.change.Load(); last != nil && bytes.Equal(last.after.signed, newest.signed) {
		if _, listed := last.before.ByKey(key); listed {
			return newest.signed
		}
	}
	return roster.Outline(newest.signed)
}

// dismisses reports whether a roster, which need not be true, is later than this node's and has no place for it.
func (r *rosters) dismisses(signed []byte) bool {
	shown, obeyed := roster.Unverified(signed), r.obeyed()
	key := obeyed.OperatorKey[:]
	// A node that has just been given a new key may yet get its name back.
	later := shown.Lists(roster.OperatorName, key) && !obeyed.Superseded && shown.Version > r.current().Version
	return (later || shown.Disowns(key)) && !r.hasPlaceIn(shown)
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
