package gateway

import (
	"math"
	"time"

	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// Bounds on what a gateway holds. docs/api.md lists them for clients.
const (
	maxConnections      = 1 << 16
	maxTokenConnections = maxConnections / 4 // beyond those of its streams
	maxStrangers        = maxConnections / 8 // connections that no token owns
	maxConnectionCalls  = 1024               // at once, on one HTTP/2 connection
	maxHeaderBytes      = 16 << 10
	maxHeaders          = 100
	maxFrameBytes       = 16 << 10 // the least that HTTP/2 allows
	maxStreams          = 1 << 15  // of every kind
	maxAudits           = 8
	maxTokenAudits      = 2
	maxLargeBodies      = 16  // being read for one caller
	maxFetches          = 256 // old rounds and consistency proofs being asked of replicas

	maxPending       = 1 << 21 // requests without a final answer
	maxStreamPending = 1 << 15

	// A stream is cut off when more than maxStreamBacklog bytes wait for its
	// client, or more than fairBacklog while all streams hold over maxBacklog.
	maxStreamBacklog = 64 << 20
	fairBacklog      = 256 << 10
	maxBacklog       = 512 << 20

	maxAnswerBatches = 1024 // waiting for a dispatcher; the transport then waits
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
