// Package paced makes many connections that each carry a little cheaper to read.
//
// Go wakes a thread for a message the moment it arrives, and after reading it tries
// again, to find nothing. Unless every core is busy, that costs more than the message.
// Paced connections are instead looked at together, once an interval, and each is
// read only if it has something. After an interval with nothing, the next message
// is read at once. Only Linux does this; elsewhere Pace does nothing.
package paced

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// interval is the longest that pacing delays a read.
const interval = 2 * time.Millisecond

// stream is the part of a connection that Pace replaces.
type stream interface {
	Read(p []byte) (int, error)
	Write(p []byte) (int, error)
	Close() error
	SetReadDeadline(t time.Time) error
	SetWriteDeadline(t time.Time) error
}

// Conn is an ordinary connection until Pace is called.
type Conn struct {
	net.Conn
	paced   atomic.Pointer[socket]
	closing sync.Mutex // so that Close cannot miss the socket that Pace is making
}

// New returns a connection that is not paced yet.
func New(conn net.Conn) *Conn { return &Conn{Conn: conn} }

// Pace paces the connection from now on, if it is TCP and the system has room.
// No read or write may be under way, and no deadline set.
func (c *Conn) Pace() {
	c.closing.Lock()
	defer c.closing.Unlock()
	tcp, ok := c.Conn.(*net.TCPConn)
	if !ok {
		return
	}
	s, err := newSocket(tcp)
	if err != nil {
		return
	}
	c.paced.Store(s)
	tcp.Close() // s has a descriptor of its own, which Go does not watch
}

// SyscallConn lets a gateway peek at a socket that is not paced yet.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	socket, ok := c.Conn.(syscall.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	return socket.SyscallConn()
}

func (c *Conn) stream() stream {
	if s := c.paced.Load(); s != nil {
		return s
	}
	return c.Conn
}

func (c *Conn) Read(p []byte) (int, error)  { return c.stream().Read(p) }
func (c *Conn) Write(p []byte) (int, error) { return c.stream().Write(p) }

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.closing.Lock()
	defer c.closing.Unlock()
	return c.stream().Close()
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.stream().SetReadDeadline(t) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.stream().SetWriteDeadline(t) }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	if err := c.SetReadDeadline(t); err != nil {
		return err
	}
	return c.SetWriteDeadline(t)
}
