package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// reviewEvery is how often a stream looks for timeouts and retries.
	reviewEvery = 500 * time.Millisecond
	// A gateway sends at least a heartbeat a second while it owes answers. The stream
	// moves on after this many reviews with no message, or with refusals but no proof.
	silentReviews, barrenReviews = 4, 6
)

var (
	errSilent  = errors.New("the gateway has gone silent")
	errBarren  = errors.New("the gateway gives no proofs")
	errTimeout = errors.New("no final answer in time; send it again")
)

// run keeps the stream connected until it is closed.
func (s *Stream) run(ctx context.Context, l *link) {
	defer close(s.stopped)
	var reviews sync.WaitGroup
	reviews.Go(func() {
		// Streams that open together should not all wake together.
		for wait := rand.N(reviewEvery); pause(ctx, wait); wait = reviewEvery {
			s.review(time.Now())
		}
	})
	for l != nil {
		began := time.Now()
		s.detach(l.serve(ctx, s.take, &s.judging))
		pause(ctx, minRetryWait-time.Since(began))
		if l = s.connect(ctx, l.turn+1, false); l != nil {
			s.attach(l)
		}
	}
	reviews.Wait()
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.review(time.Now().Add(s.client.options.Timeout))
}

// connect tries the gateways in turn. It returns nil once ctx has ended or, if
// opening, a gateway has turned the token down.
func (s *Stream) connect(ctx context.Context, turn uint32, opening bool) *link {
	for tries := 1; ctx.Err() == nil; turn, tries = turn+1, tries+1 {
		g := s.client.gatewayIn(s.order, turn)
		carrier, err := s.client.dial(ctx, g)
		if err == nil {
			return newLink(s.client.shared, g, carrier, turn)
		}
		if ctx.Err() == nil {
			s.mu.Lock()
			s.failure = err
			s.mu.Unlock()
		}
		if opening && errors.Is(err, errUnauthorized) {
			break
		}
		if tries%len(s.client.gateways) == 0 {
			wait := min(time.Duration(tries)*minRetryWait, maxRetryWait/2)
			pause(ctx, wait/2+rand.N(wait/2))
		}
	}
	return nil
}

// attach sends every pending request over a new connection.
func (s *Stream) attach(l *link) {
	s.judging.Lock()
	defer s.judging.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.link, s.failure = l, nil
	for _, p := range s.slots {
		if p.inUse {
			s.send(p)
		}
	}
}

// detach ends the tries that were in flight when a connection failed.
func (s *Stream) detach(err error) {
	s.judging.Lock()
	defer s.judging.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.link, s.failure = nil, err
	for _, p := range s.slots {
		if p.inFlight {
			p.inFlight = false
			p.lost(err)
		}
	}
}

// review gives up on requests that are out of time, retries those that are due,
// and drops a connection that has stopped being useful.
func (s *Stream) review(now time.Time) {
	s.judging.Lock()
	defer s.judging.Unlock()
	for _, p := range s.overdue(now) {
		s.abandon(p)
	}
}

func (s *Stream) overdue(now time.Time) (late []*slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var waiting, retrying bool
	for _, p := range s.slots {
		switch {
		case !p.inUse:
		case !now.Before(p.giveUp):
			if p.inFlight {
				p.lost(errTimeout)
			} else if p.reason == "" && s.failure != nil {
				p.unsent(s.failure)
			}
			late = append(late, p)
		case p.inFlight:
			waiting = true
		default:
			retrying = true
			if now.After(p.retryAt) {
				s.send(p)
			}
		}
	}
	if s.link != nil {
		s.link.review(waiting, retrying && len(s.client.gateways) > 1)
	}
	return late
}
