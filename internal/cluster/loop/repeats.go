package loop

import "time"

const shortestRest, longestRest = 200 * time.Millisecond, 1750 * time.Millisecond

// Repeats paces a question that one peer is asked again and again, and whose answer is large. That may be late
// because the link is full, and each repeat would make it fuller. So the longer the peer takes, or has just taken, the rarer they are.
type Repeats struct {
	owed             bool
	since, notBefore time.Duration
}

// Ask reports whether to ask now.
func (r *Repeats) Ask(now time.Duration) bool {
	if now < r.notBefore {
		return false
	}
	if !r.owed {
		r.owed, r.since = true, now
	}
	r.notBefore = now + min(shortestRest+6*(now-r.since), longestRest)
	return true
}

// Answered notes an answer.
func (r *Repeats) Answered(now time.Duration) {
	if r.owed {
		r.owed, r.notBefore = false, now+min(now-r.since, longestRest)
	}
}
