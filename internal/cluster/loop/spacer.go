package loop

import "time"

// spareAnswers may come with no gap, so that a peer which has just restarted does not wait.
const spareAnswers = 4

// Spacer lets each peer have one answer in a while. It is for a request that is
// far smaller than its answer, since a peer's budget counts only what that peer sends.
// It holds an entry for each name, so the roster bounds it.
type Spacer struct {
	gap  time.Duration
	next map[string]time.Duration
}

// NewSpacer returns a Spacer that keeps each peer's answers gap apart on average.
func NewSpacer(gap time.Duration) *Spacer {
	return &Spacer{gap: gap, next: map[string]time.Duration{}}
}

// Take reports whether the peer may be answered now, and if so counts that answer.
func (s *Spacer) Take(peer string, now time.Duration) bool {
	if s.next[peer]-now > spareAnswers*s.gap {
		return false
	}
	s.next[peer] = max(s.next[peer], now) + s.gap
	return true
}
