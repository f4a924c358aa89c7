//go:build linux || darwin

package tcpopt

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// set sets an option if it can. Only Multipath TCP and closed sockets refuse these.
func set(socket any, option, value int) {
	tcp, ok := socket.(syscall.Conn)
	if !ok || option == lacking {
		return
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
}
