package tcpopt

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	deferAccept  = unix.TCP_DEFER_ACCEPT
	quickAck     = unix.TCP_QUICKACK
	holdSegments = unix.TCP_CORK
	unsentLimit  = unix.TCP_NOTSENT_LOWAT
	giveUp       = unix.TCP_USER_TIMEOUT
	giveUpUnit   = time.Millisecond
)
