// Package gateway holds clients' connections, and routes their requests to the
// shards. It stores no request, and nobody needs to trust it.
//
// A request goes from a handler (calls.go, session.go), if there is room for it
// (intake.go), to a dispatcher: a goroutine that owns it from then on (dispatchers.go). What that does with it,
// and what each outcome promises, is in package dispatch.
//
// The invariants:
//
//   - A dispatcher never waits for a client. One that does not read is cut off.
//   - Nor does it wait behind clients for a core: they take turns (usher.go).
//   - Memory is charged to a connection (connections.go) or to a caller (door.go)
//     before it is taken, and callers without a token cannot use up the rest's.
//
// Refusing costs over half as much as serving, so a connection that ignores refusals is
// read last. Callers who mostly send forgeries, repeats, lookups of old spends, or IDs
// with one first byte are refused first.
//
// A connection belongs to the first token that it shows, and otherwise to its address.
// When room runs out, the gateway closes the oldest of the address that holds the most.
// A token's own connections are never closed to make room, but a device's idle ones
// are.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/datagramserver"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/release"
	"keelstone.example/keelstone/proof"
)

// Config configures a Gateway.
type Config struct {
	Name    string
	Network *proof.Network
	// Roster returns the newest roster. It is called from many goroutines.
	Roster func() *roster.Roster
	Log    *slog.Logger
	// CertFile and KeyFile hold the PEM certificate chain and key for clients'
	// TLS, which is required off loopback. They are reloaded when they change.
	CertFile, KeyFile string
	// TokensFile holds the access policy, and is reloaded when it changes.
	// Without it nobody can spend or audit.
	TokensFile string
	// Files, if not nil, is where the gateway keeps the handovers that it learns.
	Files disk.FS
	// Memory is how many bytes the process may use, or 0 if that is not known.
	Memory int64
	// TrustedProxies are believed when they name a client in X-Forwarded-For. With any, the gateway is never open.
	TrustedProxies []netip.Prefix
	// Explorer, if not nil, serves every path outside the API.
	Explorer http.Handler
}

// Sender sends a message to a node. It never blocks, and may lose the message.
type Sender interface {
	Send(to string, m any)
}

// Gateway is one gateway. It is safe for concurrent use.
type Gateway struct {
	config      Config
	sender      Sender
	timing      dispatch.Timing
	view        *dispatch.View
	savedEpoch  uint32 // the newest whose handovers are on disk, or in the network file
	replies     *replies
	access      *access.Gate
	keyPair     *keyPair // nil without TLS
	dispatchers dispatchers
	intake      intake
	shards      shardWatch
	datagrams   atomic.Pointer[datagramserver.Server] // nil until ServeDatagrams
	connections *connections
	sessions    sessions
	audits      chan struct{} // holds a token for each running audit
	server      *http.Server

	closing    context.Context // ends when Shutdown begins
	beginClose context.CancelFunc
	stop       context.CancelFunc
	background sync.WaitGroup
}

// New starts a gateway. Pass it the messages from other nodes with Handle, and
// its clients with Serve. End it with Shutdown.
func New(config Config, sender Sender) (*Gateway, error) {
	if config.Log == nil {
		config.Log = slog.Default()
	}
	g := &Gateway{
		config:      config,
		sender:      sender,
		timing:      dispatch.TimingFor(config.Network.RoundLength),
		intake:      newIntake(config.Network.RoundLength),
		replies:     newReplies(),
		connections: newConnections(connectionRoom()),
		audits:      make(chan struct{}, access.MaxAudits),
	}
	var err error
	g.view, err = dispatch.NewView(config.Network, proof.Standard, host{sender}, config.Log)
	if err != nil {
		return nil, err
	}
	g.access, err = access.New(config.TokensFile, config.Network.ID, g.timing.UnacceptedLife, config.Memory, config.Log)
	if err != nil {
		return nil, err
	}
	if !g.access.HasFile() {
		config.Log.Error("this gateway has no tokens.json, so it takes no spends; " + access.HowToOpen)
	}
	if config.CertFile != "" || config.KeyFile != "" {
		g.keyPair, err = newKeyPair(config.CertFile, config.KeyFile)
		if err != nil {
			return nil, err
		}
	}
	if problem := g.outOfDate(); problem != "" {
		config.Log.Error("this gateway is not ready: " + problem)
	}
	g.loadHandovers()
	g.view.CatchUp(config.Roster(), 0)
	g.closing, g.beginClose = context.WithCancel(context.Background())
	g.server = g.newServer()
	life, stop := context.WithCancel(context.Background())
	g.stop = stop
	g.dispatchers.start(g, life.Done())
	g.background.Go(func() { g.keepHouse(life) })
	g.background.Go(func() { g.watchSigns(life) })
	return g, nil
}

