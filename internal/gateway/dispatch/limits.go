package dispatch

import (
	"math"
	"time"

	"keelstone.example/keelstone/internal/gateway/fresh"
	"keelstone.example/keelstone/internal/gateway/netview"
)

const (
	// How far one dispatcher may run ahead of one shard's answers. The proofs
	// for all their lookups fit a replica's queue to the gateway.
	spendWindow  = 1 << 14
	lookupWindow = 1 << 13
	owedWindow   = 1 << 12

	// maxLookupBatch is small enough that a burst of lookups is shared among the replicas.
	maxLookupBatch = 512
)

// Times that do not depend on the length of a round.
const (
	// maxQueueWait is the wait for a window beyond which new requests are refused.
	// A frozen leader is found out before then.
	maxQueueWait = netview.DownAfter
	// overloadQueueWait takes its place from the first such refusal, until they stop.
	overloadQueueWait = 100 * time.Millisecond
	// electionWait is how long spends are held for a shard that has no leader.
	electionWait = 4 * time.Second
	// A try is lost once its shard has served a request that much younger, or none for that long.
	resendAfter = 2 * time.Second
	// abandonedAfter is how long an accepted spend stays in flight for a client that has left, and may poll.
	abandonedAfter = 2 * time.Second
	// expiryWait is how long a proof is waited for past the spend's deadline, once a replica could give it.
	expiryWait = 750 * time.Millisecond
	// standstillWait takes its place at a shard that has no leader and applies no rounds. It allows for one election.
	standstillWait = 1200 * time.Millisecond
)

// Timing holds the times that grow with the length of a round.
type Timing struct {
	// PollWait is how long a lookup waits for the proof of a spend that it has joined.
	PollWait time.Duration
	// How long a request may stay pending.
	LookupLife, UnacceptedLife, AcceptedLife time.Duration
	// How long an answer may wait to share a write with others on a busy stream.
	BriefHold, LongHold time.Duration
	// BusyBatchWait is how long a request may wait to share a message, at a busy gateway.
	BusyBatchWait time.Duration
}

// TimingFor returns the times for rounds of this length.
func TimingFor(round time.Duration) Timing {
	return Timing{
		PollWait:       min(round+250*time.Millisecond, 1250*time.Millisecond),
		LookupLife:     electionWait + round,
		UnacceptedLife: max(10*time.Second, 3*round),
		AcceptedLife:   max(30*time.Second, 15*round),
		BriefHold:      min(round/20, 50*time.Millisecond),
		LongHold:       min(round/5, 200*time.Millisecond),
		BusyBatchWait:  min(round/10, fresh.PollEvery),
	}
}

// Instant is a time on the host's monotonic clock.
type Instant = netview.Instant

const (
	never   = Instant(math.MaxInt64)
	noRound = math.MaxUint64
)
