package client

import (
	"context"
	"errors"
	"time"
)

const (
	// reviewEvery is how often a stream looks for timeouts and retries.
	reviewEvery = 500 * time.Millisecond
	// A gateway sends at least a heartbeat a second while it owes answers. The stream
	// hangs up after this many reviews with no message, or with refusals but no proof.
	silentReviews, prooflessReviews = 4, 6
)

var (
	errSilent    = errors.New("the gateway has gone silent")
	errProofless = errors.New("the gateway gives no proofs")
	errMoved     = errors.New("the stream has moved to another gateway")
	errTimeout   = errors.New("no final answer in time; send it again")
)

// review gives up on requests that are out of time, retries those that are due,
// and drops a connection that has stopped being useful.
func (s *Stream) review(ctx context.Context, now time.Time) {
	s.judging.Lock()
	defer s.judging.Unlock()
	for _, p := range s.overdue(ctx, now) {
		s.abandon(p)
	}
}

func (s *Stream) overdue(ctx context.Context, now time.Time) (late []*slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var retrying bool
	var latest *slot // the most overdue of those in flight
	var latestBy time.Duration
	var distance time.Duration
	if s.link != nil {
		distance = s.link.pulse.shortestRoundTrip()
	}
	for _, p := range s.slots {
		switch {
		case !p.inUse:
		case p.held && ctx.Err() == nil: // reportHeldBack has it
		case !now.Before(p.giveUp):
			if p.inFlight() {
				p.lost(errTimeout)
			} else if p.reason == "" && s.failure != nil {
				p.unsent(s.failure)
			}
			late = append(late, p)
		case !p.inFlight():
			retrying = true
			if now.After(p.retryAt) {
				s.send(p)
			}
		case p.isOn(s.link) && s.link != nil:
			if by := now.Sub(p.sentAt) - s.client.overdueAfter(&p.request, distance); by > latestBy {
				latest, latestBy = p, by
			}
		case now.Sub(p.sentAt) > s.client.options.Timeout/3: // the gateway that was left speaks, but may never get to it
			s.send(p)
		}
	}
	if latest != nil {
		s.sendScout(ctx, latest, s.link)
	}
	if s.link != nil {
		s.link.review(retrying && len(s.client.gateways) > 1)
	}
	if s.former != nil {
		s.former.review(false)
		if !s.former.pulse.waiting() {
			s.former.fail(errMoved)
		}
	}
	return late
}
