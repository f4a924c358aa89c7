package sequencer

import "time"

const (
	// minPatience is the least wait for a shard. It leaves time for a request
	// to be acknowledged from another site.
	minPatience = 100 * time.Millisecond
	// longWaitEvery is how often a shard that keeps missing rounds gets a long wait.
	longWaitEvery = 4
	// maxShrink is how many times a shard's cap may be halved.
	maxShrink = 2
)

// pace is how one shard has kept up, which decides how long the others wait for it.
//
// A slice is built for one round and is useless in the next. So a fixed wait
// must either hold up every round for a shard that is stuck, or for ever leave
// out one that has a backlog.
type pace struct {
	took   time.Duration // from the close until its last slice was in
	missed int           // rounds in a row for which it was building, but too late
	shrink int           // its cap is MaxSpends >> shrink
	skip   bool          // its slice went missing, so the next round leaves it out
}

func (s *Sequencer) pace(shard uint16) *pace {
	if s.paces[shard] == nil {
		s.paces[shard] = new(pace)
	}
	return s.paces[shard]
}

func (p *pace) longWait() bool { return p.missed%longWaitEvery == 1 }

// patience is how long after the close the shard is waited for, given how long
// the first shard took.
func (p *pace) patience(cfg Config, building bool, first time.Duration) time.Duration {
	short := max(cfg.RoundLength/10, minPatience)
	usual := max(cfg.RoundLength/2, 3*minPatience, min(2*p.took, cfg.RoundLength), first+first/2)
	switch {
	case !building:
		return min(short, cfg.Timeout/2)
	case p.longWait():
		return cfg.Timeout / 2
	case p.missed > 0:
		return min(max(short, first+first/2), cfg.Timeout/2)
	}
	return min(usual, max(cfg.Timeout/2, first+short))
}

// note records how the shard did in a round that is being sealed.
func (p *pace) note(sl *slice) {
	switch {
	case sl.in:
		p.took, p.missed, p.shrink = sl.took, 0, max(p.shrink-1, 0)
	case sl.building:
		if p.longWait() {
			p.askForLess()
		}
		p.missed++
	case !sl.skipped:
		p.missed = 0 // it is down, and starts afresh when it returns
	}
}

func (p *pace) askForLess() { p.shrink = min(p.shrink+1, maxShrink) }
