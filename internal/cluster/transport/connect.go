package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/names"
	"keelstone.example/keelstone/internal/sys/sockets"
)

var hosts names.Book

// LookUpHosts finds the nodes' addresses ahead of calls whose time is too short for a slow name server.
func LookUpHosts(nodes []roster.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), names.Patience)
	defer cancel()
	var all sync.WaitGroup
	for _, n := range nodes {
		if host, _, err := net.SplitHostPort(n.Address); err == nil {
			all.Go(func() { _, _ = hosts.LookUp(ctx, host) }) // the call reports a failure
		}
	}
	all.Wait()
}

// connect opens a connection to any of a host's addresses. Its time limit starts once it has them.
func connect(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := hosts.LookUp(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	dial := sockets.Dialler(net.Dialer{Control: sharePort, Timeout: silenceLimit})
	return reached.race(ctx, address, addresses, func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
		return dial(ctx, "tcp", net.JoinHostPort(ip.Unmap().String(), port))
	})
}

// lastReached holds the netip.Addr at which each host:port last took a connection.
type lastReached struct{ sync.Map }

var reached lastReached

// race dials all of a peer's addresses at once, so that a dead one, such as a filtered IPv6 one, costs
// no time. That leaves a peer with two live addresses a connection to drop, so one that has worked
// before gets a head start, and then the others are seldom dialled.
func (r *lastReached) race(ctx context.Context, peer string, ips []netip.Addr, dial func(context.Context, netip.Addr) (net.Conn, error)) (net.Conn, error) {
	left, stagger := slices.Clone(ips), time.Duration(0)
	if last, ok := r.Load(peer); ok {
		if at := slices.Index(left, last.(netip.Addr)); at >= 0 {
			left[0], left[at], stagger = left[at], left[0], sockets.HeadStart
		}
	}
	return sockets.Race(ctx, len(left), stagger, func() sockets.Attempt {
		ip := left[0]
		left = left[1:]
		return func(ctx context.Context) (net.Conn, error) {
			conn, err := dial(ctx, ip)
			if err == nil {
				r.Store(peer, ip)
			}
			return conn, err
		}
	})
}
