package simhost

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// latency is the grain of the simulated network: what is sent arrives at the next multiple of it.
// With none, two nodes that answer each other at once would keep the clock still.
const latency = 250 * time.Microsecond

// inbox holds what has been sent to one socket. It has no bound, so a writer never waits.
// TLS and HTTP/2 hold mutexes while they write, and a wait there could stop the clock.
type inbox struct {
	owner    *program
	mu       sync.Mutex
	changed  sync.Cond
	alarm    *time.Timer // wakes readers at the next arrival, or at the deadline
	parcels  []parcel
	deadline time.Time
	closed   bool
}

// parcel is one write, or with err set, the end of them.
type parcel struct {
	data []byte
	from net.Addr
	err  error
	due  time.Time
}

func newInbox(owner *program) *inbox {
	b := &inbox{owner: owner}
	b.changed.L = &b.mu
	b.alarm = time.AfterFunc(0, func() { b.change(func() {}) })
	return b
}

func (b *inbox) change(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
	b.changed.Broadcast()
}

// put reports whether the socket was still open.
func (b *inbox) put(p parcel, delay time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		return false
	}
	p.due = time.Now().Add(delay).Truncate(latency).Add(latency)
	if b.parcels = append(b.parcels, p); len(b.parcels) == 1 {
		b.alarm.Reset(time.Until(p.due))
	}
	return true
}

// post is put for a datagram, which holds up no other while it travels.
func (b *inbox) post(p parcel, sender *program) bool {
	if delay := distance(sender, b.owner); delay > 0 {
		time.AfterFunc(delay, func() { b.put(p, 0) })
		return true
	}
	return b.put(p, 0)
}

// take waits for a parcel, and copies from it. What does not fit is left for the next call, unless it is a datagram's.
func (b *inbox) take(into []byte, datagram bool) (n int, from net.Addr, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; ; b.changed.Wait() {
		now, wake := time.Now(), b.deadline
		switch {
		case b.closed:
			return 0, nil, net.ErrClosed
		case !b.deadline.IsZero() && !now.Before(b.deadline):
			return 0, nil, os.ErrDeadlineExceeded
		case len(b.parcels) == 0:
		case !now.Before(b.parcels[0].due):
			return b.takeFirst(into, datagram)
		case wake.IsZero() || b.parcels[0].due.Before(wake):
			wake = b.parcels[0].due
		}
		if !wake.IsZero() {
			b.alarm.Reset(wake.Sub(now))
		}
	}
}

func (b *inbox) takeFirst(into []byte, datagram bool) (int, net.Addr, error) {
	p := &b.parcels[0]
	n, from, err := copy(into, p.data), p.from, p.err
	if p.data = p.data[n:]; datagram || len(p.data) == 0 && err == nil {
		*p, b.parcels = parcel{}, b.parcels[1:]
	}
	return n, from, err
}

func (b *inbox) close() { b.change(func() { b.closed, b.parcels = true, nil }) }

func (b *inbox) isClosed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.closed
}

// conn is one end of a TCP connection, or a UDP socket that was dialled.
type conn struct {
	local, remote net.Addr
	in            *inbox
	// send delivers a write, or reports why it cannot.
	send func(parcel) error
	// hangUp is called once, by Close.
	hangUp func()
}

// newPair returns the two ends of a TCP connection.
func newPair(a, b net.Addr, ownerA, ownerB *program) (*conn, *conn) {
	inA, inB := newInbox(ownerA), newInbox(ownerB)
	return newEnd(a, b, inA, inB), newEnd(b, a, inB, inA)
}

func newEnd(local, remote net.Addr, in, out *inbox) *conn {
	return &conn{
		local: local, remote: remote, in: in,
		send: func(p parcel) error {
			if !out.carry(p, in.owner) {
				return syscall.EPIPE
			}
			return nil
		},
		hangUp: sync.OnceFunc(func() { out.carry(parcel{err: io.EOF}, in.owner) }),
	}
}

func (c *conn) Read(p []byte) (int, error) {
	n, _, err := c.in.take(p, c.local.Network() == "udp")
	return n, c.explain("read", err)
}

func (c *conn) Write(p []byte) (int, error) {
	err := net.ErrClosed
	if !c.in.isClosed() {
		err = c.send(parcel{data: append([]byte(nil), p...), from: c.local})
	}
	if err != nil {
		return 0, c.explain("write", err)
	}
	return len(p), nil
}

// explain wraps an error as package net does. Clients tell by that whether anything was sent.
func (c *conn) explain(op string, err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // io.EOF is never wrapped
		return err
	}
	return &net.OpError{Op: op, Net: c.local.Network(), Source: c.local, Addr: c.remote, Err: err}
}

func (c *conn) Close() error {
	c.in.close()
	c.hangUp()
	return nil
}

func (c *conn) LocalAddr() net.Addr              { return c.local }
func (c *conn) RemoteAddr() net.Addr             { return c.remote }
func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.deadline = t })
	return nil
}
