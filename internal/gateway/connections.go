package gateway

import (
	"net"
	"net/http"
	"net/netip"
	"sync"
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
