package conns

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Nothing else shows that a client has vanished while nothing is written to it.
func TestAStreamsSocketIsProbed(t *testing.T) {
	l, err := (&net.ListenConfig{KeepAlive: -1}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	far, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	near, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	(&Conn{socket: near}).Probe()
	raw, _ := near.(*net.TCPConn).SyscallConn()
	var on, idle int
	_ = raw.Control(func(fd uintptr) {
		on, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
		idle, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
	})
	if on == 0 || time.Duration(idle)*time.Second != QuietAfter {
		t.Errorf("probes are %d, after %d s", on, idle)
	}
}
