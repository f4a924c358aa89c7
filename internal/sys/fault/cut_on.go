//go:build faults

package fault

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// mendedWithin is how soon traffic flows again once a cut has ended.
const mendedWithin = 50 * time.Millisecond

// cutConn is a connection whose cable can be pulled. As under TCP, no byte is lost and
// neither end is told: reads and writes wait for the cable or their deadline, and so does a close.
type cutConn struct {
	net.Conn
	isCut           func() bool
	readBy, writeBy atomic.Pointer[time.Time]
	closed          atomic.Bool
	early           []byte // what a read got after the cut began
}

func cuttable(conn net.Conn, isCut func() bool) *cutConn { return &cutConn{Conn: conn, isCut: isCut} }

func (c *cutConn) awaitMending(deadline *atomic.Pointer[time.Time]) error {
	for ; c.isCut(); time.Sleep(mendedWithin) {
		if c.closed.Load() {
			return net.ErrClosed
		}
		if by := deadline.Load(); by != nil && !by.IsZero() && time.Now().After(*by) {
			return os.ErrDeadlineExceeded
		}
	}
	return nil
}

func (c *cutConn) Read(p []byte) (int, error) {
	if len(c.early) == 0 {
		n, err := c.Conn.Read(p)
		if !c.isCut() {
			return n, err
		}
		c.early = append(c.early, p[:n]...)
	}
	if err := c.awaitMending(&c.readBy); err != nil {
		return 0, err
	}
	if len(c.early) == 0 {
		return c.Conn.Read(p) // for its error
	}
	n := copy(p, c.early)
	c.early = c.early[n:]
	return n, nil
}

func (c *cutConn) Write(p []byte) (int, error) {
	if err := c.awaitMending(&c.writeBy); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *cutConn) Close() error {
	if !c.isCut() {
		return c.Conn.Close()
	}
	if !c.closed.Swap(true) {
		go func() {
			for c.isCut() {
				time.Sleep(mendedWithin)
			}
			c.Conn.Close()
		}()
	}
	return c.Conn.SetDeadline(time.Now())
}

func (c *cutConn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *cutConn) SetReadDeadline(t time.Time) error {
	c.readBy.Store(&t)
	return c.Conn.SetReadDeadline(t)
}

func (c *cutConn) SetWriteDeadline(t time.Time) error {
	c.writeBy.Store(&t)
	return c.Conn.SetWriteDeadline(t)
}

// SyscallConn lets a gateway peek at the socket.
func (c *cutConn) SyscallConn() (syscall.RawConn, error) {
	socket, ok := c.Conn.(syscall.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	return socket.SyscallConn()
}
