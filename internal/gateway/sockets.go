package gateway

import (
	"net"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/gateway/access"
)

// connectionRoom is how many clients' sockets the process can hold, and still
// reach other nodes. Out of descriptors, it could not accept anyone.
func connectionRoom() int {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // fails only for an unknown resource
	// The peers' connections, the strangers at their port, and the admin port's.
	const othersNeed = 2048
	kept := max(files.Cur/8, min(files.Cur/2, othersNeed))
	return int(min(files.Cur-kept, access.MaxConnections))
}

// dropIfVanished has the kernel end a connection whose client has not
// acknowledged what was sent for vanishedAfter. WebSockets and HTTP/2 have pings
// for that, but a stream over HTTP/1.1 has nothing else.
func dropIfVanished(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return // it is closed already
	}
	_ = socket.Control(func(fd uintptr) {
		// Only Multipath TCP lacks the option, and it has the other deadlines.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, giveUpOption, int(vanishedAfter/giveUpUnit))
	})
}
