package access

import "sync/atomic"

// What things are charged, in bytes. Each is a little over what it holds at worst.
const (
	// CallCost covers a call's stack, buffers and answer, and a small body.
	CallCost = 24 << 10
	// MessageCost is for a message of the largest size, in a buffer that grew by
	// doubling, and what is made of it. A stream pays it when it opens.
	MessageCost = 160 << 10
	// FairBacklog is the unread answers that any stream may have.
	FairBacklog = 256 << 10
)

// The budgets that no setting changes, in bytes.
const (
	MaxMemory          = 8 << 30   // all callers together, on a machine that has twice as much
	minAnonymousMemory = 256 << 20 // all callers without a token
	minCallerMemory    = 1 << 20
)

// budgetFor returns the bytes for one caller that may have this much open.
func (g *Gate) budgetFor(calls, streams int) int64 {
	bytes := minCallerMemory + int64(calls)*CallCost + int64(streams)*(CallCost+MessageCost+FairBacklog)
	return min(bytes, g.Memory.limit.Load()*3/4)
}

// Budget counts the bytes that are held for a caller, or for a group of them.
// It is safe for concurrent use.
type Budget struct {
	held, limit atomic.Int64
	parent      *Budget // is charged too
}

// Charge counts bytes, and reports whether this budget and all above it are
// within their limits. Either way, they must be refunded.
func (b *Budget) Charge(bytes int64) (affordable bool) {
	affordable = true
	for ; b != nil; b = b.parent {
		held := b.held.Add(bytes)
		affordable = affordable && held <= b.limit.Load()
	}
	return affordable
}

// Refund undoes Charge or Take.
func (b *Budget) Refund(bytes int64) { b.Charge(-bytes) }

// Take is Charge, but leaves nothing to refund if it fails.
func (b *Budget) Take(bytes int64) bool {
	affordable := b.Charge(bytes)
	if !affordable {
		b.Refund(bytes)
	}
	return affordable
}

// Used returns the share of the limit that is held.
func (b *Budget) Used() float64 { return float64(b.held.Load()) / float64(b.limit.Load()) }
