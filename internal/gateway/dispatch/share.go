package dispatch

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// A leader that is offered too much tells the gateways what share of new spends to refuse.
// Such a refusal takes none of the leader's time.

const (
	// shareLife is how long a share that is not repeated holds.
	shareLife = time.Second
	// Lookups are refused in the same share, since they come with the spends and take the same
	// processors. But replicas that answer within idleLookup have time to spare, and get them all.
	idleLookup = 10 * time.Millisecond
)

// share is a route's part in that.
type share struct {
	parts           uint16        // of wire.WholeShare
	spends, lookups uint16        // parts of a refusal, carried over to the next
	lookupTook      time.Duration // the latest to be answered
	withheld        uint32        // spends refused that the leader has not heard of
}

func (n *Nodes) noteShare(name string, parts uint16) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r := n.reports[name]; r != nil {
		r.share, r.shareUntil = min(parts, wire.WholeShare), n.clock.Elapsed()+shareLife
	}
}

func (s *share) follow(leader Report, now Instant) {
	s.parts = 0
	if now < leader.shareUntil {
		s.parts = leader.share
	}
}

// draw reports whether the next request falls in the share. owed is its kind's.
func (s *share) draw(owed *uint16) bool {
	*owed += s.parts
	if *owed < wire.WholeShare {
		return false
	}
	*owed -= wire.WholeShare
	return true
}

// withholds reports whether a request that has just arrived falls in the share that its shard refuses.
func (d *Dispatcher) withholds(r *request, rt *route, p *pipe) bool {
	s := &rt.share
	switch {
	case !r.justArrived(p) || !p.open:
		return false
	case r.Lookup:
		return s.lookupTook > idleLookup && s.draw(&s.lookups)
	case !s.draw(&s.spends):
		return false
	}
	s.withheld++
	return true
}
