package conns

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/access/accesstest"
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
		conn, _ := clientListener{Listener: &sockets, all: newTable(10, NewScheduler())}.Accept()
		conn.(*Conn).BeginCall(accesstest.Caller(t, access.Token{}))
		start := time.Now()
		_, _ = io.ReadAll(sockets.client) // until it is closed
		if lived := time.Since(start); lived != 24*time.Hour {
			t.Fatalf("it lived for %v", lived)
		}
	})
}

func TestOneTokenCannotKeepEveryConnection(t *testing.T) {
	all := newTable(10, NewScheduler())
	listener := clientListener{Listener: new(pipes), all: all}
	connect := func(from *access.Caller) *Conn {
		conn, _ := listener.Accept()
		t.Cleanup(func() { conn.Close() })
		conn.(*Conn).BeginCall(from)
		return conn.(*Conn)
	}
	sevenConnections := access.Token{Rate: 0.1, Burst: 5, Streams: 1}
	greedy, shop := accesstest.Caller(t, sevenConnections), accesstest.Caller(t, sevenConnections)
	var owned []*Conn
	for range 100 {
		if c := connect(greedy); c.owner.Load() == greedy {
			owned = append(owned, c)
		}
	}
	if c := connect(shop); c.gone || c.owner.Load() != shop || all.total > 10 || len(owned) != 7 {
		t.Fatalf("the shop's is gone: %v; %d are open, and one token owns %d", c.gone, all.total, len(owned))
	}
}

func TestOnlyConnectionsThatNeverShowedATokenAreStrangers(t *testing.T) {
	server := &Server{table: newTable(10, NewScheduler())}
	conn, _ := clientListener{Listener: new(pipes), all: server.table}.Accept()
	c := conn.(*Conn)
	defer c.Close()
	before := server.StrangersBytes()
	c.BeginCall(accesstest.Caller(t, access.Token{}))
	c.disown() // as a phone's is between calls
	c.reweigh()
	if after := server.StrangersBytes(); before != connectionCost || after != 0 {
		t.Fatalf("strangers hold %d bytes, and then %d", before, after)
	}
}
