// Package cork joins a connection's small writes.
//
// Go's HTTP/2 writes a call's headers and its body separately, at both ends.
// Each write is a system call and a packet, and wakes the peer for one more.
package cork

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// hold is the longest that a write waits for others.
	hold = time.Millisecond
	// maxHeld bounds the bytes that wait.
	maxHeld = 16 << 10
	// closeWait is how long Close tries to send them.
	closeWait = 100 * time.Millisecond
)

var buffers = sync.Pool{New: func() any { return new(make([]byte, 0, maxHeld)) }}

// Conn, once corked, holds each write back briefly. The error of a held write
// closes the connection, and is returned by the next. It is safe for concurrent use.
type Conn struct {
	net.Conn
	corked atomic.Bool

	// turn guards the rest, and is held while writing to Conn. It is not a mutex,
	// as a simulated clock stands still while anything waits for one of those.
	turn  chan struct{}
	held  *[]byte // nil if nothing is
	timer *time.Timer
	err   error
}

// New returns a connection that is not corked yet.
func New(conn net.Conn) *Conn {
	c := &Conn{Conn: conn, turn: make(chan struct{}, 1)}
	c.timer = time.AfterFunc(hold, c.flush)
	return c
}

// Cork holds every write from now on.
func (c *Conn) Cork() { c.corked.Store(true) }

func (c *Conn) lock()   { c.turn <- struct{}{} }
func (c *Conn) unlock() { <-c.turn }

func (c *Conn) Write(b []byte) (int, error) {
	if !c.corked.Load() {
		return c.Conn.Write(b)
	}
	c.lock()
	defer c.unlock()
	if c.held != nil && len(*c.held)+len(b) > maxHeld {
		c.flushLocked()
	}
	switch {
	case c.err != nil:
		return 0, c.err
	case len(b) > maxHeld:
		return c.Conn.Write(b)
	case c.held == nil:
		c.held = buffers.Get().(*[]byte)
		c.timer.Reset(hold)
	}
	*c.held = append(*c.held, b...)
	return len(b), nil
}

func (c *Conn) flush() {
	c.lock()
	defer c.unlock()
	c.flushLocked()
}

func (c *Conn) flushLocked() {
	if c.held == nil {
		return
	}
	_, c.err = c.Conn.Write(*c.held)
	if c.err != nil {
		c.Conn.Close()
	}
	*c.held = (*c.held)[:0]
	buffers.Put(c.held)
	c.held = nil
}

// Close sends what is held, unless the peer has stopped reading.
func (c *Conn) Close() error {
	_ = c.SetWriteDeadline(time.Now().Add(closeWait)) // fails only if it is closed already
	c.flush()
	return c.Conn.Close()
}
