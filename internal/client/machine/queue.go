package machine

import "time"

// A request for a state with a spend under way is not held back, as the gateway may hold that spend. But a call
// over HTTPS hears nothing until its outcome. Once even refusals take longer than callers wait before they
// ask again, each such call would excuse the next, and all would go to a gateway that cannot read what it has.
//
// So while every gateway is busy, the call is queued until the spends ahead of it have ended. A gateway
// that held one would have kept the call waiting as long. If they were all refused, it is an ordinary request.
// If not, or if half of its timeout has gone, it is sent.

// queueCheck is how often a queued call looks at those ahead of it.
const queueCheck = 200 * time.Millisecond

// queue is what waits to be sent about one state: calls, and spends that are in line for a turn.
type queue struct {
	requests, spends int32
	// mayBeHeld is set if a spend of the state was unsettled when one joined, or has since ended in anything but a refusal.
	mayBeHeld bool
}

// joinQueue is for a request that has just begun.
func (r *Request) joinQueue(now Time) {
	if r.queued = r.carrier == HTTPS && r.unsettled && !r.isUrgent() && !r.ask.Called && r.allBusy(now); r.queued {
		r.client.Sent.countQueued(&r.ask, 1)
	}
}

// staysQueued leaves the queue if it is time to.
func (r *Request) staysQueued(now Time) bool {
	ahead, mayBeHeld := r.client.Sent.ahead(&r.ask)
	if next := now + queueCheck; ahead && next <= r.began+r.ask.Timeout/2 && r.allBusy(now) {
		r.nextAt = next
		return true
	}
	r.unsettled = ahead || mayBeHeld
	r.leaveQueue()
	return false
}

func (r *Request) leaveQueue() {
	if r.queued {
		r.queued = false
		r.client.Sent.countQueued(&r.ask, -1)
	}
}

func (r *Request) allBusy(now Time) bool {
	for gateway := range r.client.Gateways {
		if !r.throttle(gateway).isFull(now) {
			return false
		}
	}
	return true
}

func (s *Sent) countQueued(ask *Ask, change int32) {
	part, key := s.lock(ask.ID), shortID(ask.ID)
	defer part.mu.Unlock()
	q := part.queues[key]
	if q.requests += change; q.requests == 0 {
		delete(part.queues, key)
		return
	}
	if !ask.Lookup {
		q.spends += change
	}
	if _, unsettled := part.unsettled[ask.ID]; unsettled {
		q.mayBeHeld = true
	}
	if part.queues == nil {
		part.queues = map[uint64]queue{}
	}
	part.queues[key] = q
}

// ahead reports whether a spend of the state is under way and not queued, and whether a gateway may hold one that has ended.
func (s *Sent) ahead(ask *Ask) (ahead, mayBeHeld bool) {
	part, key := s.lock(ask.ID), shortID(ask.ID)
	defer part.mu.Unlock()
	q := part.queues[key]
	return part.underWay[key] > q.spends, q.mayBeHeld
}

// excuseQueued lets the calls that are queued for a state learn its outcome, however busy the gateways are.
func (p *sentPart) excuseQueued(key uint64) {
	if q, ok := p.queues[key]; ok {
		q.mayBeHeld = true
		p.queues[key] = q
	}
}
