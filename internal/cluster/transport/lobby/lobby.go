// Package lobby shares a port's slots and time among callers who have shown no key.
//
// All that is known of such a caller is its host, so the host owns the
// connection. A full lobby never keeps a newcomer waiting, as whoever filled it
// would then decide who gets in. It hangs up on the oldest connection of the
// host that has the most. A flood therefore displaces only itself.
package lobby

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/time/rate"
)

// Host names the owner of an address. One IPv6 customer has a whole /64.
func Host(address net.Addr) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address.String()) // all that are not IP addresses are one host
	return HostOf(parsed.Addr())
}

// HostOf is Host for an IP address.
func HostOf(address netip.Addr) netip.Addr {
	host := address.Unmap()
	if host.Is6() {
		return netip.PrefixFrom(host, 64).Masked().Addr()
	}
	return host
}

// Lobby holds a bounded number of connections. It is safe for concurrent use.
type Lobby struct {
	slots int
	pace  *rate.Limiter
	front chan struct{} // held by the one guest who waits for pace

	mu       sync.Mutex
	parties  map[partyKey]*party
	guests   int
	arrivals uint64
}

// partyKey keeps a host's guests that have asked for something apart from its
// silent ones. Idle sockets then displace no caller who shares their address.
type partyKey struct {
	host  netip.Addr
	spoke bool
}

type party struct {
	guests []*Guest      // oldest first, and never empty
	front  chan struct{} // held by the one guest who waits for the lobby's front
}

// Guest is one connection in a lobby.
type Guest struct {
	lobby   *Lobby
	conn    net.Conn
	arrival uint64
	key     partyKey      // guarded by lobby.mu
	left    chan struct{} // closed under lobby.mu
}

// New returns a lobby with room for slots connections, which gives out
// turnsPerSecond turns.
func New(slots, turnsPerSecond int) *Lobby {
	return &Lobby{
		slots:   slots,
		pace:    rate.NewLimiter(rate.Limit(turnsPerSecond), turnsPerSecond/2+1),
		front:   make(chan struct{}, 1),
		parties: map[partyKey]*party{},
	}
}

// Enter lets conn in at once. If the lobby is full, it closes another connection.
func (l *Lobby) Enter(conn net.Conn) *Guest {
	g := &Guest{lobby: l, conn: conn, key: partyKey{host: Host(conn.RemoteAddr())}, left: make(chan struct{})}
	var displaced *Guest
	l.mu.Lock()
	if l.guests == l.slots {
		displaced = l.largestParty().guests[0]
		l.remove(displaced)
		close(displaced.left)
	}
	l.arrivals++
	g.arrival = l.arrivals
	l.add(g)
	l.mu.Unlock()
	if displaced != nil {
		displaced.conn.Close()
	}
	return g
}

// largestParty breaks a tie for the party whose first guest came first.
func (l *Lobby) largestParty() *party {
	var largest *party
	for _, p := range l.parties {
		switch {
		case largest == nil, len(p.guests) > len(largest.guests):
			largest = p
		case len(p.guests) == len(largest.guests) && p.guests[0].arrival < largest.guests[0].arrival:
			largest = p
		}
	}
	return largest
}

func (l *Lobby) add(g *Guest) {
	p := l.parties[g.key]
	if p == nil {
		p = &party{front: make(chan struct{}, 1)}
		l.parties[g.key] = p
	}
	p.guests = append(p.guests, g)
	l.guests++
}

func (l *Lobby) remove(g *Guest) {
	p := l.parties[g.key]
	i := slices.Index(p.guests, g)
	p.guests = slices.Delete(p.guests, i, i+1)
	if len(p.guests) == 0 {
		delete(l.parties, g.key)
	}
	l.guests--
}

func (g *Guest) gone() bool {
	select {
	case <-g.left:
		return true
	default:
		return false
	}
}

// Leave frees the guest's slot, and leaves its connection open. It may be repeated.
func (g *Guest) Leave() {
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	if !g.gone() {
		g.lobby.remove(g)
		close(g.left)
	}
}

// AwaitTurn is called before the work that a guest has asked for. Each host has
// one place in the line, however many connections it has. The error is
// net.ErrClosed if the guest has left or was displaced.
func (g *Guest) AwaitTurn(ctx context.Context) error {
	p := g.speak()
	if p == nil {
		return net.ErrClosed
	}
	for _, front := range []chan struct{}{p.front, g.lobby.front} {
		select {
		case front <- struct{}{}:
			defer func() { <-front }()
		case <-g.left:
			return net.ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return g.lobby.pace.Wait(ctx)
}

// speak makes g the newest of its host's guests that have asked for something.
// It returns their party, or nil if g is gone.
func (g *Guest) speak() *party {
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.gone() {
		return nil
	}
	l.remove(g)
	g.key.spoke = true
	l.add(g)
	return l.parties[g.key]
}
