package machine

import (
	"math"
	"sync"
	"time"
)

// throttle holds back a share of the requests for a gateway that has said it is busy. Refusing a single call costs
// a gateway over half of what serving it does, so it gets through a flood only if most are refused before they are sent.
//
// Refusals must pay for each request that is held back, so that a gateway which is busy for a moment loses
// at most as many again. One that keeps refusing would refuse those too, so the price doubles each sameNews.
type throttle struct {
	mu sync.Mutex
	// The share that was sent at cutAt had been halved this many times.
	halvings float64
	// Refusals have come since busyFrom, with no gap of throttleFor.
	busyFrom, cutAt Time
	// paid is how many more requests may be held back.
	paid       float64
	retryAfter time.Duration
	restUntil  Time // nothing is sent before
}

const (
	halvingsPerCut, maxHalvings = 0.5, 6
	// Refusals this close cut the share once: they were sent before it was cut.
	sameNews = 150 * time.Millisecond
	// throttleFor is how long after the last cut everything is sent again. A gateway
	// in a surge may refuse only once a round, as its proofs come.
	throttleFor = 2000 * time.Millisecond
)

// halvingsAt falls slowly at first, as the gateway was busy a moment ago. The caller holds mu.
func (t *throttle) halvingsAt(now Time) float64 {
	passed := min(float64(now-t.cutAt)/float64(throttleFor), 1)
	return t.halvings * (1 - passed*passed)
}

// noteBusy takes the refusal of a try.
func (t *throttle) noteBusy(now Time, refused *try, retryAfter time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if refused.carrier == HTTPS && refused.stage != opening {
		// A late refusal shows a queue of unread calls, which would grow for a second or
		// more while the share was being cut. So all stop for as long as it took.
		t.restUntil = max(t.restUntil, now+min(now-refused.sentAt, 2*sameNews))
	}
	halvings := t.halvingsAt(now)
	if halvings == 0 {
		t.busyFrom, t.paid = now, 0
	}
	t.paid += math.Exp2(float64(min((now-t.busyFrom)/sameNews, maxHalvings)))
	if halvings == 0 || now-t.cutAt >= sameNews {
		t.halvings, t.cutAt, t.retryAfter = min(halvings+halvingsPerCut, maxHalvings), now, retryAfter
	}
}

// holds reports whether a request is to be held back, and the wait that the gateway last asked for.
func (t *throttle) holds(now Time, random func() float64) (held bool, retryAfter time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	halvings := t.halvingsAt(now)
	held = t.paid > 0 && (now < t.restUntil || halvings > 0 && random() >= math.Exp2(-halvings))
	if held {
		t.paid--
	}
	return held, t.retryAfter
}
