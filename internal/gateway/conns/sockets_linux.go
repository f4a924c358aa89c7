package conns

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// The socket option that bounds how long TCP sends again, and its unit.
const (
	giveUpOption = unix.TCP_USER_TIMEOUT
	giveUpUnit   = time.Millisecond
)

// acceptOnHello has the kernel keep a connection until its first bytes come, or for a
// second. Each that is accepted is then work at once, and wakes the gateway only once.
func acceptOnHello(l net.Listener) { setOption(l, unix.TCP_DEFER_ACCEPT, 1) }
