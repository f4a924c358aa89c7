package conns

import (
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
