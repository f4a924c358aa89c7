package node

import (
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
)

// interfaces stands for a socket on a machine whose addresses are each called once.
type interfaces struct {
	net.Listener
	bound   string
	callers []string
	from    string
}

type call struct {
	net.Conn
	to, from string
}

func tcpAddress(ip string) net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(ip), 7401))
}

func (c call) LocalAddr() net.Addr   { return tcpAddress(c.to) }
func (c call) RemoteAddr() net.Addr  { return tcpAddress(c.from) }
func (call) Close() error            { return nil }
func (l *interfaces) Addr() net.Addr { return tcpAddress(l.bound) }
func (*interfaces) Close() error     { return nil }

func (l *interfaces) Accept() (net.Conn, error) {
	for len(l.callers) > 0 {
		to := l.callers[0]
		if l.callers = l.callers[1:]; l.bound == "::" || l.bound == to {
			return call{to: to, from: l.from}, nil
		}
	}
	return nil, net.ErrClosed
}

func TestTheAdminPortAnswersAtTheMachinesAddressThoughItsNameIsLoopbackHere(t *testing.T) {
	const own, private, public = "127.0.1.1", "10.9.0.1", "203.0.113.7"
	hosts := map[string]string{"": "::", "debian.internal": own, "other.internal": private, "localhost": own, "ip6-localhost": own, own: own}
	open := func(address string) (net.Listener, error) {
		host, _, err := net.SplitHostPort(address)
		return &interfaces{bound: hosts[host], callers: []string{own, public, private}, from: "10.9.0.2"}, err
	}
	for host, want := range map[string][]string{
		"debian.internal": {own, private}, "other.internal": {private}, "localhost": {own}, "ip6-localhost": {own}, own: {own}, "": {own, public, private},
	} {
		l, err := listenAdmin(open, host+":7401", slog.New(slog.DiscardHandler))
		var answers []string
		for err == nil {
			var conn net.Conn
			if conn, err = l.Accept(); err == nil {
				answers = append(answers, conn.(call).to)
			}
		}
		if !slices.Equal(answers, want) {
			t.Errorf("on %q it answers at %v, want %v", host, answers, want)
		}
	}
}

// A cloud translates a machine's public address to a private one, so only the caller's shows where a call is from.
func TestTheAdminPortThatWasWidenedAnswersNoPublicCaller(t *testing.T) {
	l := privateListener{&interfaces{bound: "::", callers: []string{"10.9.0.1"}, from: "203.0.113.9"}}
	if _, err := l.Accept(); err == nil {
		t.Error("it answers")
	}
}
