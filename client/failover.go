package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"
)

// run keeps the stream connected until it is closed.
func (s *Stream) run(ctx context.Context, l *link) {
	defer close(s.stopped)
	var reviews sync.WaitGroup
	reviews.Go(func() {
		// Streams that open together should not all wake together.
		for wait := rand.N(reviewEvery); pause(ctx, wait); wait = reviewEvery {
			s.review(ctx, time.Now())
		}
	})
	reviews.Go(func() { s.reportHeldBack(ctx) })
	reviews.Go(func() { s.findExpiries(ctx) })
	for l != nil {
		next := s.successor(ctx, l)
		s.dropFormer()
		if next == nil {
			<-l.ended
		} else {
			s.attach(ctx, next)
		}
		l = next
	}
	reviews.Wait()
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.review(ctx, time.Now().Add(s.client.options.Timeout))
}

// successor returns the next connection once l has failed or fallen silent, or the
// stream is steered away or can go home. It returns nil once ctx has ended.
func (s *Stream) successor(ctx context.Context, l *link) (next *link) {
	began, back := time.Now(), make(chan struct{})
	watching, stop := context.WithCancel(ctx)
	defer stop()
	if int(l.turn)%len(s.order) != 0 {
		go s.watchHome(watching, back)
	}
	for next == nil {
		select {
		case <-l.ended:
			pause(ctx, minRetryWait-time.Since(began))
			return s.connect(ctx, l.turn+1, false)
		case <-l.pulse.silent().Done():
			next = s.standIn(ctx, l)
		case c := <-l.courses:
			next = s.follow(ctx, l, c)
		case <-back:
			next, _ = s.dialLink(ctx, 0) // if it fails, the stream stays where it is
		}
	}
	return next
}

// standIn connects to another gateway, if l stays silent for as long as that takes.
func (s *Stream) standIn(ctx context.Context, l *link) *link {
	for i := 1; i < len(s.order) && s.stillSilent(l); i++ {
		if next, err := s.dialLink(ctx, l.turn+uint32(i)); err == nil {
			if s.stillSilent(l) {
				return next
			}
			next.carrier.close()
		}
	}
	pause(ctx, 2*minRetryWait)
	return nil
}

// stillSilent waits for any answer that is being reported, as l is not read meanwhile.
func (s *Stream) stillSilent(l *link) bool {
	s.judging.Lock()
	defer s.judging.Unlock()
	return l.pulse.silent().Err() != nil
}

// connect tries the gateways in turn. It returns nil once ctx has ended or, if
// opening, a gateway has turned the token down.
func (s *Stream) connect(ctx context.Context, turn uint32, opening bool) *link {
	for tries := 1; ctx.Err() == nil; turn, tries = turn+1, tries+1 {
		l, err := s.dialLink(ctx, turn)
		if err == nil {
			return l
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

// dropFormer makes room for another connection.
func (s *Stream) dropFormer() {
	s.mu.Lock()
	former := s.former
	s.mu.Unlock()
	if former != nil {
		former.fail(errMoved)
		<-former.ended
	}
}

// attach makes l the stream's connection, and sends it every pending request
// that no gateway is known to be working on.
func (s *Stream) attach(ctx context.Context, l *link) {
	s.judging.Lock()
	defer s.judging.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.link, s.former, s.failure = l, s.link, nil
	hedge := s.former != nil && (s.former.slow || s.former.pulse.silent().Err() != nil)
	for _, p := range s.slots {
		needsTry := hedge || !p.inFlight()
		if p.inUse && !p.held && needsTry {
			s.send(p)
		}
	}
	go func() { s.detach(l, l.serve(ctx, s.take)) }()
}

// detach ends the tries that were in flight on a connection that failed.
func (s *Stream) detach(l *link, err error) {
	defer close(l.ended)
	s.judging.Lock()
	defer s.judging.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if l == s.link {
		s.link, s.failure = nil, err
	} else {
		s.former = nil
	}
	for _, p := range s.slots {
		if p.isOn(l) {
			p.endTry(l)
			p.lost(err)
		}
	}
}
