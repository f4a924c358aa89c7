package conns

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/gateway/access"
)

// connectionRoom is how many clients' sockets the process can hold, and still
// reach other nodes. Out of descriptors, it could not accept anyone.
func connectionRoom() int {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // fails only for an unknown resource
	// The peers' connections, the unowned at their port, and the admin port's.
	const othersNeed = 2048
	kept := max(files.Cur/8, min(files.Cur/2, othersNeed))
	return int(min(files.Cur-kept, access.MaxConnections))
}

// dropIfVanished has the kernel end a connection whose client has not
// acknowledged what was sent for VanishedAfter. WebSockets and HTTP/2 have pings
// for that, but a stream over HTTP/1.1 has nothing else.
func dropIfVanished(conn net.Conn) {
	setOption(conn, giveUpOption, int(VanishedAfter/giveUpUnit))
}

// setOption sets an option of TCP's, if it can. Only Multipath TCP and closed sockets refuse these.
func setOption(socket any, option, value int) {
	tcp, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
}
