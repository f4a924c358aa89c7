package gateway

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/transport/lobby"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// proxies are the addresses that are believed when they say whom they speak for.
type proxies []netip.Prefix

func (p proxies) trust(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(trusted netip.Prefix) bool { return trusted.Contains(address.Unmap().WithZone("")) })
}

// clientOf returns the address that answers for a request. Each proxy appends its own
// caller to X-Forwarded-For, so all before the last untrusted one may be made up.
func (p proxies) clientOf(r *http.Request, conn *connection) netip.Addr {
	if !conn.proxy {
		return conn.address
	}
	hops := strings.Join(r.Header["X-Forwarded-For"], ",")
	for hops != "" {
		comma := strings.LastIndexByte(hops, ',')
		hop, ok := parseHop(strings.TrimSpace(hops[comma+1:]))
		if !ok {
			break
		}
		if !p.trust(hop) || comma < 0 {
			return lobby.Host(&net.TCPAddr{IP: hop.AsSlice()})
		}
		hops = hops[:comma]
	}
	return conn.address
}

// parseHop reads an address, to which some proxies add the port.
func parseHop(text string) (netip.Addr, bool) {
	if address, err := netip.ParseAddr(text); err == nil {
		return address, true
	}
	withPort, err := netip.ParseAddrPort(text)
	return withPort.Addr(), err == nil
}

const healthPath = "/health"

// serveHealth tells a load balancer whether another gateway could do better. Unlike
// Ready, it passes while rounds are paused: a gateway then still proves states, and
// says that a spend was refused, where a balancer's error would leave it unknown.
func (g *Gateway) serveHealth(w http.ResponseWriter, _ *http.Request) {
	if why := g.unfit(); why != "" {
		http.Error(w, why, http.StatusServiceUnavailable)
		return
	}
	_, _ = w.Write([]byte("ok\n")) // the caller may have gone
}

// unfit says why callers should be sent to another gateway. It is empty if they should not.
func (g *Gateway) unfit() string {
	heard := g.view.Nodes.Live(func(r *dispatch.Report) bool { return r.Node.Role.KeepsRounds() })
	switch {
	case g.closing.Err() != nil:
		return "shutting down"
	case len(heard) == 0:
		return "no replica or certifier is heard from"
	}
	return ""
}
