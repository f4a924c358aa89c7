package datagramserver

import (
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/crypto/x25519"
	"keelstone.example/keelstone/internal/datagram"
)

const (
	// maxGathered requests are submitted at once. More would make a token's signature little cheaper.
	maxGathered = 256
	// submitTime is allowed for that.
	submitTime = 3 * time.Millisecond
	// minCarrying Requests in one read show that the next will bring enough to fill a group.
	minCarrying = x25519.Lanes
)

// gatherer keeps requests from one read to the next, while they would only wait in the Backend.
// Tokens' signatures cost a third as much in hundreds as in dozens, and key exchanges go by whole groups.
type gatherer struct {
	timer *time.Timer // has an empty batch taken, in case no read comes in time

	mu     sync.Mutex
	sealed []arrival // too few for a group
	opened []Request
	due    time.Time // when those must be submitted
}

// takeSealed appends those that earlier reads have left.
func (g *gatherer) takeSealed(to []arrival) []arrival {
	g.mu.Lock()
	defer g.mu.Unlock()
	to, g.sealed = append(to, g.sealed...), nil
	return to
}

// wholeGroups returns those to be opened now, and keeps the rest for the next read if that is in time.
func (g *gatherer) wholeGroups(sealed []arrival, spare time.Duration) []arrival {
	whole := len(sealed) - len(sealed)%x25519.Lanes
	if whole < minCarrying || spare < gatherFor+time.Millisecond {
		return sealed
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, a := range sealed[whole:] {
		a.Body = slices.Clone(a.Body)
		g.sealed = append(g.sealed, a)
	}
	return sealed[:whole]
}

// trade takes requests that have been opened and may wait for spare, and returns those to submit now in their place.
func (g *gatherer) trade(opened []Request, now time.Time, spare time.Duration) []Request {
	if slices.ContainsFunc(opened, func(r Request) bool { return r.Asked.Tag == datagram.Prompt }) {
		spare = 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if due := now.Add(spare); len(g.opened) == 0 || due.Before(g.due) {
		g.due = due
	}
	g.opened = append(g.opened, opened...)
	clear(opened)
	opened = opened[:0]
	wait := time.Until(g.due)
	if wait <= 0 || len(g.opened) >= maxGathered {
		opened, g.opened = g.opened, opened
	}
	switch {
	case len(g.sealed) > 0:
		g.timer.Reset(min(wait, 2*gatherFor))
	case len(g.opened) > 0:
		g.timer.Reset(wait)
	default:
		g.timer.Stop()
	}
	return opened
}

// flushGathered stands in for a reader while nothing comes.
func (s *Server) flushGathered(stopped <-chan struct{}) {
	r := &reader{Server: s, out: s.newBatch()}
	for {
		select {
		case <-s.gather.timer.C:
			r.serve(nil, false)
		case <-stopped:
			return
		}
	}
}
