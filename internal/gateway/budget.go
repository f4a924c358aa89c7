package gateway

import "sync/atomic"

// What things are charged, in bytes. Each is a little over what it holds at worst.
const (
	// callCost covers a call's stack, buffers and answer, and a body of smallBody.
	callCost  = 24 << 10
	smallBody = 4 << 10
	// headerCost is for each header, beyond its text.
	headerCost = 128
	// messageCost is for a message of the largest size, in a buffer that grew by
	// doubling, and what is made of it. A stream pays it when it opens.
	messageCost = 160 << 10

	// connectionCost covers a connection's stacks and buffers, and the first
	// freeBytes of a TLS hello or of a request's headers.
	connectionCost = 48 << 10
	freeBytes      = 1 << 10
	// unfinishedByteCost is for each further byte. Four can make a header, and
	// the map that holds them leaves as much again in garbage as it grows.
	unfinishedByteCost = 2 * headerCost / 4
)

// The budgets that no setting changes, in bytes.
const (
	maxMemory          = 8 << 30   // all callers together
	minAnonymousMemory = 256 << 20 // all callers without a token
	minCallerMemory    = 1 << 20
	// maxOverdraft is what one connection may hold that no caller pays for.
	maxOverdraft = 4 << 20
)

// budget counts the bytes that are held for a caller, or for a group of them.
// It is safe for concurrent use.
type budget struct {
	held, limit atomic.Int64
	parent      *budget // is charged too
}

// charge counts bytes, and reports whether this budget and all above it are
// within their limits. Either way, they must be refunded.
func (b *budget) charge(bytes int64) (affordable bool) {
	affordable = true
	for ; b != nil; b = b.parent {
		held := b.held.Add(bytes)
		affordable = affordable && held <= b.limit.Load()
	}
	return affordable
}

// used returns the share of the limit that is held.
func (b *budget) used() float64 { return float64(b.held.Load()) / float64(b.limit.Load()) }

func (b *budget) refund(bytes int64) { b.charge(-bytes) }

// take is charge, but leaves nothing to refund if it fails.
func (b *budget) take(bytes int64) bool {
	affordable := b.charge(bytes)
	if !affordable {
		b.refund(bytes)
	}
	return affordable
}
