//go:build !linux

package udp

import "net/netip"

type system struct{}

func (s *Socket) prepare() error { return nil }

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

// Write implements Conn.
func (s *Socket) Write(batch []Datagram) {
	for _, d := range batch {
		_, _ = s.conn.WriteToUDPAddrPort(d.Data, d.Remote)
	}
}
