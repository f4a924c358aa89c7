package node

import (
	"context"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

const (
	gossipEvery = time.Second
	// fetchEvery bounds the calls that peers can have a node make.
	fetchEvery = 50 * time.Millisecond
)

// gossip compares entries with one peer after another until ctx ends, so that a node that was down
// when one was chosen still gets it. At its start it asks all the certifiers, to learn of that at once.
func (r *rosters) gossip(ctx context.Context) {
	go r.fetchWanted(ctx)
	for turn := range loop.Ticks(ctx, gossipEvery) {
		if f := r.newest.Load().Folder; r.doubted.Swap(false) && dismissed(askDismissals(ctx, r.node.transport, f), f) {
			r.node.retire()
			return
		}
		var peers []roster.Node
		if turn == 0 {
			peers = roster.Except(r.current().Certifiers(), r.node.folder.Name)
		}
		if peer, ok := gossip.Whom(r.node.transport, r.current(), turn); ok {
			peers = append(roster.Except(peers, peer.Name), peer)
		}
		var calls sync.WaitGroup
		for _, peer := range peers {
			calls.Go(func() { r.compare(ctx, peer) })
		}
		calls.Wait()
	}
}

func (r *rosters) compare(ctx context.Context, peer roster.Node) {
	if reply, err := gossip.Call(ctx, r.node.transport, peer, r.newest.Load().shownTo(peer.Role)); err == nil {
		r.offer(peer, &reply.Chain, reply.Handovers)
	}
}

// fetchWanted gets a roster from a seat that has announced its entry. One that stalls only leaves that to the gossip.
func (r *rosters) fetchWanted(ctx context.Context) {
	for {
		select {
		case peer := <-r.wanted:
			if peer.Role == roster.Certifier {
				r.compare(ctx, peer)
			}
			time.Sleep(fetchEvery)
		case <-ctx.Done():
			return
		}
	}
}

// intercept returns a receiver's Deliver, with the seats' announcements taken out.
func (r *rosters) intercept(deliver func(roster.Node, any)) func(roster.Node, any) {
	var busy [roster.Seats]sync.Mutex // so that a seat has one announcement checked at a time
	isSeat := r.node.folder.Self().Role == roster.Certifier
	return func(from roster.Node, m any) {
		if counted, ok := m.(*wire.Counted); ok {
			if counted.Chain.Beyond(&r.newest.Load().View.Chain) && busy[from.Index].TryLock() {
				go func() {
					defer busy[from.Index].Unlock()
					r.offer(from, &counted.Chain, nil)
				}()
			}
			return
		}
		// A seat that has installed an entry heeds no key that this removes, though its message was already waiting.
		if _, hungUp := m.(*wire.Disconnected); !isSeat || hungUp || r.onLoop.Load().Roster.ListsInstance(from.Name, from.Key, from.Instance) {
			deliver(from, m)
		}
	}
}
