// Package sockets is the one place where nodes, commands and clients dial and listen, so
// that a test can run a whole network in one process, on a simulated clock (test/simhost).
// That clock moves only when every goroutine waits for another, and never while one waits
// for the kernel. Such a test replaces these variables before anything starts; nothing else may.
package sockets

import (
	"context"
	"net"
)

// Dial and Listen are the methods of package net, with their receivers first.
var (
	Dial   = (*net.Dialer).DialContext
	Listen = (*net.ListenConfig).Listen
)

// Dialler returns Dial with these options, in the form that an http.Transport takes.
func Dialler(options net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return Dial(&options, ctx, network, address)
	}
}
