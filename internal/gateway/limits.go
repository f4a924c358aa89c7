package gateway

import (
	"math"
	"time"

	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// Bounds on what a gateway holds. docs/api.md lists them for clients.
const (
	maxStrangers       = access.MaxConnections / 8 // connections that no token owns
	maxConnectionCalls = 1024                      // at once, on one HTTP/2 connection
	maxHeaderBytes     = 16 << 10
	maxHeaders         = 100
	maxFrameBytes      = 16 << 10 // the least that HTTP/2 allows
	maxLargeBodies     = 16       // being read for one caller
	maxFetches         = 256      // old rounds and consistency proofs being asked of replicas

	maxPending       = 1 << 21 // requests without a final answer
	maxStreamPending = 1 << 15

	// A stream is cut off when more than maxStreamBacklog bytes wait for its
	// client, or more than access.FairBacklog while all streams hold over maxBacklog.
	maxStreamBacklog = 64 << 20
	maxBacklog       = 512 << 20

	maxAnswerBatches = 1024 // waiting for a dispatcher; the transport then waits
)

// What things are charged, in bytes, beside the costs in package access.
const (
	// smallBody is the body that a call's cost covers.
	smallBody = 4 << 10
	// headerCost is for each header, beyond its text.
	headerCost = 128

	// connectionCost covers a connection's stacks and buffers, and the first
	// freeBytes of a TLS hello or of a request's headers.
	connectionCost = 48 << 10
	freeBytes      = 1 << 10
	// unfinishedByteCost is for each further byte. Four can make a header, and
	// the map that holds them leaves as much again in garbage as it grows.
	unfinishedByteCost = 2 * headerCost / 4
	// maxOverdraft is what one connection may hold that no caller pays for.
	maxOverdraft = 4 << 20
)

// Times that do not depend on the length of a round.
const (
	batchWait   = 2 * time.Millisecond // a request waits this long for batch-mates
	statusEvery = 250 * time.Millisecond

	heartbeatEvery     = time.Second // on a stream that is owed answers
	idleHeartbeatEvery = 25 * time.Second
	readTimeout        = 10 * time.Second // for a TLS handshake, or a whole single call
	writeTimeout       = 10 * time.Second // for one message of a stream
	idleTimeout        = 2 * time.Minute  // for a connection with no call

	// A client that has said nothing for quietAfter is pinged, and has vanished if
	// it still has not by vanishedAfter. The ping may queue behind a slow write.
	quietAfter    = 5 * time.Second
	vanishedAfter = quietAfter + writeTimeout

	// A connection must have made a call by firstCallTimeout, and ends at
	// connectionLife. Answers in its last hour ask the client to open another.
	firstCallTimeout = 2 * readTimeout
	connectionLife   = 24 * time.Hour
	retireAfter      = connectionLife - time.Hour
)

// instant is a reading of clock.
type instant = dispatch.Instant

const (
	never   = instant(math.MaxInt64)
	already = instant(math.MinInt64)
)

var processStart = time.Now()

// clock is never zero, which leaves zero to mean "not yet".
func clock() instant { return time.Since(processStart) + 1 }
