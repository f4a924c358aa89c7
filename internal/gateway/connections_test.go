package gateway

import (
	"io"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/proof"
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

// callerWith returns the caller that has a token with these limits.
func callerWith(t testing.TB, token access.Token) *access.Caller {
	path := filepath.Join(t.TempDir(), "tokens.json")
	token.Name = "caller"
	secret, addErr := access.AddToken(path, token)
	gate, err := access.New(path, proof.Hash{}, 10*time.Second, 0, slog.Default())
	if addErr != nil || err != nil {
		t.Fatal(addErr, err)
	}
	from, _ := gate.Identify(secret, netip.Addr{})
	return from
}

func TestABusyConnectionEndsAfterADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sockets pipes
		conn, _ := clientListener{Listener: &sockets, all: newConnections(10)}.Accept()
		conn.(*connection).beginCall(callerWith(t, access.Token{}))
		start := time.Now()
		_, _ = io.ReadAll(sockets.client) // until it is closed
		if lived := time.Since(start); lived != 24*time.Hour {
			t.Fatalf("it lived for %v", lived)
		}
	})
}

func TestOneTokenCannotKeepEveryConnection(t *testing.T) {
	all := newConnections(10)
	listener := clientListener{Listener: new(pipes), all: all}
	connect := func(from *access.Caller) *connection {
		conn, _ := listener.Accept()
		t.Cleanup(func() { conn.Close() })
		conn.(*connection).beginCall(from)
		return conn.(*connection)
	}
	sevenConnections := access.Token{Rate: 0.1, Burst: 5, Streams: 1}
	greedy, shop := callerWith(t, sevenConnections), callerWith(t, sevenConnections)
	var owned []*connection
	for range 100 {
		if c := connect(greedy); c.owner.Load() == greedy {
			owned = append(owned, c)
		}
	}
	if c := connect(shop); c.gone || c.owner.Load() != shop || all.total > 10 || len(owned) != 7 {
		t.Fatalf("the shop's is gone: %v; %d are open, and one token owns %d", c.gone, all.total, len(owned))
	}
}
