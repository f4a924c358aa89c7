package paced

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/sys/runqueue"
)

// socket is a TCP connection that the poller watches in Go's place.
type socket struct {
	// mu is shared during each system call, so that none meets a reused descriptor.
	mu sync.RWMutex
	fd int // closedFD once it is closed

	in, out direction
	pollers pollers
}

const closedFD = -1

// direction is the reading or the writing of a socket.
type direction struct {
	// news holds a token if the socket may have become ready, been closed or got a new deadline.
	news     chan struct{}
	deadline atomic.Pointer[time.Time] // nil if there is none
	// hungUp is set once the poller has seen the connection end. A read that stops
	// short then no longer means that the next would find nothing.
	hungUp atomic.Bool

	turn    sync.Mutex // held for a whole Read or Write
	stalled bool       // another try is of no use before there is news
	// While it is served, news wakes task, and a read does not wait for that.
	served bool
	task   *runqueue.Task // nil for writing
}

func newSocket(tcp *net.TCPConn, g *Group) (*socket, error) {
	g.start.Do(g.startPollers)
	raw, err := tcp.SyscallConn()
	if g.pollers.err != nil || err != nil {
		return nil, errors.Join(g.pollers.err, err)
	}
	s := &socket{pollers: g.pollers}
	s.in.news, s.out.news = make(chan struct{}, 1), make(chan struct{}, 1)
	s.in.task = new(runqueue.Task)
	var copyErr error
	err = raw.Control(func(fd uintptr) { s.fd, copyErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil || copyErr != nil {
		return nil, errors.Join(err, copyErr)
	}
	err = errors.Join(s.pollers.in.add(s.fd, &s.in), s.pollers.out.add(s.fd, &s.out))
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// errNothingYet is temporary, so TLS keeps what it has of a record.
var errNothingYet = describe("read", unix.EAGAIN)

func (s *socket) serve(readers *runqueue.Queue, read func(woken bool) error, uses []any) error {
	ended := make(chan error, 1)
	s.in.served = true
	s.in.task.Uses.Add(append(uses, s)...)
	readers.Start(s.in.task, func() {
		if !s.in.served {
			return
		}
		s.in.stalled = false
		err := read(true)
		for err == nil {
			err = read(false)
		}
		if !errors.Is(err, errNothingYet) {
			s.in.served = false
			ended <- err
		}
	})
	return <-ended
}

func (s *socket) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	s.in.turn.Lock()
	defer s.in.turn.Unlock()
	n, err := s.transfer(&s.in, unix.SYS_READ, p)
	if s.in.stalled {
		return 0, errNothingYet
	}
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	s.in.stalled = err == nil && n < len(p) && !s.in.hungUp.Load()
	return n, describe("read", err)
}

func (s *socket) Write(p []byte) (written int, err error) {
	s.out.turn.Lock()
	defer s.out.turn.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = s.transfer(&s.out, unix.SYS_WRITE, p[written:])
		written += n
	}
	return written, describe("write", err)
}

// describe gives an error the form that package net does.
func describe(operation string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Err: err}
}

// transfer makes a system call, and again after each piece of news while that would block.
func (s *socket) transfer(d *direction, call uintptr, p []byte) (int, error) {
	for {
		if d.stalled && d.served {
			return 0, unix.EAGAIN
		}
		if d.stalled {
			d.awaitNews()
			d.stalled = false
		}
		if deadline := d.deadline.Load(); deadline != nil && time.Until(*deadline) <= 0 {
			return 0, os.ErrDeadlineExceeded
		}
		n, err := s.try(call, p)
		if !errors.Is(err, unix.EAGAIN) {
			return n, err
		}
		d.stalled = true
	}
}

// try never blocks, so the scheduler need not be told of it.
func (s *socket) try(call uintptr, p []byte) (int, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd == closedFD {
		return 0, net.ErrClosed
	}
	n, _, errno := unix.RawSyscall(call, uintptr(s.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// awaitNews waits no later than the deadline.
func (d *direction) awaitNews() {
	deadline := d.deadline.Load()
	if deadline == nil {
		<-d.news
		return
	}
	select {
	case <-d.news:
	case <-time.After(time.Until(*deadline)):
	}
}

func (d *direction) tell() {
	if d.task != nil && d.task.Wake() {
		return
	}
	select {
	case d.news <- struct{}{}:
	default:
	}
}

func (d *direction) setDeadline(t time.Time) error {
	if t.IsZero() {
		d.deadline.Store(nil) // whoever waits for the old one will wait again
		return nil
	}
	d.deadline.Store(new(t))
	d.tell()
	return nil
}

func (s *socket) SetReadDeadline(t time.Time) error  { return s.in.setDeadline(t) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.out.setDeadline(t) }

func (s *socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd == closedFD {
		return describe("close", net.ErrClosed)
	}
	s.pollers.in.remove(s.fd)
	s.pollers.out.remove(s.fd)
	err := unix.Close(s.fd)
	s.fd = closedFD
	s.in.hungUp.Store(true)
	s.in.tell()
	s.out.tell()
	return describe("close", err)
}
