package sequencer

import "time"

const (
	// minPatience is the least wait for a shard. It leaves time for a request
	// to be acknowledged from another site.
	minPatience = 100 * time.Millisecond
	// After a long wait, a shard gets no other for slowRest rounds. If it was
	// late even so it is stuck, and is booked in their place. If it misses a
	// booking too, it gets no other for stuckRest.
	slowRest, stuckRest = 3, 12
	// maxShrink is how many times a shard's cap may be halved.
	maxShrink = 2
	// A shard is booked once this many slices in a row have come in slowly. One
	// alone is usual after a failover.
	slowSlices = 2
	// maxLead is how many rounds ahead a slice may be booked. A spend may have
	// to sit out two bookings and a miss, all within its ten rounds.
	maxLead = 3
)

// pace is how one shard has kept up, which decides how long the others wait for it.
//
// A slice is built for one round and is useless in the next. So a fixed wait
// must either hold up every round for a shard that is stuck, or for ever leave
// out one that has a backlog.
//
// A shard that has shown itself to be working but slow is booked: it is asked
// now for its slice of a later round, and is left unchanged until then, with
// nobody waiting for it. Shard 0 is never booked, so that every round has a
// shard that is asked at its close.
type pace struct {
	took   time.Duration // for its last slice to be in, if under a round
	missed bool          // it was building for the last round, but too late
	slow   int           // how many of the last slices that came in did so slowly
	sheds  bool          // it said then that it was overloaded, so nobody waits long for it
	stuck  bool          // it missed its second chance, and has not been in since
	rest   int           // rounds until it may have a long wait, or if stuck a booking
	shrink int           // its cap is MaxSpends >> shrink
	skip   bool          // its slice went missing, so the next round leaves it out
}

func (s *Sequencer) pace(shard uint16) *pace {
	if s.paces[shard] == nil {
		s.paces[shard] = new(pace)
	}
	return s.paces[shard]
}

// patience is how long after g's close a slice that is due in it is waited for.
func (p *pace) patience(cfg Config, g *gather, sl *slice) time.Duration {
	short, long := max(cfg.RoundLength/10, minPatience), cfg.Timeout/2
	switch {
	case !sl.building:
		return short
	case sl.lead > 0: // a few short rounds may be less than it is known to need
		return max(short, sl.began+min(sl.needs, long)-g.closed)
	case sl.request.Patient:
		return long
	case p.sheds && !p.stuck:
		return usualPatience(cfg, g)
	case !p.missed:
		return min(max(usualPatience(cfg, g), min(2*p.took, cfg.RoundLength)), max(long, g.typical+short))
	}
	return short
}

// dueLongWait reports whether the next slice is to have a long wait.
func (p *pace) dueLongWait() bool { return p.missed && p.rest == 0 && !p.stuck && !p.sheds }

// usualPatience grows with the time that the typical shard took: when all are
// slow, none is late. Shards share the certifiers' bandwidth, so under a heavy
// load the last is in long after the first, through no fault of its own.
func usualPatience(cfg Config, g *gather) time.Duration {
	return max(cfg.RoundLength/2, 3*minPatience, 2*g.typical)
}

// note records how a slice that was due in g did.
func (p *pace) note(cfg Config, g *gather, sl *slice) {
	long := sl.building && sl.lead == 0 && sl.request.Patient
	p.rest = max(p.rest-1, 0)
	switch {
	case p.stuck && sl.lead > 0 && !sl.in:
		p.rest = stuckRest
	case long && !sl.in:
		checked := sl.ready != nil && sl.holders().Blocking() // so it is the committee that is short, and no booking would help
		p.rest, p.shrink, p.stuck = slowRest, maxShrink, sl.Shard != 0 && !checked
	case p.sheds && p.missed && sl.building && !sl.in && !p.stuck:
		p.rest, p.shrink, p.stuck = 0, maxShrink, true
	case long:
		p.rest = slowRest
	case sl.in:
		p.shrink = max(p.shrink-1, 0)
	}
	p.missed, p.took, p.sheds = sl.building && !sl.in, 0, sl.overloaded && sl.Shard != 0
	if sl.took < cfg.RoundLength {
		p.took = sl.took
	}
	switch {
	case !sl.in:
	case sl.took <= usualPatience(cfg, g):
		p.slow = 0
	case p.stuck:
		p.slow = slowSlices
	default:
		p.slow++
	}
	p.stuck = p.stuck && !sl.in
}

// lead is how many rounds ahead to book the slice after sl, or zero to ask for
// it at the next close.
func (p *pace) lead(cfg Config, sl *slice) int {
	switch {
	case sl.Shard == 0:
		return 0
	case p.stuck && p.missed && p.rest == 0:
		return maxLead
	case !sl.in || p.slow < slowSlices:
		return 0
	}
	return min(int(withMargin(sl.took)/cfg.RoundLength)+1, maxLead)
}

func withMargin(took time.Duration) time.Duration { return took + took/4 }

func (p *pace) askForLess() { p.shrink = min(p.shrink+1, maxShrink) }
