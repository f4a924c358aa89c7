package rawio

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

type conn struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
	tryOnce func(fd uintptr) bool
}

// transfer is the read or the write that is under way. It is kept, with its step, so that none allocates.
type transfer struct {
	mu    sync.Mutex
	call  uintptr
	step  func(fd uintptr) (finished bool)
	data  []byte
	done  int
	errno syscall.Errno
}

// Wrap returns a connection that behaves as c does, deadlines included. If that is not TCP, it is c.
func Wrap(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	w := &conn{Conn: c}
	w.raw, _ = tcp.SyscallConn() // fails only for a zero TCPConn
	w.in.call, w.in.step = syscall.SYS_READ, w.in.try
	w.out.call, w.out.step = syscall.SYS_WRITE, w.out.try
	w.tryOnce = func(fd uintptr) bool {
		w.out.try(fd)
		return true
	}
	return w
}

// try reports false if the socket is not ready. Go then waits until it is, and calls again.
func (t *transfer) try(fd uintptr) bool {
	for t.done < len(t.data) {
		n, _, errno := syscall.RawSyscall(t.call, fd, uintptr(unsafe.Pointer(&t.data[t.done])), uintptr(len(t.data)-t.done))
		if errno == syscall.EAGAIN {
			return false
		}
		if errno == syscall.EINTR {
			continue
		}
		if t.errno = errno; errno != 0 {
			break
		}
		if t.done += int(n); t.call == syscall.SYS_READ {
			break
		}
	}
	return true
}

func (c *conn) run(t *transfer, operation string, whenReady func(func(uintptr) bool) error, p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.data, t.done, t.errno = p, 0, 0
	err := whenReady(t.step)
	t.data = nil
	if t.errno != 0 {
		err = &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, t.errno)}
	}
	return t.done, err
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.run(&c.in, "read", c.raw.Read, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) { return c.run(&c.out, "write", c.raw.Write, p) }

// TryWrite implements TryWriter.
func (c *conn) TryWrite(p []byte) int {
	n, _ := c.run(&c.out, "write", func(func(uintptr) bool) error { return c.raw.Write(c.tryOnce) }, p)
	return n
}
