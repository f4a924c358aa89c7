package operator

import (
	"context"
	"crypto"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/proof"
)

// Caller calls the nodes under the operator's key, and keeps what their answers prove of the rounds. It writes no file.
type Caller struct {
	// Judge decides which rounds are believed, and Verifier has the committees that it has learned.
	Judge    *trust.Judge
	Verifier *proof.Verifier

	folder    *config.Folder
	nodes     atomic.Pointer[roster.Roster] // the folder's, for the transport's goroutines
	transport *transport.Transport
	turns     sync.Map // of a *semaphore.Weighted by node name, since a node takes one call at a time
	// working is the newest epoch in which the nodes have shown a certified round.
	working uint32
}

func newCaller(f *config.Folder, key crypto.Signer) (c *Caller, err error) {
	c = &Caller{folder: f, Verifier: proof.NewVerifier(f.Network)}
	c.nodes.Store(f.Roster)
	c.Judge = trust.New(c.Verifier, c.nodes.Load)
	transport.LookUpHosts(f.Roster.Servers())
	c.transport, err = transport.New(transport.Config{Name: f.Name, Key: key, Network: f.Network.ID, Log: slog.New(slog.DiscardHandler), Roster: c.nodes.Load})
	return c, err
}

// Transport returns the one that calls the nodes.
func (c *Caller) Transport() *transport.Transport { return c.transport }

// Show shows the folder's newest entry to nodes, all at once. Each has a reply or an error.
func (c *Caller) Show(ctx context.Context, nodes []roster.Node) ([]*gossip.Reply, []error) {
	replies, errs := make([]*gossip.Reply, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { replies[i], errs[i] = gossip.Call(ctx, c.transport, n, &c.folder.View.Chain) })
	}
	calls.Wait()
	return replies, errs
}

// Consult is gossip.Consult, after any other call to that node has ended.
func (c *Caller) Consult(ctx context.Context, to roster.Node, m any) ([]any, error) {
	stored, _ := c.turns.LoadOrStore(to.Name, semaphore.NewWeighted(1))
	turn := stored.(*semaphore.Weighted)
	if err := turn.Acquire(ctx, 1); err != nil { // a slow node may have many calls waiting
		return nil, err
	}
	defer turn.Release(1)
	return gossip.Consult(ctx, c.transport, to, m)
}
