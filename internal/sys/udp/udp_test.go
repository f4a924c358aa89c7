package udp

import (
	"bytes"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"
)

func echo(s *Socket) {
	batch := NewBatch(100)
	for {
		n, err := s.Read(batch)
		if err != nil {
			return
		}
		// The system refuses port zero, which must not hold up the rest.
		refused := Datagram{Path{Remote: netip.AddrPortFrom(batch[0].Remote.Addr(), 0)}, []byte{1}}
		s.Write(append([]Datagram{refused}, batch[:n]...))
	}
}

// A connected socket hears only from the address that it asked.
func TestRepliesLeaveFromTheAddressAsked(t *testing.T) {
	cases := [][2]string{{"127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.1"}, {"[::1]:0", "::1"}, {":0", "::1"}}
	if runtime.GOOS == "linux" {
		cases = append(cases, [2]string{":0", "127.0.0.9"})
	}
	for _, c := range cases {
		t.Run(c[0]+" asked at "+c[1], func(t *testing.T) {
			s, err := Listen(c[0])
			if err != nil {
				t.Skip("this machine has no such address:", err)
			}
			defer s.Close()
			go echo(s)
			conn, err := net.Dial("udp", netip.AddrPortFrom(netip.MustParseAddr(c[1]), s.Address().Port()).String())
			if err != nil {
				t.Skip("this machine has no such address:", err)
			}
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
			for size := range 2 * BatchSize {
				_, _ = conn.Write(bytes.Repeat([]byte{byte(size)}, size))
			}
			for size := range 2 * BatchSize {
				got := make([]byte, 200)
				n, err := conn.Read(got)
				if err != nil || !bytes.Equal(got[:n], bytes.Repeat([]byte{byte(size)}, min(size, 100))) {
					t.Fatalf("datagram %d came back as %x, %v", size, got[:n], err)
				}
			}
		})
	}
}
