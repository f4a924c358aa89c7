package client

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// lateBy is how much longer than it must an answer may take, beyond the way there
// and back. A gateway that answers within it is prompt.
const lateBy = 250 * time.Millisecond

// overdueAfter is how long a try may wait before it is worth asking another gateway.
func (s *shared) overdueAfter(r *request, roundTrip time.Duration) time.Duration {
	wait := lateBy + roundTrip
	if !r.lookup || s.sent.isUnsettled(r.id) { // a lookup waits for a spend that its gateway holds
		wait += s.network.RoundLength
	}
	return wait
}

// allowance bounds the extra tries that overdue answers cause, so that they cannot
// feed an overload. Only one that another gateway answers promptly is free, as
// that shows room to spare. It starts empty, or a crowd of new clients could
// double the load. It is safe for concurrent use.
type allowance struct{ credit atomic.Int32 }

const (
	// Each request that ends earns 1, so one in extraTryCost can have an extra try.
	extraTryCost = 32
	maxCredit    = 16 * extraTryCost
)

func (a *allowance) earn(amount int32) {
	if a.credit.Load() < maxCredit {
		a.credit.Add(amount)
	}
}

func (a *allowance) take() bool {
	if a.credit.Add(-extraTryCost) >= 0 {
		return true
	}
	a.credit.Add(extraTryCost)
	return false
}

// reward pays back an extra try that was answered promptly.
func (a *allowance) reward() { a.earn(extraTryCost) }

// maxBusyAnswers is how many busy gateways a request is sent to before it is refused.
const maxBusyAnswers = 2

// throttle holds back a share of the requests for a gateway that has said it is
// busy. Refusing a single call costs a gateway over half of what serving it does,
// so it gets through a flood only if most are refused before they are sent.
type throttle struct {
	mu      sync.Mutex
	refusal *pb.Failure // the gateway's latest
	// The share that was sent at that refusal had been halved this many times.
	halvings  float64
	refusedAt time.Time
	restUntil time.Time // nothing is sent before
}

const (
	halvingsPerRefusal = 0.5
	maxHalvings        = 6
	// Refusals this close count once: they were sent before the share was cut. A stream's
	// take longer to arrive, and cost the gateway less meanwhile.
	sameNews, sameNewsOnStream = 100 * time.Millisecond, 200 * time.Millisecond
	maxRest                    = 300 * time.Millisecond
	// throttleFor is how long after the last refusal everything is sent again.
	throttleFor = 2500 * time.Millisecond
)

// halvingsAt falls slowly at first, as the gateway was busy a moment ago. The caller holds mu.
func (t *throttle) halvingsAt(now time.Time) float64 {
	passed := min(float64(now.Sub(t.refusedAt))/float64(throttleFor), 1)
	return t.halvings * (1 - passed*passed)
}

func (t *throttle) noteBusy(r *request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	since := now.Sub(t.refusedAt)
	if since < sameNews || (r.streamed && since < sameNewsOnStream) {
		return
	}
	t.halvings, t.refusedAt = min(t.halvingsAt(now)+halvingsPerRefusal, maxHalvings), now
	t.refusal = &pb.Failure{
		Refusal: pb.Refusal_REFUSAL_OVERLOADED, GatewayBusy: true, Message: r.reason, RetryAfterMs: uint32(r.retryAfter.Milliseconds()),
	}
}

// rest stops all requests for as long as a call's refusal took. A late one shows a queue of
// unread calls, which would grow for a second or more while the share was being cut.
func (t *throttle) rest(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if until := time.Now().Add(min(took, maxRest)); until.After(t.restUntil) {
		t.restUntil = until
	}
}

// draw returns the refusal to give in the gateway's name, or nil if a request may be sent.
func (t *throttle) draw() *pb.Failure {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.refusal == nil {
		return nil
	}
	if now := time.Now(); !now.Before(t.restUntil) && rand.Float64() < math.Exp2(-t.halvingsAt(now)) {
		return nil
	}
	return t.refusal
}
