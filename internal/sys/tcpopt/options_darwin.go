package tcpopt

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	deferAccept, quickAck, holdSegments = lacking, lacking, lacking

	unsentLimit = unix.TCP_NOTSENT_LOWAT
	giveUp      = unix.TCP_RXT_CONNDROPTIME
	giveUpUnit  = time.Second
)
