package gateway

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener at which a client is always waiting.
type pipes struct {
	net.Listener
	client net.Conn // the far end of the last one accepted
}

func (p *pipes) Accept() (server net.Conn, _ error) {
	p.client, server = net.Pipe()
	return server, nil
}

func TestABusyConnectionEndsAfterADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sockets pipes
		conn, _ := clientListener{&sockets, newConnections(10)}.Accept()
		conn.(*connection).beginCall(&caller{anonymous: true})
		start := time.Now()
		_, _ = io.ReadAll(sockets.client) // until it is closed
		if lived := time.Since(start); lived != 24*time.Hour {
			t.Fatalf("it lived for %v", lived)
		}
	})
}

func TestOneTokenCannotKeepEveryConnection(t *testing.T) {
	all := newConnections(10)
	listener := clientListener{new(pipes), all}
	connect := func(from *caller) *connection {
		conn, _ := listener.Accept()
		t.Cleanup(func() { conn.Close() })
		conn.(*connection).beginCall(from)
		return conn.(*connection)
	}
	var greedy, shop caller
	greedy.limits.Store(&limits{connections: 7})
	shop.limits.Store(&limits{connections: 7})
	for range 100 {
		connect(&greedy)
	}
	if c := connect(&shop); c.gone || c.owner.Load() != &shop || all.total > 10 || greedy.connections.Load() != 7 {
		t.Fatalf("the shop's is gone: %v; %d are open, and one token owns %d", c.gone, all.total, greedy.connections.Load())
	}
}
