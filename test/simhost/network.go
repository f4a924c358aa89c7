package simhost

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/sys/udp"
)

const (
	firstLentPort = 32768
	lentPorts     = 28000
	backlog       = 4096
	// synAgain is how long a dial waits for a reply before it starts again.
	synAgain = time.Second
)

var loopback = netip.MustParseAddr("127.0.0.1")

// network is the loopback interface of the simulated host. Every address is its own, and no packet leaves it.
type network struct {
	mu   sync.Mutex
	tcp  map[netip.AddrPort]*listener
	udp  map[netip.AddrPort]*inbox
	lent int
}

func newNetwork() *network {
	return &network{tcp: map[netip.AddrPort]*listener{}, udp: map[netip.AddrPort]*inbox{}}
}

// parse knows one name, localhost. It lends a port in place of 0.
func (n *network) parse(address string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(address)
	switch {
	case err != nil:
		return netip.AddrPort{}, err
	case host == "":
		host = "0.0.0.0"
	case host == "localhost":
		host = loopback.String()
	}
	at, err := netip.ParseAddrPort(net.JoinHostPort(host, port))
	if err == nil && at.Port() == 0 {
		at = n.lend(at.Addr())
	}
	return at, err
}

func (n *network) lend(ip netip.Addr) netip.AddrPort {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lent++
	return netip.AddrPortFrom(ip, uint16(firstLentPort+n.lent%lentPorts))
}

// bound returns the socket that takes what is sent to an address, or nil.
func bound[S any](n *network, sockets map[netip.AddrPort]*S, to netip.AddrPort) *S {
	n.mu.Lock()
	defer n.mu.Unlock()
	if s := sockets[to]; s != nil {
		return s
	}
	return sockets[netip.AddrPortFrom(netip.IPv4Unspecified(), to.Port())]
}

// bind returns the function that frees the address again.
func bind[S any](n *network, sockets map[netip.AddrPort]*S, at netip.AddrPort, s *S) (unbind func(), err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if sockets[at] != nil {
		return nil, syscall.EADDRINUSE
	}
	sockets[at] = s
	return sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(sockets, at)
	}), nil
}

// dial is sockets.Dial.
func (n *network) dial(options *net.Dialer, ctx context.Context, protocol, address string) (net.Conn, error) { //nolint:revive // a method's receiver comes first
	if options.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, options.Timeout)
		defer cancel()
	}
	open := n.dialTCP
	if protocol == "udp" {
		open = n.dialUDP
	}
	var c *conn
	to, err := n.parse(asTCP(protocol, address))
	if err == nil {
		c, err = open(ctx, n.lend(loopback), to)
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: protocol, Addr: net.TCPAddrFromAddrPort(to), Err: err}
	}
	return c, nil
}

func (n *network) dialTCP(ctx context.Context, from, to netip.AddrPort) (*conn, error) {
	time.Sleep(latency)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	l := bound(n, n.tcp, to)
	if l == nil {
		return nil, syscall.ECONNREFUSED
	}
	dialler := programOf(ctx)
	if roundTrip := distance(dialler, l.owner) + distance(l.owner, dialler); roundTrip > 0 {
		select {
		case <-time.After(min(roundTrip, synAgain)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if roundTrip > synAgain {
			return n.dialTCP(ctx, from, to)
		}
	}
	near, far := newPair(net.TCPAddrFromAddrPort(from), net.TCPAddrFromAddrPort(to), dialler, l.owner)
	dialler.closeAtExit(near)
	if !l.offer(far) {
		return nil, syscall.ECONNREFUSED
	}
	return near, nil
}

func (n *network) dialUDP(ctx context.Context, from, to netip.AddrPort) (c *conn, err error) {
	c = &conn{local: net.UDPAddrFromAddrPort(from), remote: net.UDPAddrFromAddrPort(to), in: newInbox(programOf(ctx))}
	c.send = func(p parcel) error {
		if out := bound(n, n.udp, to); out == nil || !out.post(p, c.in.owner) {
			c.in.put(parcel{err: syscall.ECONNREFUSED}, 0)
		}
		return nil
	}
	c.hangUp, err = bind(n, n.udp, from, c.in)
	return c, err
}

type listener struct {
	address net.Addr
	owner   *program
	unbind  func()

	mu      sync.Mutex
	waiting chan *conn
	closed  bool
}

// listen is sockets.Listen.
func (n *network) listen(_ *net.ListenConfig, ctx context.Context, protocol, address string) (net.Listener, error) { //nolint:revive // a method's receiver comes first
	at, err := n.parse(asTCP(protocol, address))
	l := &listener{address: net.TCPAddrFromAddrPort(at), owner: programOf(ctx), waiting: make(chan *conn, backlog)}
	if err == nil {
		l.unbind, err = bind(n, n.tcp, at, l)
	}
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: protocol, Addr: l.address, Err: err}
	}
	l.owner.closeAtExit(l)
	return l, nil
}

func (l *listener) offer(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || len(l.waiting) == backlog {
		return false
	}
	l.waiting <- c
	return true
}

func (l *listener) Accept() (net.Conn, error) {
	c, open := <-l.waiting
	if !open {
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.address, Err: net.ErrClosed}
	}
	l.owner.closeAtExit(c)
	return c, nil
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Close() error {
	l.unbind()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.closed = true
		close(l.waiting)
	}
	for c := range l.waiting {
		c.Close()
	}
	return nil
}

// udpServer is a gateway's socket for datagrams.
type udpServer struct {
	network *network
	address netip.AddrPort
	in      *inbox
	unbind  func()
}

// serveUDP is udp.Serve.
func (n *network) serveUDP(ctx context.Context, address string) (udp.Server, error) {
	at, err := n.parse(address)
	s := &udpServer{network: n, address: at, in: newInbox(programOf(ctx))}
	if err == nil {
		s.unbind, err = bind(n, n.udp, at, s.in)
	}
	if err != nil {
		return nil, err
	}
	programOf(ctx).closeAtExit(s)
	return s, nil
}

func (s *udpServer) Read(batch []udp.Datagram) (int, error) {
	room := batch[0].Data[:cap(batch[0].Data)]
	n, from, err := s.in.take(room, true)
	if err != nil {
		return 0, err
	}
	batch[0] = udp.Datagram{Path: udp.Path{Remote: from.(*net.UDPAddr).AddrPort()}, Data: room[:n]}
	return 1, nil
}

func (s *udpServer) Write(batch []udp.Datagram) {
	for _, d := range batch {
		if out := bound(s.network, s.network.udp, d.Remote); out != nil && !s.in.isClosed() {
			out.post(parcel{data: append([]byte(nil), d.Data...), from: net.UDPAddrFromAddrPort(s.address)}, s.in.owner)
		}
	}
}

func (s *udpServer) Address() netip.AddrPort { return s.address }
func (s *udpServer) ReadBuffer() int         { return udp.WantedBuffer }

func (s *udpServer) Close() error {
	s.unbind()
	s.in.close()
	return nil
}
