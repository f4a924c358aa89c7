package cork

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheLastBytesShareAPacketWithTheClose(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	must(err)
	far, err := l.Accept()
	must(err)
	defer far.Close()
	raw, err := far.(*net.TCPConn).SyscallConn()
	must(err)
	segmentsIn := func() uint32 {
		var info *unix.TCPInfo
		must(raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }))
		must(err)
		return info.Segs_in
	}
	before := segmentsIn()

	c := New(near)
	c.held = new([]byte("goodbye")) // as after a write, but with no timer to race
	c.Close()
	got, err := io.ReadAll(far)
	must(err)
	if packets := segmentsIn() - before; string(got) != "goodbye" || packets != 1 {
		t.Fatalf("%q and the close came in %d packets", got, packets)
	}
}
