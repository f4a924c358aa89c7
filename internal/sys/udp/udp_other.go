//go:build !linux

package udp

import (
	"net/netip"
	"syscall"
)

type system struct{}

func (s *Socket) prepare() error { return nil }

func (s *Socket) unwatch() {}

// ReadBuffer returns the bytes that the system holds for Read, as far as is known.
func (s *Socket) ReadBuffer() int { return WantedBuffer }

// Read implements Conn.
func (s *Socket) Read(batch []Datagram) (int, error) {
	buffer := batch[0].Data[:cap(batch[0].Data)]
	n, from, err := s.conn.ReadFromUDPAddrPort(buffer)
	if err != nil {
		return 0, err
	}
	batch[0] = Datagram{Path{Remote: netip.AddrPortFrom(from.Addr().Unmap(), from.Port())}, buffer[:n]}
	return 1, nil
}

// Poll is Read without the wait: it returns 0 if nothing has come. It does not say who sent them.
func (s *Socket) Poll(batch []Datagram) (n int) {
	raw, err := s.conn.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) { // fails once the socket is closed
		for ; n < len(batch); n++ {
			buffer := batch[n].Data[:cap(batch[n].Data)]
			size, err := syscall.Read(int(fd), buffer)
			if err != nil {
				return
			}
			batch[n] = Datagram{Data: buffer[:size]}
		}
	})
	return n
}

// Write implements Conn.
func (s *Socket) Write(batch []Datagram) {
	for _, d := range batch {
		_, _ = s.conn.WriteToUDPAddrPort(d.Data, d.Remote)
	}
}
