// Package gateway holds clients' connections, and routes their requests to the
// shards. It stores no request, and nobody needs to trust it.
//
// This package only puts the parts together. A spend or a lookup comes by one of three
// carriers, and all three submit to one intake:
//
//	TCP: conns → guard → calls    ╮
//	                   → streams  ├→ intake → dispatch → the shards
//	UDP: datagramserver           ╯
//
// Package reads serves the rest of the API, package access knows the callers, and
// package ancestry links the round that a client holds to its answer.
//
// The invariants:
//
//   - A dispatcher never waits for a client. One that does not read is cut off.
//   - Nor does it wait behind clients for a core: they take turns (conns.Scheduler).
//   - Memory is charged to a connection (conns) or to a caller (guard) before it
//     is taken, and callers without a token cannot use up the rest's.
package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/datagramserver"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/intake"
	"keelstone.example/keelstone/internal/gateway/meters"
	"keelstone.example/keelstone/internal/gateway/reads"
	"keelstone.example/keelstone/internal/gateway/streams"
	"keelstone.example/keelstone/internal/gateway/turns"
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
	// Outdated, if set, says why it cannot take the roster that the network uses, if that is so.
	Outdated func() string
	// Symptoms, if set, returns those of the gateway's own node. Without it the gateway diagnoses nothing.
	Symptoms func() []wire.Symptom
	Log      *slog.Logger
	// CertFile and KeyFile hold the PEM certificate chain and key for clients'
	// TLS, which is required off loopback. They are reloaded when they change.
	CertFile, KeyFile string
	// TokensFile holds the access policy, and is reloaded when it changes.
	// Without it nobody can spend or audit.
	TokensFile string
	// Files, if not nil, is where the gateway keeps the handovers that it learns.
	Files disk.FS
	// Secret, if set, is the same at each start, so that phones keep their turns across a restart.
	Secret []byte
	// Memory is how many bytes the process may use, or 0 if that is not known.
	Memory int64
	// Capacity, if set, is the most requests to admit in a second.
	Capacity float64
	// Processor, if set, returns the processor time that the process has used. Admission learns a request's cost from it.
	Processor func() time.Duration
	// TrustedProxies are believed when they name a client in X-Forwarded-For. With any, the gateway is never open.
	TrustedProxies []netip.Prefix
	// Explorer, if not nil, serves every path outside the API.
	Explorer http.Handler
	// Mirror says that this process plays the shards, and has no certifiers to ask.
	Mirror bool
}

// Sender sends a message to a node. It never blocks, and may lose the message.
type Sender interface {
	Send(to string, m any)
}

// host gives package dispatch the real clocks and the transport.
type host struct{ Sender }

func (host) Now() time.Time         { return time.Now() }
func (host) Elapsed() clock.Instant { return clock.Now() }

// Gateway is one gateway. It is safe for concurrent use.
type Gateway struct {
	config     Config
	sender     Sender
	view       *dispatch.View
	savedEpoch uint32 // the newest whose handovers are on disk, or in the network file
	access     *access.Gate
	keyPair    *conns.KeyPair // nil without TLS
	scheduler  *conns.Scheduler
	server     *conns.Server
	intake     *intake.Intake
	streams    *streams.Service
	reads      *reads.Service
	room       *turns.Room
	datagrams  atomic.Pointer[datagramserver.Server] // nil until ServeDatagrams

	closing           context.Context // ends when Shutdown begins
	beginClose        context.CancelFunc
	stop              context.CancelFunc
	background        sync.WaitGroup
	reloading, saving errand // belong to runPeriodic
	// wasUnfit is whether it failed /health at the last tick, which is cheaper to ask for each call.
	wasUnfit atomic.Bool
}

// New starts a gateway. Pass it the messages from other nodes with Handle, and
// its clients with Serve. End it with Shutdown.
func New(config Config, sender Sender) (*Gateway, error) {
	if config.Log == nil {
		config.Log = slog.Default()
	}
	g := &Gateway{config: config, sender: sender, scheduler: conns.NewScheduler()}
	timing := dispatch.TimingFor(config.Network.RoundLength)
	var err error
	g.view, err = dispatch.NewView(config.Network, proof.Standard, host{sender}, config.Log)
	if err != nil {
		return nil, err
	}
	g.view.Mirror = config.Mirror
	g.access, err = access.New(config.TokensFile, config.Network.ID, timing.UnacceptedLife, config.Memory, config.Log)
	if err != nil {
		return nil, err
	}
	if !g.access.HasFile() {
		config.Log.Error("this gateway has no tokens.json, so it takes no spends; " + access.HowToOpen)
	}
	if config.CertFile != "" || config.KeyFile != "" {
		g.keyPair, err = conns.LoadKeyPair(config.CertFile, config.KeyFile, config.Network.CA)
		if err != nil {
			return nil, err
		}
	}
	if problem := g.keyPair.OutOfDate(); problem != "" {
		config.Log.Error("this gateway is not ready: " + problem)
	}
	g.loadHandovers()
	g.view.CatchUp(config.Roster(), 0)
	g.closing, g.beginClose = context.WithCancel(context.Background())
	g.assemble(timing)
	life, stop := context.WithCancel(context.Background())
	g.stop = stop
	g.background.Go(func() { g.intake.Run(life) })
	g.background.Go(func() { g.intake.Watch(life, g.load) })
	g.background.Go(func() { g.runPeriodic(life) })
	g.background.Go(func() { g.reads.ReviewProblems(life) })
	return g, nil
}

