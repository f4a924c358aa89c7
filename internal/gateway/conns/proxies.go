package conns

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/transport/lobby"
)

// proxies are the addresses that are believed when they say whom they speak for.
type proxies []netip.Prefix

func (p proxies) trust(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(trusted netip.Prefix) bool { return trusted.Contains(address.Unmap().WithZone("")) })
}

func (p proxies) made(conn net.Conn) bool {
	if len(p) == 0 {
		return false
	}
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // no proxy, if it is not an IP address
	return p.trust(remote.Addr())
}

// Proxied reports whether the connection is a trusted proxy's.
func (c *Conn) Proxied() bool { return c.proxy }

// ClientOf returns the address that answers for a request. Each proxy appends its own
// caller to X-Forwarded-For, so all before the last untrusted one may be made up.
func (c *Conn) ClientOf(r *http.Request) netip.Addr {
	if !c.proxy {
		return c.address
	}
	hops := strings.Join(r.Header["X-Forwarded-For"], ",")
	for hops != "" {
		comma := strings.LastIndexByte(hops, ',')
		hop, ok := parseHop(strings.TrimSpace(hops[comma+1:]))
		if !ok {
			break
		}
		if !c.all.proxies.trust(hop) || comma < 0 {
			return lobby.Host(&net.TCPAddr{IP: hop.AsSlice()})
		}
		hops = hops[:comma]
	}
	return c.address
}

// parseHop reads an address, to which some proxies add the port.
func parseHop(text string) (netip.Addr, bool) {
	if address, err := netip.ParseAddr(text); err == nil {
		return address, true
	}
	withPort, err := netip.ParseAddrPort(text)
	return withPort.Addr(), err == nil
}
