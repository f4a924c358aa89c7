// Package tcpopt sets the options of TCP that package net does not. Each function does
// nothing on a system that lacks its option, or for a connection that is not a socket.
package tcpopt

import (
	"net"
	"time"
)

// lacking stands for an option that this system does not have.
const lacking = -1

// AcceptOnData has the kernel keep a connection until its first bytes come, or for a
// second. Each that is accepted is then work at once, and wakes the server only once.
func AcceptOnData(l net.Listener) { set(l, deferAccept, 1) }

// DelayAcks lets acknowledgements wait up to 40 ms for a reply to carry them. Otherwise Linux
// acknowledges each of a connection's first segments with a packet of its own.
// The socket is a connection, or a listener, whose connections inherit this.
func DelayAcks(socket any) { set(socket, quickAck, 0) }

// SendWithClose holds back the last bytes written to conn, so that the packet
// which closes it carries them. Close it next.
func SendWithClose(conn net.Conn) { set(conn, holdSegments, 1) }

// GiveUpAfter has the kernel end a connection whose peer leaves bytes unacknowledged for that long.
func GiveUpAfter(conn net.Conn, wait time.Duration) { set(conn, giveUp, int(wait/giveUpUnit)) }

// LimitUnsent makes writes wait while the kernel holds so many bytes that it has yet to send.
// It would otherwise take megabytes, which hides a full link from the writer.
func LimitUnsent(conn net.Conn, bytes int) { set(conn, unsentLimit, bytes) }

// ResetOnClose says whether closing conn drops what its peer has yet to acknowledge.
func ResetOnClose(conn net.Conn, reset bool) {
	seconds := -1
	if reset {
		seconds = 0
	}
	if tcp, ok := conn.(interface{ SetLinger(seconds int) error }); ok {
		_ = tcp.SetLinger(seconds) // fails only once it is closed
	}
}
