// Package udp reads and writes datagrams in batches. On Linux a batch is one
// system call and allocates nothing, any number of goroutines send at once, and
// a reply leaves from the address that was asked, of however many the machine has.
// golang.org/x/net's batches hold the socket's write lock and allocate for each datagram.
package udp

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
)

// BatchSize is the most datagrams that one system call moves.
const BatchSize = 64

// WantedBuffer is what a socket asks for each way. The system may give less.
const WantedBuffer = 16 << 20

// Path is the two ends of a datagram.
type Path struct {
	Remote netip.AddrPort
	Local  netip.Addr // zero lets the system choose
}

// Datagram is a datagram and its path.
type Datagram struct {
	Path
	Data []byte
}

// NewBatch returns room for Read.
func NewBatch(datagramSize int) []Datagram {
	batch := make([]Datagram, BatchSize)
	for i := range batch {
		batch[i].Data = make([]byte, datagramSize)
	}
	return batch
}

// Conn is a socket. It is safe for concurrent use.
type Conn interface {
	// Read waits for datagrams, and returns how many came. Each is cut to the capacity of its Data.
	Read(batch []Datagram) (int, error)
	// Write sends datagrams. One that the system will not take is as good as lost.
	Write(batch []Datagram)
	Address() netip.AddrPort
	Close() error
}

// Socket is a Conn of the system's.
type Socket struct {
	conn    *net.UDPConn
	handle  handle // conn, unless Go no longer watches the socket
	address netip.AddrPort
	system
}

type handle interface {
	syscall.Conn
	io.Closer
}

// Listen opens a socket on an address such as ":7400".
func Listen(address string) (*Socket, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	return newSocket(conn)
}

// FromFile is Serve for a socket that another process has opened. It does not close file.
func FromFile(file *os.File) (*Socket, error) {
	conn, err := net.FilePacketConn(file)
	if err != nil {
		return nil, err
	}
	return forServer(newSocket(conn))
}

// forServer suits a socket to a reader that pauses between batches: what comes meanwhile wakes no thread.
func forServer(s *Socket, err error) (*Socket, error) {
	if err == nil {
		s.unwatch()
	}
	return s, err
}

// SyscallConn implements syscall.Conn.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return s.handle.SyscallConn() }

func newSocket(conn net.PacketConn) (*Socket, error) {
	s := &Socket{conn: conn.(*net.UDPConn)}
	s.handle, s.address = s.conn, s.conn.LocalAddr().(*net.UDPAddr).AddrPort()
	_, _ = s.conn.SetReadBuffer(WantedBuffer), s.conn.SetWriteBuffer(WantedBuffer) // smaller ones work
	if err := s.prepare(); err != nil {
		conn.Close()
		return nil, err
	}
	return s, nil
}

// Server is what a gateway needs of its socket.
type Server interface {
	Conn
	// ReadBuffer is the bytes that the system holds for it.
	ReadBuffer() int
}

// Serve is Listen for a gateway. It is a variable for the same reason as sockets.Listen.
var Serve = func(_ context.Context, address string) (Server, error) { return forServer(Listen(address)) }

// Address returns the address that the socket is bound to.
func (s *Socket) Address() netip.AddrPort { return s.address }

// Close makes Read fail.
func (s *Socket) Close() error { return s.handle.Close() }

// Watch calls arrived at once, and then whenever more datagrams may have come, until the socket
// is closed. arrived must Poll until it gets less than a full batch. It takes the place of Read, on a socket from Listen.
func (s *Socket) Watch(arrived func()) {
	if raw, err := s.conn.SyscallConn(); err == nil {
		_ = raw.Read(func(uintptr) (done bool) { arrived(); return false }) // fails once the socket is closed
	}
}
