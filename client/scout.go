package client

import (
	"context"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// A stream leaves a gateway that says it is busy, or is slower than another. Its
// requests have no timers, so a review sends the most overdue one ahead as a scout.

const (
	// clearLead is how far ahead a scout's answer must be. Two healthy gateways differ by less.
	clearLead = 50 * time.Millisecond
	// steerEvery bounds a stream's moves, as each costs a connection, and all gateways may be busy.
	steerEvery = 5 * time.Second
)

// course is where a stream is to move.
type course struct {
	turn   uint32
	resend bool // also what is in flight, since that will be late too
}

// steer asks for a move from l, and reports whether one is under way. The caller holds mu.
func (s *Stream) steer(l *link, resend bool) bool {
	if l.steered {
		return true
	}
	turn, found := s.alternative(l)
	if !found {
		return false
	}
	l.steered, s.steeredAt = true, time.Now()
	select {
	case l.courses <- course{turn, resend}:
	default:
	}
	return true
}

// alternative returns the next gateway that is not busy, if the stream may leave l now. The caller holds mu.
func (s *Stream) alternative(l *link) (turn uint32, found bool) {
	if l != s.link || s.former != nil || time.Since(s.steeredAt) < steerEvery {
		return 0, false
	}
	for turn = l.turn + 1; turn < l.turn+uint32(len(s.order)); turn++ {
		if s.client.gatewayIn(s.order, turn).throttle.draw() == nil {
			return turn, true
		}
	}
	return 0, false
}

// follow connects as a course says. If that fails, the stream stays where it is.
func (s *Stream) follow(ctx context.Context, l *link, c course) *link {
	next, err := s.dialLink(ctx, c.turn)
	s.mu.Lock()
	defer s.mu.Unlock()
	l.steered, l.slow = err == nil, err == nil && c.resend
	return next
}

// divert gives a request that a busy gateway refused a try at another, and reports whether it could.
func (s *Stream) divert(p *slot, l *link) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.busyAnswers >= maxBusyAnswers || (l == s.link && !s.steer(l, false)) {
		return false
	}
	p.endTry(l)
	if l != s.link {
		s.send(p)
	}
	return true
}

// sendScout sends an overdue request to another gateway as a single call. If that answers
// promptly, and well ahead of l, the stream moves there. The caller holds judging and mu.
func (s *Stream) sendScout(ctx context.Context, p *slot, l *link) {
	turn, found := s.alternative(l)
	allowed := found && s.allowance.take()
	if !allowed {
		return
	}
	c, g, wireTag := s.client, s.client.gatewayIn(s.order, turn), p.wireTag
	call := c.newLookupCall(p.id, p.minRound)
	if !p.lookup {
		// The scout's own outcome is dropped, so no refusal on l can show that nothing was logged.
		call, p.maybeLogged = c.newSpendCall(&p.spend, false), true
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		var result Result
		began := time.Now()
		v := c.try(ctx, &call.request, g, call.send, &result)
		if !answered(v, &result) || !c.prompt(g, &result, began) || !pause(ctx, clearLead) {
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if p.isOn(l) && p.wireTag == wireTag {
			s.allowance.reward()
			s.steer(l, true)
		}
	}()
}

// heldBack is a request that is refused in a busy gateway's name.
type heldBack struct {
	slot    *slot
	refusal *pb.Failure
}

// holdBack reports whether a new request is not to be sent. The caller holds mu.
func (s *Stream) holdBack(p *slot) bool {
	l := s.link
	if l == nil || l.steered {
		return false
	}
	refusal := s.client.heldBack(&p.request, l.gateway)
	if refusal == nil || s.steer(l, false) {
		return false
	}
	p.held, s.heldBack = true, append(s.heldBack, heldBack{p, refusal})
	select {
	case s.holding <- struct{}{}:
	default:
	}
	return true
}

// reportHeldBack gives those requests their refusals, until ctx ends.
func (s *Stream) reportHeldBack(ctx context.Context) {
	var taken []heldBack
	for {
		select {
		case <-s.holding:
		case <-ctx.Done():
			return
		}
		s.judging.Lock()
		s.mu.Lock()
		taken, s.heldBack = s.heldBack, taken[:0]
		s.mu.Unlock()
		for _, h := range taken {
			s.refuse(h.slot, h.refusal)
		}
		s.judging.Unlock()
	}
}

// refuse ends a request that was held back, or leaves it to be retried. The caller holds judging.
func (s *Stream) refuse(p *slot, refusal *pb.Failure) {
	s.mu.Lock()
	p.held = false
	s.mu.Unlock()
	if s.client.judgeRefusal(&p.request, refusal, &s.result) == final {
		s.finish(p)
	} else {
		p.retryAt, _ = s.client.nextTry(&p.request, time.Now()) // a review ends it if that is too late
	}
}
