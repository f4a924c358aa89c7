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
	// serving has the parts in which a spend has been served since their own latest failure.
	serving part
}

// part is a 32nd of all states, as one bit. A shard has a range of states, so nearly every part lies in one shard.
type part uint32

func (r *Request) part() part { return 1 << (r.ask.ID[0] >> 3) }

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
func (b *budget) noteFailure(in part) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.credit, b.recovered = max(b.credit-extraTryCost, 0), false
	b.serving &^= in
}

func (b *budget) noteSpendServed(in part) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.serving |= in
}

// isServing reports whether a part's outage is over. Another shard's may go on, and use up all credit.
func (b *budget) isServing(in part) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.serving&in != 0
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