// Handle takes a message from another node, and keeps its bytes.
func (g *Gateway) Handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Answers:
		g.dispatchers.post(g.view.Check(from, m))
	case *wire.Rounds:
		g.replies.deliver(m.ID, m)
	case *wire.Consistency:
		g.replies.deliver(m.ID, m)
	case *wire.AuditPage:
		g.replies.deliver(m.ID, m)
	default:
		g.view.Handle(from, m)
		g.dispatchers.nudge()
	}
}

// Ready reports whether rounds are being certified, some shard takes spends, and
// the TLS certificate is in date.
func (g *Gateway) Ready() bool {
	tip := g.view.Chain.Tip()
	if g.closing.Err() != nil || g.view.Chain.Paused() || g.outOfDate() != "" {
		return false
	}
	for _, shard := range tip.Cut {
		if leader, refusing := g.view.Nodes.Leader(shard.Shard); leader != "" && refusing != wire.NoQuorum {
			return true
		}
	}
	return false
}

// Serve takes clients from l until Shutdown, and then returns nil.
func (g *Gateway) Serve(l net.Listener) (err error) {
	address, _ := l.Addr().(*net.TCPAddr)
	loopback := address != nil && address.IP.IsLoopback()
	if !loopback || len(g.config.TrustedProxies) > 0 {
		g.access.GoPublic()
	}
	counted := func(l net.Listener) net.Listener { return clientListener{l, g.connections, g.config.TrustedProxies} }
	switch {
	case g.keyPair != nil:
		acceptOnHello(l)
		err = g.server.ServeTLS(counted(greeter{l, g.shakesHands}), "", "")
	case loopback:
		err = g.server.Serve(withOptionalTLS(counted(l), g.localTLS(), g.shakesHands))
	default:
		l.Close()
		return fmt.Errorf("%v is not a loopback address, so clients need TLS: give the gateway a certificate and its key", l.Addr())
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// Shutdown ends the streams, whose clients then move to another gateway, and
// lets single calls finish until ctx ends. Keep calling Handle until it returns.
func (g *Gateway) Shutdown(ctx context.Context) error {
	g.beginClose()
	g.sessions.closeAll()
	err := g.server.Shutdown(ctx)
	if err != nil {
		err = g.server.Close() // the callers that were cut off retry elsewhere
	}
	g.sessions.running.Wait()
	g.stop()
	g.background.Wait()
	return err
}

// keepHouse does everything that runs on a slow timer.
func (g *Gateway) keepHouse(ctx context.Context) {
	ticker := time.NewTicker(statusEvery)
	defer ticker.Stop()
	for tick := 0; ctx.Err() == nil; tick++ {
		g.view.CatchUp(g.config.Roster(), tick)
		newestRound.Set(float64(g.view.Chain.Tip().Newest.Round()))
		pendingRequests.Set(float64(g.dispatchers.pending()))
		status := &wire.Status{Ready: g.Ready(), Release: release.Version(), Round: g.view.Chain.Tip().Newest.Round()}
		for _, peer := range g.config.Roster().Gateways() {
			if peer.Name != g.config.Name {
				g.sender.Send(peer.Name, status)
			}
		}
		if tick%int(time.Second/statusEvery) == 0 {
			g.sessions.closeStuck()
			g.reloadFiles()
			g.saveHandovers()
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (g *Gateway) reloadFiles() {
	if err := g.access.Reload(); err != nil {
		g.config.Log.Error("keeping the previous tokens, and taking no spends without one", "error", err)
	}
	if g.keyPair != nil {
		if err := g.keyPair.reload(time.Now()); err != nil {
			g.config.Log.Error("keeping the previous TLS certificate", "error", err)
		}
	}
}
