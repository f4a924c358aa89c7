//go:build !faults

// Package fault lets tests make a node lie, stall or die at a named point.
// Without the faults build tag every function here is a constant, so a normal
// binary holds none of it.
package fault

import (
	"net"
	"net/http"
	"time"

	"keelstone.example/keelstone/internal/sys/udp"
)

// Enabled reports whether this binary has fault controls.
const Enabled = false

// Point kills the process if the named fault is set.
func Point(string) {}

// Active reports whether the named fault is set, and uses up one of its times.
func Active(string) bool { return false }

// Delay returns the duration of the named fault, or zero if it is not set.
func Delay(string) time.Duration { return 0 }

// Link makes a connection obey the controls link.slow and link.narrow.
func Link(conn net.Conn) net.Conn { return conn }

// PeerLink is Link for a connection with another node, which may be in another site.
func PeerLink(conn net.Conn, _ func() bool) net.Conn { return conn }

// Hinders reports whether a control would hold up the next write to a connection from Link or PeerLink.
func Hinders(net.Conn) bool { return false }

// Datagrams is Link for a UDP socket.
func Datagrams(conn udp.Conn) udp.Conn { return conn }

// Handler serves the controls.
func Handler() http.Handler { return http.NotFoundHandler() }
