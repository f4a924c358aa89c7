package udp

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/sys/bell"
)

type system struct {
	raw        syscall.RawConn
	ipv6       bool // it then sees IPv4 addresses in their mapped form
	readBuffer int
	bell       *bell.Bell // nil while Go watches the socket
}

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	size uint32
}

// envelope is what one mmsghdr points to.
type envelope struct {
	data    unix.Iovec
	control struct { // the local address
		unix.Cmsghdr
		info [24]byte // an in_pktinfo or an in6_pktinfo
	}
	name [unix.SizeofSockaddrInet6]byte
}

// call holds the arguments of one system call.
type call struct {
	headers   [BatchSize]mmsghdr
	envelopes [BatchSize]envelope
}

var calls = sync.Pool{New: func() any { return new(call) }}

func (s *Socket) prepare() (err error) {
	s.raw, err = s.conn.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = s.raw.Control(func(descriptor uintptr) {
		fd := int(descriptor)
		family, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
		s.ipv6 = family == unix.AF_INET6
		switch {
		case s.bound().IsValid(): // every datagram has that address
		case s.ipv6:
			optionErr = unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_RECVPKTINFO, 1)
		default:
			optionErr = unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_PKTINFO, 1)
		}
		// A router on a narrow IPv4 path then fragments a large datagram, and does not drop it.
		optionErr = errors.Join(optionErr, unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_OMIT))
		doubled, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		s.readBuffer = doubled / 2
	})
	return errors.Join(err, optionErr)
}

// bound returns the socket's only address, if it has only one.
func (s *Socket) bound() netip.Addr {
	if ip := s.address.Addr().Unmap(); !ip.IsUnspecified() {
		return ip.WithZone("")
	}
	return netip.Addr{}
}

// unwatch moves the socket to a descriptor that Go does not watch. If it cannot, that only costs time.
func (s *Socket) unwatch() {
	fd, err := -1, error(nil)
	if s.raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return
	}
	// Package os leaves a file alone if it blocks. No call here depends on that setting, which other processes share.
	_ = unix.SetNonblock(fd, false)
	file := os.NewFile(uintptr(fd), "udp")
	_ = unix.SetNonblock(fd, true)
	if s.bell, err = bell.New(fd); err != nil {
		file.Close()
		return
	}
	s.conn.Close()
	s.raw, _ = file.SyscallConn() // fails only without a file
	s.handle = belled{file, s.bell}
}

// belled is a socket that closes with its bell.
type belled struct {
	*os.File
	bell *bell.Bell
}

func (b belled) Close() error { return errors.Join(b.bell.Close(), b.File.Close()) }

// ReadBuffer returns the bytes that the system holds for Read, which net.core.rmem_max bounds.
func (s *Socket) ReadBuffer() int { return s.readBuffer }

// point aims the i-th header at its envelope and at data.
func (c *call) point(i int, data []byte) {
	e, h := &c.envelopes[i], &c.headers[i]
	*e = envelope{data: unix.Iovec{Base: unsafe.SliceData(data)}}
	e.data.SetLen(len(data))
	h.Msghdr = unix.Msghdr{Name: &e.name[0], Namelen: uint32(len(e.name)), Iov: &e.data, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&e.control))}
	h.SetControllen(int(unsafe.Sizeof(e.control)))
}

// move never blocks, but outlasts the 20 µs after which Go would wake another thread to take its core.
func move(trap, fd uintptr, headers []mmsghdr) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
		if errno != unix.EINTR {
			return int(n), errno
		}
	}
}

// Read implements Conn.
func (s *Socket) Read(batch []Datagram) (int, error) { return s.receive(batch, true) }

// Poll is Read without the wait: it returns 0 if nothing has come.
func (s *Socket) Poll(batch []Datagram) int {
	n, _ := s.receive(batch, false)
	return n
}

