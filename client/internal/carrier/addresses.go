package carrier

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/names"
	"keelstone.example/keelstone/internal/sys/sockets"
)

// maxRemembered bounds the addresses that are remembered, as names may change theirs.
const maxRemembered = 1024

// Addresses opens sockets to gateways whose names have several addresses, some of which
// may be silent. Each socket goes first to the address that has ignored the fewest since
// it last replied. It is safe for concurrent use.
type Addresses struct {
	lookUp  func(ctx context.Context, network, host string) ([]netip.Addr, error)
	dial    dialFunc
	dialUDP func(ctx context.Context, address string, receive func([]byte)) (io.WriteCloser, error)

	mu sync.Mutex
	// ignored counts the sockets opened since a reply, from -1, so that an address that has replied beats a new one.
	ignored map[string]int
	// familyIgnored counts them for IPv4 (true) and IPv6: a device that lacks one lacks it for every gateway.
	familyIgnored map[bool]int
}

// NewAddresses uses the system's resolver and sockets.
func NewAddresses() *Addresses {
	book := new(names.Book)
	return &Addresses{
		lookUp: func(ctx context.Context, _, host string) ([]netip.Addr, error) { return book.LookUp(ctx, host) },
		dial:   sockets.Dialler(net.Dialer{Timeout: DialTimeout}), dialUDP: datagram.DialUDP,
		ignored: map[string]int{}, familyIgnored: map[bool]int{},
	}
}

type endpoint struct {
	address string // ip:port
	is4     bool
}

func isLiteral(address string) bool {
	_, err := netip.ParseAddrPort(address)
	return err == nil
}

// resolve returns at least one endpoint for host:port, or an error that shows that nothing was sent.
func (a *Addresses) resolve(ctx context.Context, address string) (found []endpoint, _ error) {
	ctx, cancel := context.WithTimeout(ctx, names.Patience)
	defer cancel()
	host, port, _ := net.SplitHostPort(address) // the lookup fails if this does
	ips, err := a.lookUp(ctx, "ip", host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "ip", Err: err}
	}
	for _, ip := range ips {
		found = append(found, endpoint{net.JoinHostPort(ip.Unmap().String(), port), ip.Unmap().Is4()})
	}
	return found, nil
}

// choose takes the best endpoint out of a list, and counts it as ignoring a socket until it replies.
func (a *Addresses) choose(from []endpoint) (best endpoint, rest []endpoint) {
	a.mu.Lock()
	defer a.mu.Unlock()
	best = slices.MinFunc(from, func(x, y endpoint) int {
		return cmp.Or(a.ignored[x.address]-a.ignored[y.address], a.familyIgnored[x.is4]-a.familyIgnored[y.is4])
	})
	if len(a.ignored) >= maxRemembered {
		clear(a.ignored)
	}
	a.ignored[best.address] = max(a.ignored[best.address], 0) + 1
	a.familyIgnored[best.is4]++
	return best, slices.DeleteFunc(from, func(e endpoint) bool { return e == best })
}

// onReply returns what to call when an endpoint replies.
func (a *Addresses) onReply(e endpoint) func() {
	return sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.ignored[e.address], a.familyIgnored[e.is4] = -1, 0
	})
}

// Dial races connections to a name's addresses, and returns the first that opens.
func (a *Addresses) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if isLiteral(address) {
		return a.dial(ctx, network, address)
	}
	left, err := a.resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	return sockets.Race(ctx, len(left), sockets.HeadStart, func() sockets.Attempt {
		var e endpoint
		e, left = a.choose(left)
		return func(ctx context.Context) (net.Conn, error) {
			return heardDial(a.dial, a.onReply(e))(ctx, network, e.address)
		}
	})
}

// DialDatagram opens a socket to one of a name's addresses. It does not wait for the
// name to be resolved, so a slow resolver holds up no other try of the request.
func (a *Addresses) DialDatagram(ctx context.Context, address string, receive func([]byte)) (io.WriteCloser, error) {
	if isLiteral(address) {
		return a.dialUDP(ctx, address, receive)
	}
	s := new(lateSocket)
	go func() {
		socket, err := a.dialName(ctx, address, receive)
		if err != nil {
			receive(nil)
			return
		}
		s.attach(socket)
	}()
	return s, nil
}

func (a *Addresses) dialName(ctx context.Context, address string, receive func([]byte)) (socket io.WriteCloser, err error) {
	left, err := a.resolve(ctx, address)
	for len(left) > 0 {
		var e endpoint
		e, left = a.choose(left)
		replied := a.onReply(e)
		socket, err = a.dialUDP(ctx, e.address, func(b []byte) {
			if b != nil {
				replied()
			}
			receive(b)
		})
		if err == nil { // or there is no route to it
			break
		}
	}
	return socket, err
}

// lateSocket keeps the latest datagram until it has a socket to send it on.
type lateSocket struct {
	mu      sync.Mutex
	socket  io.WriteCloser
	waiting []byte
	closed  bool
}

func (s *lateSocket) attach(socket io.WriteCloser) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.socket = socket
	if s.closed {
		socket.Close()
	} else if s.waiting != nil {
		_, _ = socket.Write(s.waiting) // one that cannot be sent is as good as lost
	}
}

func (s *lateSocket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.socket != nil {
		return s.socket.Write(b)
	}
	s.waiting = bytes.Clone(b)
	return len(b), nil
}

func (s *lateSocket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	if s.socket == nil {
		return nil
	}
	return s.socket.Close()
}
