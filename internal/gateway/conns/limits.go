package conns

import (
	"time"

	"keelstone.example/keelstone/internal/gateway/access"
)

// Bounds on connections. docs/reference/api.md lists them for clients.
const (
	maxUnowned         = access.MaxConnections / 8 // connections that no token owns
	maxConnectionCalls = 1024                      // at once, on one HTTP/2 connection
	maxHeaderBytes     = 16 << 10
	maxFrameBytes      = 16 << 10 // the least that HTTP/2 allows
)

// What things are charged, in bytes, beside the costs in package access.
const (
	// HeaderCost is for each header, beyond its text.
	HeaderCost = 128

	// connectionCost covers a connection's stacks and buffers, and the first
	// FreeBytes of a TLS hello or of a request's headers.
	connectionCost = 48 << 10
	FreeBytes      = 1 << 10
	// unfinishedByteCost is for each further byte. Four can make a header, and
	// the map that holds them leaves as much again in garbage as it grows.
	unfinishedByteCost = 2 * HeaderCost / 4
	// maxOverdraft is what one connection may hold that no caller pays for.
	maxOverdraft = 4 << 20
)

// Times that do not depend on the length of a round.
const (
	ReadTimeout  = 10 * time.Second // for a TLS handshake, or a whole single call
	WriteTimeout = 10 * time.Second // for one message of a stream
	idleTimeout  = 2 * time.Minute  // for a connection with no call

	// A client that has said nothing for QuietAfter is pinged, and has vanished if
	// it still has not by VanishedAfter. The ping may queue behind a slow write.
	QuietAfter    = 5 * time.Second
	VanishedAfter = QuietAfter + WriteTimeout

	// A connection must have made a call by firstCallTimeout, and ends at
	// connectionLife. Answers in its last hour ask the client to open another.
	firstCallTimeout = 2 * ReadTimeout
	connectionLife   = 24 * time.Hour
	retireAfter      = connectionLife - time.Hour
)

// LongAgo is a deadline that ends reads and writes at once.
var LongAgo = time.Unix(1, 0)