func (s *Socket) receive(batch []Datagram, wait bool) (n int, err error) {
	c := calls.Get().(*call)
	defer calls.Put(c)
	batch = batch[:min(len(batch), BatchSize)]
	for i, d := range batch {
		c.point(i, d.Data[:cap(d.Data)])
	}
	var errno syscall.Errno
	try := func(fd uintptr) (done bool) {
		n, errno = move(unix.SYS_RECVMMSG, fd, c.headers[:len(batch)])
		return errno != unix.EAGAIN || !wait
	}
	if wait && s.bell == nil {
		err = s.raw.Read(try)
	} else {
		err = s.persist(try, s.bell.Wait)
	}
	if err != nil {
		return 0, net.ErrClosed // nothing else makes those fail
	}
	if errno != 0 {
		return 0, os.NewSyscallError("recvmmsg", errno)
	}
	bound := s.bound()
	for i := range n {
		batch[i] = Datagram{c.envelopes[i].path(s.ipv6), batch[i].Data[:c.headers[i].size]}
		batch[i].Local = cmp.Or(bound, batch[i].Local)
	}
	return n, nil
}

// persist calls try until that is done, and wait between tries. It takes no lock, and fails only once the socket is closed.
func (s *Socket) persist(try func(fd uintptr) (done bool), wait func() error) (err error) {
	for done := false; err == nil; err = wait() {
		if err = s.raw.Control(func(fd uintptr) { done = try(fd) }); done || err != nil {
			break
		}
	}
	return err
}

func (e *envelope) path(ipv6 bool) Path {
	remote, local := netip.AddrFrom4([4]byte(e.name[4:])), netip.AddrFrom4([4]byte(e.control.info[4:]))
	if ipv6 {
		remote, local = netip.AddrFrom16([16]byte(e.name[8:])).Unmap(), netip.AddrFrom16([16]byte(e.control.info[:])).Unmap()
	}
	return Path{netip.AddrPortFrom(remote, binary.BigEndian.Uint16(e.name[2:])), local}
}

// address fills in the i-th envelope for sending.
func (c *call) address(i int, to Path, ipv6 bool) {
	e := &c.envelopes[i]
	binary.BigEndian.PutUint16(e.name[2:], to.Remote.Port())
	remote, local := to.Remote.Addr().As16(), to.Local.As16()
	if ipv6 {
		binary.NativeEndian.PutUint16(e.name[:], unix.AF_INET6)
		copy(e.name[8:], remote[:])
		e.control.Level, e.control.Type = unix.SOL_IPV6, unix.IPV6_PKTINFO
		e.control.SetLen(unix.CmsgLen(unix.SizeofInet6Pktinfo))
		copy(e.control.info[:], local[:])
	} else {
		binary.NativeEndian.PutUint16(e.name[:], unix.AF_INET)
		copy(e.name[4:], remote[12:])
		e.control.Level, e.control.Type = unix.SOL_IP, unix.IP_PKTINFO
		e.control.SetLen(unix.CmsgLen(unix.SizeofInet4Pktinfo))
		copy(e.control.info[4:], local[12:])
	}
	c.headers[i].SetControllen(int(e.control.Len))
	if !to.Local.IsValid() {
		c.headers[i].SetControllen(0)
	}
}

// Write implements Conn.
func (s *Socket) Write(batch []Datagram) {
	c := calls.Get().(*call)
	defer calls.Put(c)
	bound := s.bound()
	for group := range slices.Chunk(batch, BatchSize) {
		for i, d := range group {
			if d.Local == bound {
				d.Local = netip.Addr{}
			}
			c.point(i, d.Data)
			c.address(i, d.Path, s.ipv6)
		}
		s.send(c.headers[:len(group)])
	}
}

func (s *Socket) send(left []mmsghdr) {
	sendAll := func(fd uintptr) (done bool) {
		for len(left) > 0 {
			n, errno := move(unix.SYS_SENDMMSG, fd, left)
			if errno == unix.EAGAIN {
				return false
			}
			left = left[max(n, 1):] // any other error is the first datagram's alone
		}
		return true
	}
	_ = s.persist(sendAll, func() error { // what a closed socket leaves is lost
		time.Sleep(time.Millisecond) // the buffer is full, and holds more than that
		return nil
	})
}
