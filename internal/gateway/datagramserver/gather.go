package datagramserver

import (
	"math"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/crypto/x25519"
	"keelstone.example/keelstone/internal/datagram"
)

const (
	// maxGathered requests are submitted at once. More would make a token's signature little cheaper.
	maxGathered = 256
	// submitTime is allowed for submitting lookups, and twice that for spends.
	submitTime = 2500 * time.Microsecond
	// maxGathering bounds the wait of a spend's refusal, and of a spend for a shard that keeps no beat.
	maxGathering = 35 * time.Millisecond
	// minCarrying Requests in one read show that the next will bring enough to fill a group.
	minCarrying = x25519.Lanes
)

// gatherer keeps requests from one read to the next, while they would only wait in the Backend.
// Tokens' signatures cost about half as much in hundreds as in dozens, and key exchanges go by whole groups.
type gatherer struct {
	timer *time.Timer // has an empty batch taken, in case no read comes in time

	mu              sync.Mutex
	sealed          []arrival // too few for a group
	lookups, spends gathered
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

// trade takes requests that have just been opened, and returns those to submit now in their place.
// The lookups are few, and come first so that they need not wait for the spends' tokens.
func (g *gatherer) trade(opened []Request, now time.Time, s spare) (lookups, spends []Request) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range opened {
		switch {
		case len(r.Asked.StateId) > 0:
			g.lookups.add(r, now.Add(s.lookups))
		case r.Asked.Tag == datagram.Prompt:
			g.spends.add(r, now)
		default:
			g.spends.add(r, now.Add(min(s.spends, maxGathering)))
		}
	}
	wait := time.Duration(math.MaxInt64)
	if len(g.sealed) > 0 {
		wait = min(time.Until(now.Add(s.lookups)), 2*gatherFor)
	}
	lookups, spends = g.lookups.takeIfDue(&wait), g.spends.takeIfDue(&wait)
	g.timer.Reset(wait)
	return lookups, spends
}

// gathered is requests of one kind.
type gathered struct {
	requests []Request
	due      time.Time // when they must be submitted
}

func (g *gathered) add(r Request, due time.Time) {
	if g.requests == nil || due.Before(g.due) {
		g.due = due
	}
	g.requests = append(g.requests, r)
}

// takeIfDue otherwise shortens wait to when they will be.
func (g *gathered) takeIfDue(wait *time.Duration) (due []Request) {
	if left := time.Until(g.due); left > 0 && g.requests != nil && len(g.requests) < maxGathered {
		*wait = min(*wait, left)
		return nil
	}
	due, g.requests = g.requests, nil
	return due
}

// spare is how long each kind of request may be kept.
type spare struct{ lookups, spends time.Duration }

func (r *reader) spare() spare {
	if r.Unwanted == nil || r.behind { // until a phone has its refusal, it holds nothing back
		return spare{}
	}
	lookups, spends := r.Unwanted()
	return spare{lookups - submitTime, spends - 2*submitTime}
}

// submit passes on what the batch has opened, or keeps it.
func (r *reader) submit(s spare) {
	lookups, spends := r.gather.trade(r.opened, r.now, s)
	clear(r.opened)
	r.opened = r.opened[:0]
	for _, requests := range [...][]Request{lookups, spends} {
		if len(requests) > 0 {
			r.backend.Submit(requests)
		}
	}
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
