package machine

import (
	"math"
	"sync"
	"time"
)

// throttle holds back a share of the requests for a gateway that has said it is
// busy. Refusing a single call costs a gateway over half of what serving it does,
// so it gets through a flood only if most are refused before they are sent.
type throttle struct {
	mu sync.Mutex
	// The share that was sent at the latest refusal had been halved this many times.
	halvings   float64
	refusedAt  Time
	retryAfter time.Duration
	restUntil  Time // nothing is sent before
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
func (t *throttle) halvingsAt(now Time) float64 {
	passed := min(float64(now-t.refusedAt)/float64(throttleFor), 1)
	return t.halvings * (1 - passed*passed)
}

// noteBusy takes the refusal of a try.
func (t *throttle) noteBusy(now Time, refused *try, retryAfter time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if refused.carrier == HTTPS && refused.stage != opening {
		// A late refusal shows a queue of unread calls, which would grow for a second or
		// more while the share was being cut. So all stop for as long as it took.
		t.restUntil = max(t.restUntil, now+min(now-refused.sentAt, maxRest))
	}
	since := now - t.refusedAt
	if t.halvings > 0 && (since < sameNews || refused.carrier == Stream && since < sameNewsOnStream) {
		return
	}
	t.halvings, t.refusedAt, t.retryAfter = min(t.halvingsAt(now)+halvingsPerRefusal, maxHalvings), now, retryAfter
}

// holds reports whether a request is to be held back, and the wait that the gateway last asked for.
func (t *throttle) holds(now Time, random func() float64) (held bool, retryAfter time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	halvings := t.halvingsAt(now)
	return now < t.restUntil || halvings > 0 && random() >= math.Exp2(-halvings), t.retryAfter
}
