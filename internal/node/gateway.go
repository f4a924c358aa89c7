package node

import (
	"context"
	"log/slog"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/explorer"
	"keelstone.example/keelstone/internal/sys/hugeheap"
)

type gatewayService struct {
	gateway *gateway.Gateway
	log     *slog.Logger
}

func (n *node) startGateway(life context.Context) (service, transport.Receiver, error) {
	hugeheap.Reserve()
	f := n.folder
	c := gateway.Config{Name: f.Name, Network: f.Network, Roster: n.rosters.current, Log: n.log, TokensFile: f.Path(config.TokensFile)}
	c.Explorer = explorer.New(life, f.Network, gateway.Waits())
	if config.Exists(f.Path(config.TLSCertFile)) {
		c.CertFile, c.KeyFile = f.Path(config.TLSCertFile), f.Path(config.TLSKeyFile)
	}
	clients, err := listen(f.ClientListen)
	if err != nil {
		return nil, transport.Receiver{}, err
	}
	g, err := gateway.New(c, n.transport)
	if err != nil {
		return nil, transport.Receiver{}, err
	}
	go func() {
		if err := g.Serve(clients); !n.stopping.Load() {
			n.fail(err)
		}
	}()
	return gatewayService{g, n.log}, transport.Receiver{Deliver: g.Handle}, nil
}

func (s gatewayService) ready(context.Context) (bool, error) { return s.gateway.Ready(), nil }

func (s gatewayService) stop(ctx context.Context) {
	if err := s.gateway.Shutdown(ctx); err != nil {
		s.log.Info("hung up on clients that were still waiting", "error", err)
	}
}
