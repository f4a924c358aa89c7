package dispatch

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// pipe batches one kind of request to one shard, and sends no faster than
// answers come back. Without that, a slow spell loses answers in the transport,
// and sending their requests again makes the spell last.
type pipe struct {
	open bool // there is somebody to send to
	// path changes whenever what was sent before may have been lost. No two pipes share one.
	path uint32

	gatherer gatherer // of spends

	// The batch, and where it will go.
	maxBatch int
	tags     []uint64
	data     []byte
	suspects []bool // see forgers.go
	to       string
	reader   *reader // if it is of lookups
	minRound uint64  // the earliest that will do for any of those
	minIndex uint64  // likewise

	// sent counts requests, and heard is the count at the latest to be answered.
	// So one whose answer rightly takes long, or is lost, holds up no other.
	sent, heard, window uint64
	heardAt, cloggedAt  Instant
	waiting             []waiter // for room in the window, oldest first
	releasing           bool     // the request in hand is the first of those
}

type waiter struct {
	tag   uint64
	since Instant
}

func (p *pipe) hasRoom() bool { return p.sent-p.heard < p.window }

// clogged reports that requests wait so long that new ones are better refused.
// A stall is ridden out, but while an overload lasts the queue is kept short.
func (p *pipe) clogged(now Instant) bool {
	limit := maxQueueWait
	if p.cloggedAt != 0 && now-p.cloggedAt < maxQueueWait {
		limit = overloadQueueWait
	}
	if !p.open || len(p.waiting) == 0 || now-p.waiting[0].since <= limit {
		return false
	}
	p.cloggedAt = now
	return true
}

// clear reports whether r may be sent now. If not, r is attended to when it may.
func (p *pipe) clear(r *request, now Instant) bool {
	switch {
	case !p.open || r.waitingOn == p.path:
		return false
	case p.hasRoom() && (p.releasing || len(p.waiting) == 0):
		return true
	}
	r.waitingOn, p.waiting = p.path, append(p.waiting, waiter{r.tag(probeTry), now})
	return false
}

func (p *pipe) push(r *request, try uint8, body []byte, now Instant) {
	if p.sent == p.heard {
		p.heardAt = now
	}
	if len(p.tags) == 0 || r.minIndex < p.minIndex {
		p.minIndex = r.minIndex
	}
	p.sent++
	r.pushedOn, r.pushedAs = p.path, p.sent
	p.tags, p.data = append(p.tags, r.tag(try)), append(p.data, body...)
}

// hear notes an answer to r.
func (p *pipe) hear(r *request, now Instant) {
	if r.pushedOn == p.path && r.pushedAs > p.heard {
		p.heard, p.heardAt = r.pushedAs, now
	}
}

// take empties the batch into memory that the transport may keep.
func (p *pipe) take() ([]uint64, wire.Bulk) {
	tags, data := slices.Clone(p.tags), slices.Clone(p.data)
	p.tags, p.data = p.tags[:0], p.data[:0]
	return tags, wire.Bulk{Data: data}
}

// release attends to the requests that the window now has room for.
func (d *Dispatcher) release(p *pipe) {
	if d.now-p.heardAt >= resendAfter {
		p.heard = p.sent // all are lost
	}
	for len(p.waiting) > 0 && p.open && p.hasRoom() {
		r, _ := d.table.find(p.waiting[0].tag)
		p.waiting = p.waiting[1:]
		if r != nil && r.waitingOn == p.path {
			r.waitingOn, p.releasing = 0, true
			d.attend(r)
			p.releasing = false
		}
	}
}
