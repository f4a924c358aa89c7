package node

import (
	"log/slog"
	"net"
	"net/netip"
	"strings"
)

// listenAdmin opens the admin port. Debian and Ubuntu give a machine's own name the address 127.0.1.1, while
// other machines know it by its true one, which this one cannot look up. The port then answers at each private
// address. It stays shut at public ones, as whoever named one address has chosen not to serve them all.
func listenAdmin(open func(address string) (net.Listener, error), address string, log *slog.Logger) (net.Listener, error) {
	l, err := open(address)
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(address) // it has been listened on
	name := strings.TrimSuffix(strings.ToLower(host), ".")
	first, _, _ := strings.Cut(name, ".")
	meansLoopback := net.ParseIP(host) != nil || strings.Contains(first, "localhost") || strings.HasSuffix(name, ".localhost")
	if host == "" || meansLoopback || !ipOf(l.Addr()).IsLoopback() {
		return l, nil
	}
	if err := l.Close(); err != nil {
		return nil, err
	}
	log.Warn("this machine gives its name a loopback address, so the admin port answers only calls between private addresses: to use another, put that in admin_listen", "name", host)
	if l, err = open(":" + port); err != nil {
		return nil, err
	}
	return privateListener{l}, nil
}

// privateListener hangs up on calls to or from a public address. A cloud translates a machine's public one to a private one.
type privateListener struct{ net.Listener }

func (l privateListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if isPrivate(conn.LocalAddr()) && isPrivate(conn.RemoteAddr()) {
			return conn, nil
		}
		conn.Close()
	}
}

func isPrivate(address net.Addr) bool {
	ip := ipOf(address)
	return ip.IsLoopback() || ip.IsPrivate()
}

// ipOf returns the zero address for one that is not an IP address and a port.
func ipOf(address net.Addr) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address.String())
	return parsed.Addr().Unmap()
}
