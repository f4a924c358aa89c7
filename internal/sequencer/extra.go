package sequencer

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// While a shard changes its leader, it misses all or part of a round. Its oldest spends have then waited
// a round, and would wait another. So one extra round closes, off the grid, once the new leader has offered some.
const (
	// extraNotice lets the spends that waited at the gateways into the log, and all leaders time their last steps.
	extraNotice = 150 * time.Millisecond
	// extraSpacing is in rounds. So are deadlines, and at this spacing at most one of a spend's ten rounds is an extra one.
	extraSpacing = 10
)

// extraRound is the state of that rule.
type extraRound struct {
	wantedUntil time.Duration
	closesAt    time.Duration // zero unless one is planned
	notBefore   time.Duration
}

// noteNewLeader takes each verified offer.
func (s *Sequencer) noteNewLeader(o *wire.Offer) {
	now := s.env.Elapsed()
	secondRoundServes := now+extraNotice < s.began+s.cfg.RoundLength/2
	if o.Added > 0 && o.NewLeader && !secondRoundServes {
		s.extra.wantedUntil = now + maxPatience
		s.planExtraRound()
	}
}

// planExtraRound plans one if it is wanted, and no other round is closing or about to.
func (s *Sequencer) planExtraRound() {
	e, now := &s.extra, s.env.Elapsed()
	if now >= e.wantedUntil || now < e.notBefore || !s.mayClose() || s.nextTick-now < 2*extraNotice {
		return
	}
	e.closesAt, e.notBefore = now+extraNotice, now+extraSpacing*s.cfg.RoundLength
	s.env.After(extraNotice, func() {
		if e.closesAt = 0; s.mayClose() {
			s.close()
		}
	})
	s.sendAgendas()
}
