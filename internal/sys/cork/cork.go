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

	"keelstone.example/keelstone/internal/sys/tcpopt"
)

const (
	// hold is the longest that a write waits for others.
	hold = time.Millisecond
	// expectedHold takes its place while more is known to be coming.
	expectedHold = 20 * time.Millisecond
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
	// expected is how many bytes have been announced, and not yet sent.
	expected atomic.Int64
}

// New returns a connection that is not corked yet.
func New(conn net.Conn) *Conn {
	c := &Conn{Conn: conn, turn: make(chan struct{}, 1)}
	c.timer = time.AfterFunc(time.Hour, c.flush)
	c.timer.Stop() // until a write is held
	return c
}

// Cork holds every write from now on.
func (c *Conn) Cork() { c.corked.Store(true) }

// Expect announces that at least this many bytes are about to be written. They are sent together as soon as
// they have come. On a busy machine, the usual hold would end between an answer's headers and its body.
func (c *Conn) Expect(bytes int) { c.expected.Store(int64(bytes)) }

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
	expected := int(c.expected.Load())
	switch {
	case c.err != nil:
		return 0, c.err
	case len(b) > maxHeld:
		return c.Conn.Write(b)
	case c.held == nil:
		c.held = buffers.Get().(*[]byte)
		if expected > 0 {
			c.timer.Reset(expectedHold)
		} else {
			c.timer.Reset(hold)
		}
	}
	*c.held = append(*c.held, b...)
	if expected > 0 && len(*c.held) >= expected {
		c.timer.Stop()
		c.flushLocked()
	}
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
	c.expected.Store(0)
	_, c.err = c.Conn.Write(*c.held)
	if c.err != nil {
		c.Conn.Close()
	}
	*c.held = (*c.held)[:0]
	buffers.Put(c.held)
	c.held = nil
}

// Close sends what is held, in the packet that closes the connection, unless the peer has stopped reading.
func (c *Conn) Close() error {
	_ = c.SetWriteDeadline(time.Now().Add(closeWait)) // fails only if it is closed already
	c.lock()
	if c.held != nil {
		c.timer.Stop()
		tcpopt.SendWithClose(c.Conn)
		c.flushLocked()
	}
	c.unlock()
	return c.Conn.Close()
}
