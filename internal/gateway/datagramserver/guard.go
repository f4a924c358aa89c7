package datagramserver

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"

	"keelstone.example/keelstone/internal/cluster/transport/lobby"
	"keelstone.example/keelstone/internal/datagram"
)

// An opening is wasted if the request is junk, stale, invalid, or refused for its token.
// These are the wasted openings in one second after which:
const (
	// every sender must show a cookie, and so pays for its own waste;
	wasteBeforeCookies = 1000
	// a port is no longer heard;
	wasteOfPort = 8
	// an address is no longer heard, but only while the gateway is behind, since
	// thousands of phones may share it.
	wasteOfAddress = 256
)

// keysOfCookie is how many Keys, beyond what its Hellos pay for, one cookie draws in a second.
// Whoever has seen it can send those from its address.
const keysOfCookie = 4

// guard keeps a flood from buying key exchanges. Its memory is fixed: senders
// share counters by a keyed hash, so that nobody can choose whose to share.
type guard struct {
	seed             maphash.Seed
	all              atomic.Int64
	ports, addresses *[1 << 16]atomic.Int32
	cookies          *[1 << 16]atomic.Int32
	anyCookie        atomic.Bool
}

func newGuard() guard {
	return guard{
		seed:  maphash.MakeSeed(),
		ports: new([1 << 16]atomic.Int32), addresses: new([1 << 16]atomic.Int32), cookies: new([1 << 16]atomic.Int32),
	}
}

// reset is called every second.
func (g *guard) reset() {
	if g.anyCookie.Swap(false) {
		for i := range g.cookies {
			g.cookies[i].Store(0)
		}
	}
	if g.all.Swap(0) == 0 {
		return
	}
	for i := range g.ports {
		g.ports[i].Store(0)
		g.addresses[i].Store(0)
	}
}

func (g *guard) counters(from netip.AddrPort) (port, address *atomic.Int32) {
	subscriber := lobby.HostOf(from.Addr())
	return &g.ports[uint16(maphash.Comparable(g.seed, from))], &g.addresses[uint16(maphash.Comparable(g.seed, subscriber))]
}

// waste counts a wasted opening. Only a proven sender is blamed, as anyone can claim another's address.
func (g *guard) waste(from netip.AddrPort, proven bool) {
	g.all.Add(1)
	if proven {
		port, address := g.counters(from)
		port.Add(1)
		address.Add(1)
	}
}

// drawsKey counts a good cookie that is shown for a Key, and reports whether it may have one more.
func (g *guard) drawsKey(cookie datagram.Cookie) bool {
	drawn := g.cookies[uint16(maphash.Comparable(g.seed, cookie))].Add(1)
	g.anyCookie.Store(true)
	return drawn <= keysOfCookie
}

func (g *guard) flooded() bool { return g.all.Load() >= wasteBeforeCookies }

// shuns reports whether a proven sender has wasted too much to be heard.
func (g *guard) shuns(from netip.AddrPort, behind bool) bool {
	if !g.flooded() {
		return false
	}
	port, address := g.counters(from)
	// Its address must have wasted as much, or one address could fill other senders' ports' counters.
	return min(port.Load(), address.Load()) >= wasteOfPort || behind && address.Load() >= wasteOfAddress
}
