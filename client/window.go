package client

import (
	"context"
	"sync"
	"time"
)

// How many of a list's requests are under way at once, and so how many of its spends fit a round.
const minWindow, maxWindow = 32, 8192

// firstPace is the answers a second that a link is taken to carry until it shows otherwise.
const firstPace = 128

// window keeps a list to the pace of its link. A request's timeout runs while its answer queues, so the
// window doubles while answers are about as quick as the quickest, and halves while they are not.
type window struct {
	slack time.Duration // by which an answer may be slower than the quickest
	ended chan struct{}

	mu       sync.Mutex
	size     float64
	sentAt   map[uint64]time.Time // of those under way
	quickest time.Duration        // zero until it is known
	provedAt time.Time            // of the latest answer with a proof
}

func newWindow(slack time.Duration) *window {
	return &window{slack: slack, ended: make(chan struct{}, 1), size: min(firstPace*slack.Seconds(), maxWindow), sentAt: map[uint64]time.Time{}}
}

// begin waits for room for a request. One goroutine calls it.
func (w *window) begin(ctx context.Context, tag uint64) error {
	for ctx.Err() == nil && !w.take(tag) {
		select {
		case <-w.ended:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (w *window) take(tag uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	room := len(w.sentAt) < int(w.size)
	if room {
		w.sentAt[tag] = time.Now()
	}
	return room
}

// note takes a result. A request that fails in an outage has waited out its timeout, and not for the link.
func (w *window) note(r *Result) {
	w.mu.Lock()
	failed, sentAt := r.Outcome == Unknown || r.Outcome == Refused, w.sentAt[r.Tag]
	switch {
	case !failed:
		w.provedAt = time.Now()
	case w.provedAt.Before(sentAt) && time.Since(sentAt) > w.slack: // nothing was served, so the rest need not fail in turns
		w.size, w.sentAt[r.Tag] = maxWindow, time.Now()
	case r.Refusal != 0 && r.Refusal != Overloaded && r.Refusal != RateLimited:
		w.sentAt[r.Tag] = time.Now()
	}
	w.mu.Unlock()
	w.end(r.Tag, !failed && (r.Deadline != 0 || r.Outcome == Spent || r.Outcome == Unspent))
}

// end notes an answer. One that is not typical, as it waited for no round, says nothing of how quick the others can be.
func (w *window) end(tag uint64, typical bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	took := max(time.Since(w.sentAt[tag]), 1)
	delete(w.sentAt, tag)
	if typical && (w.quickest == 0 || took < w.quickest || w.size == minWindow) { // so small a window makes no queue
		w.quickest = took
	}
	if took <= w.quickest+w.slack {
		w.size = min(w.size+1, maxWindow)
	} else {
		w.size = max(w.size-0.5, minWindow)
	}
	select {
	case w.ended <- struct{}{}:
	default:
	}
}
