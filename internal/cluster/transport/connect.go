package transport

import (
	"cmp"
	"context"
	"net"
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

// connect tries a host's addresses in turn. Its time limit starts once it has them.
func connect(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := hosts.LookUp(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	for _, ip := range addresses {
		dialer := net.Dialer{Control: sharePort, Timeout: max(silenceLimit/time.Duration(len(addresses)), time.Second)}
		raw, dialErr := sockets.Dial(&dialer, ctx, "tcp", net.JoinHostPort(ip.Unmap().String(), port))
		if dialErr == nil {
			return raw, nil
		}
		err = cmp.Or(err, dialErr)
	}
	return nil, err
}
