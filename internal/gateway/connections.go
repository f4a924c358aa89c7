package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"keelstone.example/keelstone/internal/cork"
)

// connections bounds the HTTP connections, in all and from one address. One
// that becomes a WebSocket counts as a stream from then on.
type connections struct {
	mu        sync.Mutex
	total     int
	byAddress map[netip.Addr]int
}

func (c *connections) track(conn net.Conn, state http.ConnState) {
	change := 1
	switch state {
	case http.StateNew:
	case http.StateHijacked, http.StateClosed:
		change = -1
	default:
		return
	}
	if !c.count(addressOf(conn.RemoteAddr().String()), change) && state == http.StateNew {
		conn.Close()
	}
}

// count reports whether the connections are within their bounds.
func (c *connections) count(address netip.Addr, change int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byAddress == nil {
		c.byAddress = map[netip.Addr]int{}
	}
	c.total += change
	if c.byAddress[address] += change; c.byAddress[address] == 0 {
		delete(c.byAddress, address)
	}
	openConnections.Add(float64(change))
	return c.total <= maxConnections && c.byAddress[address] <= maxAddressConnections
}

// addressOf returns what counts as one client: an IPv4 address, or an IPv6 /64.
func addressOf(hostPort string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(hostPort)
	address := parsed.Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}

type socketKey struct{}

func withSocket(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, beneathTLS(conn))
}

func beneathTLS(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}

// corkHTTP2 joins the writes of connections that speak HTTP/2. HTTP/1.1 and
// WebSockets already write each answer whole.
func corkHTTP2(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if socket, ok := r.Context().Value(socketKey{}).(*cork.Conn); ok && r.ProtoMajor == 2 {
			socket.Cork()
		}
		next.ServeHTTP(w, r)
	})
}
