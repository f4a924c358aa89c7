package machine

import (
	"sync"
	"time"
)

// budget bounds all that a client sends beyond each request's first try, so that it cannot feed an
// overload. Only what is served fills it. It starts empty, or a crowd of new clients could double the load.
type budget struct {
	mu     sync.Mutex
	credit int32
	// recovered is set if a retry has been served since the latest failure.
	recovered bool
	// probeAt is when a retry may next go with no credit. It finds out that the trouble is over.
	probeAt Time
	// These are set if a spend has been served since the latest failure, among states with the same first byte, or
	// the same first five bits. The first always share a shard. The second nearly always do, and come more often.
	byteServes [256]bool
	partServes [32]bool
}

const (
	// Each answer earns 1, so one request in extraTryCost can have an extra try, or fail.
	extraTryCost = 32
	maxCredit    = 16 * extraTryCost
)

func (b *budget) earn(amount int32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.credit = min(b.credit+amount, maxCredit)
}

// noteFailure pays for a try that is to be retried, as far as it can.
func (b *budget) noteFailure(first byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.credit, b.recovered = max(b.credit-extraTryCost, 0), false
	b.byteServes[first], b.partServes[first>>3] = false, false
}

func (b *budget) noteSpendServed(first byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.byteServes[first], b.partServes[first>>3] = true, true
}

// isServing reports whether the outage is over for states with this first byte. Another shard's may go on, and use up all credit.
func (b *budget) isServing(first byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.byteServes[first] || b.partServes[first>>3]
}

func (b *budget) noteRetryServed() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.recovered = true
}

// take pays for an extra try, if it can.
func (b *budget) take() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.credit < extraTryCost {
		return false
	}
	b.credit -= extraTryCost
	return true
}

// allowsRetry reports whether a request may go on after a pause. It is the failure that is paid
// for, not the retry, so once one retry is served all that wait may follow, however many they are.
func (b *budget) allowsRetry(now Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.recovered || b.credit >= extraTryCost {
		return true
	}
	if now < b.probeAt {
		return false
	}
	b.probeAt = now + retryWait
	return true
}

// lateness is how late answers have lately been, though another gateway was asked too. Such a delay is the
// network's, and asking again would only cost a handshake. A gateway that is later than that is still left.
type lateness struct {
	mu    sync.Mutex
	by    time.Duration
	until Time
}

const (
	lateFor = time.Minute
	// maxLateRounds keeps one outage from excusing a gateway that withholds answers afterwards.
	maxLateRounds = 3
)

func (l *lateness) note(now Time, by time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now >= l.until || by > l.by {
		l.by, l.until = by, now+lateFor
	}
}

func (l *lateness) at(now Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now >= l.until {
		return 0
	}
	return l.by
}
