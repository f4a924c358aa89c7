package node

import (
	"context"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/proof"
)

// wayBackPatience is how long a start waits for five certifiers to show their rosters.
const wayBackPatience = 2 * time.Second

// askForTheWayBack stores a later roster that names another program, before the one on trial opens the data. That one may
// take its keeper down with it at every start, and then never hears that the network has gone back. A program that takes over
// from another does not ask, as that would lengthen the pause. Nor does a certifier: its key may not be there yet, and it must run to vote.
func (n *node) askForTheWayBack(ctx context.Context) {
	f := n.folder
	if !f.Roster.Release.OnTrial() || n.keeper.WasSpare || n.keeper.Failed != "" || f.Self().Role == roster.Certifier {
		return
	}
	for _, reply := range n.askSeatsForRosters(ctx) {
		v, err := f.Follow(&reply.Chain, reply.Handovers)
		if err != nil || !f.ListedIn(v.Roster) || v.Roster.Release.Program == f.Roster.Release.Program {
			continue
		}
		if err := f.Store(v); err != nil {
			n.log.Warn("cannot store the roster that names another program", "error", err)
			return
		}
		n.log.Info("adopted a new roster", "version", v.Entry().Version, "entry", v.Height())
	}
}

// askSeatsForRosters returns the replies that came. With none, the node starts on the roster that it has.
func (n *node) askSeatsForRosters(ctx context.Context) (replies []*gossip.Reply) {
	f := new(*n.folder)
	key, err := f.Signer()
	if err != nil {
		return nil // the start reports it
	}
	t, err := transport.New(transport.Config{
		Name: f.Name, Key: key, Instance: f.Instance, Network: f.Network.ID, Roster: func() *roster.Roster { return f.Roster }, Log: n.log,
	})
	if err != nil {
		return nil // likewise
	}
	defer t.Close()
	ctx, enough := context.WithTimeout(ctx, wayBackPatience)
	defer enough()
	var calls sync.WaitGroup
	var mu sync.Mutex
	for _, seat := range f.Roster.Certifiers() {
		calls.Go(func() {
			reply, err := gossip.Call(ctx, t, seat, &f.View.Chain)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if replies = append(replies, reply); len(replies) == proof.Quorum {
				enough()
			}
		})
	}
	calls.Wait()
	return replies
}
