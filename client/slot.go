package client

import "time"

// slot holds one pending request of a Stream.
type slot struct {
	request
	tag uint64 // the caller's
	// wireTag is the slot's index, and above it a count of sends, so that a late
	// answer matches nothing. Tries that are in flight together share it.
	wireTag uint64
	retryAt time.Time

	// Guarded by the stream's mu.
	inUse  bool
	held   bool      // it is among the stream's heldBack
	sentAt time.Time // its latest try
	// on holds the links that owe it an answer, newest first: two if the older fell silent.
	on [2]*link
}

func (p *slot) inFlight() bool { return p.on[0] != nil }

func (p *slot) isOn(l *link) bool { return p.on[0] == l || p.on[1] == l }

// beginTry queues a try on l. At most one other may be in flight.
func (p *slot) beginTry(l *link) {
	if !p.inFlight() {
		p.wireTag += 1 << 32
	}
	p.on, p.sentAt = [2]*link{l, p.on[0]}, time.Now()
	l.pulse.begin()
	l.queue(p)
}

// endTry ends the try that is in flight on l.
func (p *slot) endTry(l *link) {
	if p.on[0] == l {
		p.on[0] = p.on[1]
	}
	p.on[1] = nil
	l.pulse.end()
}
