package conns

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// The socket option that bounds how long TCP sends again, and its unit.
const (
	giveUpOption = unix.TCP_RXT_CONNDROPTIME
	giveUpUnit   = time.Second
)

// acceptOnHello needs an option that this system lacks.
func acceptOnHello(net.Listener) {}
