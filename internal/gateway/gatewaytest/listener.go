package gatewaytest

import (
	"context"
	"errors"
	"net"
	"sync"
)

var errRefused = &net.OpError{Op: "dial", Net: "tcp", Err: errors.New("connection refused")}

// Listener is a net.Listener in memory. Its connections have no buffer.
type Listener struct {
	address *net.TCPAddr
	waiting chan net.Conn
	closed  chan struct{}
	close   func()

	mu    sync.Mutex
	conns []net.Conn
}

// NewListener returns a listener that claims to be bound to an IP address. It opens no socket.
func NewListener(ip string) *Listener {
	l := &Listener{address: &net.TCPAddr{IP: net.ParseIP(ip), Port: 7400}, waiting: make(chan net.Conn), closed: make(chan struct{})}
	l.close = sync.OnceFunc(func() { close(l.closed) })
	return l
}

// Dial connects to the listener, claiming to come from an IP address.
func (l *Listener) Dial(ctx context.Context, from string) (net.Conn, error) {
	near, far := net.Pipe()
	l.mu.Lock()
	l.conns = append(l.conns, far)
	l.mu.Unlock()
	select {
	case l.waiting <- conn{far, &net.TCPAddr{IP: net.ParseIP(from), Port: 1}}:
		return near, nil
	case <-l.closed:
	case <-ctx.Done():
	}
	return nil, errRefused
}

type conn struct {
	net.Conn
	remote net.Addr
}

func (c conn) RemoteAddr() net.Addr { return c.remote }

// Accept waits for a Dial.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.waiting:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Addr returns the address that the listener claims.
func (l *Listener) Addr() net.Addr { return l.address }

// Close stops the listening.
func (l *Listener) Close() error {
	l.close()
	return nil
}

// Break also closes every connection.
func (l *Listener) Break() {
	l.close()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.conns {
		c.Close()
	}
}
