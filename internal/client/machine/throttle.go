package machine

import (
	"math"
	"sync"
	"time"
)

// throttle holds back requests from a gateway that has said it is busy. Refusing a single call costs a gateway
// over half of what serving it does, so it gets through a flood only if most are refused before they are sent.
//
// A refusal shows that the gateway has no room for more than the tries that are still open there. So that
// many become a window, and each answer makes room for one more request. A share or a rate would be cut to
// nothing while the gateway worked off its queue, and then leave it idle. journal/windows.md has the figures.
//
// Refusals must pay for each request that is held back, so that a gateway which is busy for a moment loses
// at most half as many again. One that keeps refusing would refuse those too, so the price doubles each priceEvery.
// It doubles too for a call that is refused that late, which shows a queue of unread calls.
type throttle struct {
	mu           sync.Mutex
	open, window int
	// Refusals have come since busyFrom, with no gap of busyFor. busyUntil is that long after the latest.
	busyFrom, busyUntil Time
	// paid is how many more requests may be held back, in halves.
	paid       int
	retryAfter time.Duration
}

const (
	priceEvery, maxDoublings = 150 * time.Millisecond, 7
	// busyFor is longer than a round, as a gateway in a surge may refuse only once in each. In that time
	// without a refusal the window doubles. It grows by one in each second too. An empty one, which could not double, rises to one.
	busyFor = 2 * time.Second
)

// count takes a try that has opened, or closed.
func (t *throttle) count(change int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open += change
}

// noteBusy takes the refusal of a try, once that has closed.
func (t *throttle) noteBusy(now Time, refused *try, retryAfter time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now >= t.busyUntil {
		t.busyFrom, t.paid = now, 0
	}
	doublings := max(now-t.busyFrom, 0) / priceEvery
	if refused.carrier == HTTPS && refused.stage != opening && now-refused.sentAt >= priceEvery {
		doublings++
	}
	t.paid += 1 << min(doublings, maxDoublings)
	t.window, t.busyUntil, t.retryAfter = t.open, now+busyFor, retryAfter
}

// holds reports whether a request is to be held back, and the wait that the gateway last asked for.
func (t *throttle) holds(now Time) (held bool, retryAfter time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if held = t.full(now); held {
		t.paid -= 2
	}
	return held, t.retryAfter
}

// isFull reports whether a request would be held back, and charges nothing.
func (t *throttle) isFull(now Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.full(now)
}

func (t *throttle) full(now Time) bool {
	calm := (now - t.busyUntil + busyFor).Seconds()
	spells := calm / busyFor.Seconds()
	return t.paid > 0 && float64(t.open+1) > max(float64(t.window), min(spells, 1))*math.Exp2(spells*spells)+calm
}

// throttles are one gateway's. It refuses lookups long before spends, so each kind has its own.
type throttles struct{ spends, lookups throttle }

func (r *Request) throttle(gateway int) *throttle {
	if r.ask.Lookup {
		return &r.client.throttles[gateway].lookups
	}
	return &r.client.throttles[gateway].spends
}
