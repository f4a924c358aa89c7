//go:build !linux && !darwin

package tcpopt

import "time"

const (
	deferAccept, quickAck, holdSegments, unsentLimit, giveUp = lacking, lacking, lacking, lacking, lacking

	giveUpUnit = time.Second
)

func set(any, int, int) {}
