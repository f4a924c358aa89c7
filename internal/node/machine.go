package node

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/machine"
)

// RunMachine runs the service of the machine in dir, with a log and ports like a node's. Its nodes are processes of program.
func RunMachine(ctx context.Context, dir, program string, o Options) error {
	open := func(address string) (net.Listener, error) { return listen(ctx, net.ListenConfig{}, address) }
	return machine.Run(ctx, dir, machine.Options{
		Program: program, Settings: o.Settings, Listen: open,
		OpenLog: func(f *config.Folder) *slog.Logger { return openLog(f, f.LogLevel, o.Console) },
		Waiting: func(why string) {
			if o.Console != nil {
				fmt.Fprintln(o.Console, why)
			}
		},
		ServeAdmin: func(address string, log *slog.Logger, handler http.Handler) (io.Closer, error) {
			listener, err := listenAdmin(open, address, log)
			if err != nil {
				return nil, err
			}
			server := newAdminServer(handler)
			go func() { _ = server.Serve(listener) }() // it ends when it is closed
			return server, nil
		},
	})
}

// fitToMachine spares a machine's service, which asks often, a roster that it has. It learns nothing else
// but whether a replica has caught up, since it keeps that one's predecessor until then.
func (n *node) fitToMachine(reply *gossip.Reply, shown *roster.Chain) {
	if !reply.Chain.Beyond(shown) {
		reply.Chain, reply.Handovers = roster.Chain{}, nil
	}
	if l, ok := n.service.(*looped); ok && n.folder.Self().Role == roster.Aggregator {
		ctx, cancel := context.WithTimeout(context.Background(), answerPatience)
		defer cancel()
		reply.HasData = l.hasData(ctx) && n.inService()
	}
}
