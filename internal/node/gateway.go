package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/explorer"
	"keelstone.example/keelstone/internal/gateway/intake"
	"keelstone.example/keelstone/internal/sys/cgroup"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/udp"
	"keelstone.example/keelstone/proof"
)

type gatewayService struct {
	gateway *gateway.Gateway
	memory  *gatewayMemory
	log     *slog.Logger
}

func (n *node) startGateway(life context.Context) (service, transport.Receiver, error) {
	f := n.folder
	c := gateway.Config{Name: f.Name, Network: f.Network, Roster: n.rosters.current, Log: n.log, TokensFile: f.Path(config.TokensFile)}
	c.Outdated, c.Symptoms = n.rosters.refused.outdated, n.vitals.Symptoms
	c.Capacity, c.Processor = float64(f.Capacity), processorTime
	c.TrustedProxies, c.Memory = f.TrustedProxies, usableMemory()
	if c.Memory > 0 {
		debug.SetMemoryLimit(min(c.Memory*3/4, debug.SetMemoryLimit(-1))) // near it, garbage gets less room
	}
	c.Files = disk.OS(f.Path(config.DataDir))
	_ = os.MkdirAll(f.Path(config.DataDir), 0o700) // those who write there say so if they cannot

	var g *gateway.Gateway // set before anything is served
	c.Explorer = explorer.New(life, f.Network, func() []proof.Handover { return g.Judge().Handovers() }, intake.Waits())
	if config.Exists(f.Path(config.TLSCertFile)) {
		c.CertFile, c.KeyFile = f.Path(config.TLSCertFile), f.Path(config.TLSKeyFile)
	}
	// Both would cost each phone system calls, and the gateway has deadlines of its own.
	options := net.ListenConfig{KeepAlive: -1}
	options.SetMultipathTCP(false)
	clients, err := takeOver(n, "tcp "+f.ClientListen, net.FileListener, func() (net.Listener, error) { return listen(life, options, f.ClientListen) })
	if err != nil {
		return nil, transport.Receiver{}, err
	}
	g, err = gateway.New(c, n.transport)
	if err != nil {
		return nil, transport.Receiver{}, err
	}
	servingGateway.Store(g)
	go func() {
		if err := g.Serve(clients); !n.stopping.Load() {
			n.fail(err)
		}
	}()
	n.serveDatagrams(life, g, clients.Addr().String())
	memory := n.startMemory(life, g, c.Files)
	deliver := func(from roster.Node, m any) {
		g.Handle(from, m)
		memory.handle(from, m)
	}
	return gatewayService{g, memory, n.log}, transport.Receiver{Deliver: deliver}, nil
}

// usableMemory returns the bytes of the machine or its container, or 0 where it cannot tell.
func usableMemory() int64 {
	var kibibytes int64
	text, _ := os.ReadFile("/proc/meminfo")
	_, _ = fmt.Sscanf(string(text), "MemTotal: %d kB", &kibibytes) // if not, it stays 0
	if limit, limited := cgroup.Limit(); limited && (kibibytes == 0 || limit < kibibytes<<10) {
		return limit
	}
	return kibibytes << 10
}

// leastReadBuffer holds the datagrams that come to a busy gateway in a few dozen milliseconds.
const leastReadBuffer = 2 << 20

// serveDatagrams takes the UDP port of the clients' address. Without it the gateway still serves everyone.
func (n *node) serveDatagrams(life context.Context, g *gateway.Gateway, address string) {
	inherit := func(file *os.File) (udp.Server, error) { return udp.FromFile(file) }
	socket, err := takeOver(n, "udp "+address, inherit, func() (udp.Server, error) { return udp.Serve(life, address) })
	if err != nil {
		n.log.Error("taking no datagrams, so phones will use HTTPS", "error", err)
		return
	}
	if socket.ReadBuffer() < leastReadBuffer && !socket.Address().Addr().IsLoopback() {
		n.log.Warn("a busy gateway will lose datagrams; set the sysctl net.core.rmem_max to 16777216", "buffer", socket.ReadBuffer())
	}
	go func() {
		if err := g.ServeDatagrams(socket); !n.stopping.Load() {
			n.fail(err)
		}
	}()
}

func (s gatewayService) ready(context.Context) (bool, error) { return s.gateway.Ready(), nil }

func (s gatewayService) stop(ctx context.Context) {
	if err := s.gateway.Shutdown(ctx); err != nil {
		s.log.Info("hung up on clients that were still waiting", "error", err)
	}
	s.memory.flush()
}
