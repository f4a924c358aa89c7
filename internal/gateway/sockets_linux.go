package gateway

import (
	"time"

	"golang.org/x/sys/unix"
)

// The socket option that bounds how long TCP sends again, and its unit.
const (
	giveUpOption = unix.TCP_USER_TIMEOUT
	giveUpUnit   = time.Millisecond
)