// assemble makes the intake, the carriers over it, and the server over those.
func (g *Gateway) assemble(timing dispatch.Timing) {
	config := g.config
	g.intake = intake.New(intake.Config{
		View: g.view, RoundLength: config.Network.RoundLength, Cores: runtime.GOMAXPROCS(0), Serial: rand.Uint32(),
		Capacity: config.Capacity, Processor: config.Processor,
	})
	g.room = g.newRoom()
	g.reads = reads.New(reads.Config{
		Name: config.Name, Network: config.Network, Roster: config.Roster, View: g.view,
		Send: g.sender.Send, Ready: g.Ready, Problem: g.problem, HonoursNoToken: g.access.Closed, Closing: g.closing,
		Symptoms: config.Symptoms, Log: config.Log,
	})
	g.streams = streams.New(g.intake, g.reads.Ancestry, timing)
	g.server = conns.NewServer(conns.Config{
		KeyPair: g.keyPair, TrustedProxies: config.TrustedProxies, LongestCall: timing.AcceptedLife,
		AdmitsHandshake: g.intake.AdmitsHandshake, Unwanted: g.intake.Unwanted, Scheduler: g.scheduler, Log: config.Log,
	}, g.routes())
}

// load sums up how far behind the carriers are.
func (g *Gateway) load(now clock.Instant) intake.Load {
	load := intake.Load{Memory: g.access.Memory.Used(), Line: g.room.Expected(time.Now())}
	load.Reading, load.Answering, load.Unsent = g.scheduler.Waits(now)
	load.Reading = max(load.Reading, g.server.ReadWait())
	if server := g.datagrams.Load(); server != nil {
		waited, proofs := server.Unsent()
		load.SocketBehind = server.FellBehind()
		load.Answering, load.Unsent = max(load.Answering, waited), load.Unsent+proofs
	}
	return load
}

// Handle takes a message from another node, and keeps its bytes.
func (g *Gateway) Handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Answers:
		g.intake.Post(g.view.Check(from, m))
	case *wire.Symptoms:
		g.reads.HearSymptoms(from, m)
	case *wire.Recognized:
		g.intake.PostRecognized(m)
	default:
		if !g.reads.Handle(m) && g.view.Handle(from, m) {
			g.intake.ViewChanged()
		}
	}
}

// Confirm returns a round with the handovers that lead to it, if the gateway has lately verified its header.
func (g *Gateway) Confirm(round chain.Round) (wire.Latest, bool) { return g.view.Chain.Confirm(round) }

// StrangersBytes returns the most that the connections which have never shown a token may be holding.
func (g *Gateway) StrangersBytes() int64 { return g.server.StrangersBytes() }

// problem says what its operator must put right, if anything.
func (g *Gateway) problem() string {
	if why := cmp.Or(g.keyPair.OutOfDate(), g.access.Problem()); why != "" || g.config.Outdated == nil {
		return why
	}
	return g.config.Outdated()
}

// Ready reports whether rounds are being certified, some shard takes spends, and
// the TLS certificate and the tokens file are in order.
func (g *Gateway) Ready() bool {
	tip := g.view.Chain.Tip()
	if g.closing.Err() != nil || g.view.Chain.Paused() || g.problem() != "" {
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
func (g *Gateway) Serve(l net.Listener) error {
	if !conns.OnLoopback(l) || len(g.config.TrustedProxies) > 0 {
		g.access.GoPublic()
	}
	return g.server.Serve(l)
}

// Shutdown ends the streams, whose clients then move to another gateway, and
// lets single calls finish until ctx ends. Keep calling Handle until it returns.
func (g *Gateway) Shutdown(ctx context.Context) error {
	g.beginClose()
	g.streams.CloseAll()
	err := g.server.Shutdown(ctx)
	g.streams.Wait()
	g.stop()
	g.background.Wait()
	return err
}

var (
	newestRound     = meters.Gauge("round", "The newest certified round that the gateway knows.")
	pendingRequests = meters.Gauge("pending_requests", "Spends and lookups without a final answer.")
)

// runPeriodic does everything that runs on a slow timer.
func (g *Gateway) runPeriodic(ctx context.Context) {
	for tick := range loop.Ticks(ctx, reads.StatusEvery) {
		g.view.CatchUp(g.config.Roster(), tick)
		newestRound.Set(float64(g.view.Chain.Tip().Newest.Round()))
		g.reads.Ancestry.Follow()
		g.reads.ShowWitnessed()
		self, _ := g.config.Roster().Node(g.config.Name)
		g.streams.TurnAway(g.view.ReviewSite(self))
		reached := g.reads.ReviewReach()
		g.wasUnfit.Store(g.reads.Unfit() != "")
		pendingRequests.Set(float64(g.intake.Pending()))
		status := &wire.Status{Ready: g.Ready(), Release: release.Version(), Round: g.view.Chain.Tip().Newest.Round()}
		if !g.wasUnfit.Load() {
			status.Shards = reached
		}
		for _, peer := range g.config.Roster().Gateways() {
			if peer.Name != g.config.Name {
				g.sender.Send(peer.Name, status)
			}
		}
		if tick%int(time.Second/reads.StatusEvery) == 0 {
			g.tendFiles()
			g.streams.Sweep(g.stillUnfit)
		}
	}
}
