package sequencer

import "time"

const (
	// minPatience is the least wait for a shard. It leaves time for a request
	// to be acknowledged from another site.
	minPatience = 100 * time.Millisecond
	// After a long wait, a shard gets no other for slowRest rounds. If it was
	// late even so, and with the smallest cap, it gets none for stuckRest.
	slowRest, stuckRest = 3, 15
	// maxShrink is how many times a shard's cap may be halved.
	maxShrink = 2
)

// pace is how one shard has kept up, which decides how long the others wait for it.
//
// A slice is built for one round and is useless in the next. So a fixed wait
// must either hold up every round for a shard that is stuck, or for ever leave
// out one that has a backlog.
type pace struct {
	took   time.Duration // from the close until its last slice was in, if under a round
	missed bool          // it was building for the last round, but too late
	rest   int           // rounds until it may have a long wait
	shrink int           // its cap is MaxSpends >> shrink
	skip   bool          // its slice went missing, so the next round leaves it out
}

func (s *Sequencer) pace(shard uint16) *pace {
	if s.paces[shard] == nil {
		s.paces[shard] = new(pace)
	}
	return s.paces[shard]
}

// patience is how long after the close the shard is waited for, given how long
// the first shard took: when all are slow, none is late.
func (p *pace) patience(cfg Config, building bool, first time.Duration) time.Duration {
	short, long := max(cfg.RoundLength/10, minPatience), cfg.Timeout/2
	switch {
	case !building:
		return short
	case !p.missed:
		usual := max(cfg.RoundLength/2, 3*minPatience, min(2*p.took, cfg.RoundLength), first+first/2)
		return min(usual, max(long, first+short))
	case p.rest == 0:
		return long
	}
	return short
}

// note records how the shard did in a round that is being sealed.
func (p *pace) note(cfg Config, sl *slice) {
	long := sl.building && p.missed && p.rest == 0
	p.rest = max(p.rest-1, 0)
	switch {
	case long && !sl.in && p.shrink == maxShrink:
		p.rest = stuckRest
	case long && !sl.in:
		p.rest, p.shrink = slowRest, maxShrink
	case long:
		p.rest = slowRest
	case sl.in:
		p.shrink = max(p.shrink-1, 0)
	}
	p.missed, p.took = sl.building && !sl.in, 0
	if sl.took < cfg.RoundLength {
		p.took = sl.took
	}
}

func (p *pace) askForLess() { p.shrink = min(p.shrink+1, maxShrink) }
