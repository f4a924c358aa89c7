package datagramserver

import (
	"sync"

	"keelstone.example/keelstone/internal/datagram"
)

// maxEarly takes about 4 MiB. Only a phone with a broken clock, or a flood, adds to it.
const maxEarly = 1 << 16

// earlyRequests holds those that were turned away for a stamp too far ahead. Their
// time is yet to come, and a replay would then be taken as new. The table cannot
// hold them, as anyone could then keep it full for a day.
type earlyRequests struct {
	mu   sync.RWMutex
	seen map[datagram.Enc]struct{}
}

// add makes room by forgetting one at random, so that filling it beforehand gains nothing.
func (e *earlyRequests) add(enc datagram.Enc) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.seen == nil {
		e.seen = map[datagram.Enc]struct{}{}
	}
	if len(e.seen) == maxEarly {
		for other := range e.seen {
			delete(e.seen, other)
			break
		}
	}
	e.seen[enc] = struct{}{}
}

func (e *earlyRequests) has(enc datagram.Enc) bool {
	e.mu.RLock()
	defer e.mu.RUnlock()
	_, found := e.seen[enc]
	return found
}
