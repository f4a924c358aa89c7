// Package paced makes many connections that each carry a little cheaper to read.
//
// Go wakes a thread for a message the moment it arrives, and after reading it tries
// again, to find nothing. Unless every core is busy, that costs more than the message.
// Paced connections are instead looked at together, once an interval, and each is
// read only if it has something. After an interval with nothing, the next message
// is read at once. While their reader has no use for messages, they are left to gather
// in the kernel, so that one read takes several. Only Linux does this; elsewhere Pace does nothing.
package paced

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/sys/runqueue"
)

const (
	// interval is the longest that pacing delays a write, or a read that is wanted.
	interval = 2 * time.Millisecond
	// readTime is allowed for reading all that has gathered.
	readTime = 3 * time.Millisecond
)

// Group is connections that are read together. Once one is paced, it lasts as long as the process.
type Group struct {
	// Unwanted, if set, returns how long it is until anything that is read could be used.
	Unwanted func() time.Duration

	start   sync.Once
	pollers pollers
	readers runqueue.Queue
}

// Wait returns how long the oldest connection with something to read has waited to be served.
func (g *Group) Wait() time.Duration { return g.readers.Wait() }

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
	group   *Group
	paced   atomic.Pointer[socket]
	closing sync.Mutex // so that Close cannot miss the socket that Pace is making
}

// New returns a connection that is not paced yet.
func (g *Group) New(conn net.Conn) *Conn { return &Conn{Conn: conn, group: g} }

// Pace paces the connection from now on, if it is TCP and the system has room.
// No read or write may be under way, and no deadline set.
func (c *Conn) Pace() {
	c.closing.Lock()
	defer c.closing.Unlock()
	tcp, ok := c.Conn.(*net.TCPConn)
	if !ok {
		return
	}
	s, err := newSocket(tcp, c.group)
	if err != nil {
		return
	}
	c.paced.Store(s)
	tcp.Close() // s has a descriptor of its own, which Go does not watch
}

// Serve calls read, which is to read the connection once, until that fails. No goroutine waits on a paced
// connection meanwhile. When that has nothing, Read gives a temporary error, which read must return as it
// is. It is then called again, by another goroutine and with woken set, once there may be more.
// A read deadline ends the wait only if it is set to a time that has passed. Nothing may read the connection afterwards.
// uses are the objects that read needs, for a [prefetch.Set].
func (c *Conn) Serve(read func(woken bool) error, uses ...any) error {
	if s := c.paced.Load(); s != nil {
		return s.serve(&c.group.readers, read, append(uses, c, read))
	}
	for {
		if err := read(false); err != nil {
			return err
		}
	}
}

// WritesWith returns the objects that Write needs, for a [prefetch.Set].
func (c *Conn) WritesWith() []any {
	if s := c.paced.Load(); s != nil {
		return []any{c, s}
	}
	return nil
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
