package transport

import (
	"net"
	"testing"
)

// greetNext accepts one connection as t would, and leaves the rest to the test.
func greetNext(t *Transport, listener net.Listener) (*conn, error) {
	raw, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	return t.greet(newSocket(raw), t.door.enter(raw))
}

// fromHost is a connection that only has an address and can be closed.
type fromHost struct {
	net.Conn
	number int
	closed bool
}

func (c *fromHost) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(10, 0, byte(c.number>>8), byte(c.number)), Port: 5000}
}

func (c *fromHost) Close() error {
	c.closed = true
	return nil
}

func TestStrangersAtManyHostsDisplaceNoPeer(t *testing.T) {
	d := newDoor()
	d.recognise(leader, &fromHost{number: 1})
	d.recognise(leader, &fromHost{number: 2})
	former, present := &fromHost{number: 1}, &fromHost{number: 2}
	d.enter(former)
	d.enter(present)
	for i := range 4 * maxHandshakes {
		d.enter(&fromHost{number: 3 + i})
	}
	if present.closed || !former.closed {
		t.Fatalf("displaced: the peer's host %v, its former host %v", present.closed, former.closed)
	}
}
