package propose

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
)

// agendaLife is how long an agenda that is not repeated keeps out one that ranks lower.
const agendaLife = time.Second

// Calendar is what a replica knows of the rounds that are not certified yet.
// Followers keep it too, so that a new leader can start at once.
type Calendar struct {
	agenda    *wire.Agenda // nil until one is heard
	sequencer string
	heardAt   time.Duration
	beganAt   time.Duration // when that agenda was first heard, repeats aside
	closesAt  time.Duration // when its ClosesIn ends
	cutRoseAt time.Duration // when a sealed round last took more of the shard's log
	// earlier has the shard's cuts in the rounds before the agenda's certified one, oldest first.
	earlier []proof.Position
	// closed is when the latest rounds were heard to close, newest first.
	closed [ballot.MaxAncestors + 2]time.Duration
	held   bool // the newest of those closes was held up
}

// Take keeps an agenda, and reports whether it did.
func (c *Calendar) Take(from roster.Node, m *wire.Agenda, now time.Duration) bool {
	if len(m.Cuts) == 0 {
		return false
	}
	outranked := c.Current(now) && m.Compare(c.agenda) < 0
	if outranked {
		return false
	}
	if m.Closed && c.agenda != nil && m.Compare(c.agenda) != 0 {
		copy(c.closed[1:], c.closed[:])
		c.closed[0], c.held = now, c.agenda.ClosesIn < 0 && len(m.Cuts) > ballot.MaxAncestors
	}
	switch closesAt := now + m.ClosesIn; {
	case c.agenda == nil || m.Compare(c.agenda) != 0:
		c.beganAt, c.closesAt = now, closesAt
	case m.ClosesIn <= 0 || closesAt < c.closesAt: // a copy that came a long way, through a follower, does not put the close off
		c.closesAt = closesAt
	}
	if _, cut := c.Sealed(); m.Cuts[len(m.Cuts)-1].Index > cut {
		c.cutRoseAt = now
	}
	c.keepEarlier(m)
	c.agenda, c.sequencer, c.heardAt = m, from.Name, now
	return true
}

// keepEarlier keeps the cuts that the next agenda no longer names, as far as the last one had them.
func (c *Calendar) keepEarlier(next *wire.Agenda) {
	a := c.agenda
	if a == nil || next.Certified < a.Certified || next.Certified > a.Round() {
		c.earlier = nil
		return
	}
	c.earlier = append(c.earlier, a.Cuts[:next.Certified-a.Certified]...)
	c.earlier = c.earlier[max(len(c.earlier)-flow.DeadlineRounds, 0):]
}

// cutsAfter returns the shard's cuts in the sealed rounds after an applied one, if it has them all.
// Some may be certified already: a round is applied only once it is on disk, and a leader that
// waited for that would build nothing for as long as its syncs took most of a round.
func (c *Calendar) cutsAfter(applied uint64) (cuts []proof.Position, known bool) {
	if c.agenda == nil {
		return nil, false
	}
	first := c.agenda.Certified - uint64(len(c.earlier))
	if applied+1 < first {
		return nil, false
	}
	cuts = slices.Concat(c.earlier, c.agenda.Cuts)
	return cuts[min(applied+1-first, uint64(len(cuts))):], true
}

// Current reports whether a sequencer has been heard lately.
func (c *Calendar) Current(now time.Duration) bool {
	return c.agenda != nil && now-c.heardAt < agendaLife
}

// Sequencer names the replica that sent the agenda, or nobody.
func (c *Calendar) Sequencer() string { return c.sequencer }

// Certified returns the newest round that the sequencer says is certified.
func (c *Calendar) Certified() uint64 {
	if c.agenda == nil {
		return 0
	}
	return c.agenda.Certified
}

// Sealed returns the newest round that is known to be sealed, and the log index of its cut.
func (c *Calendar) Sealed() (round, cut uint64) {
	if c.agenda == nil {
		return 0, 0
	}
	return c.agenda.Round() - 1, c.agenda.Cuts[len(c.agenda.Cuts)-1].Index
}

// CutRoseAt returns when a round was last sealed with more of the shard's log.
func (c *Calendar) CutRoseAt() time.Duration { return c.cutRoseAt }

// Planned returns the latest close that the sequencer has planned, even if that has passed. Later ones are whole rounds after it.
func (c *Calendar) Planned() (slot flow.Slot, known bool) {
	if c.agenda == nil {
		return flow.Slot{}, false
	}
	return flow.Slot{Close: c.closesAt, Patience: c.agenda.Patience}, true
}

// nextClose returns when the next round is expected to close. With a slow committee that is not when it is planned:
// each close waits for the certificate of the third round before it, so the gaps between closes repeat.
// A far leader that went by the plan would end its slices up to a round too soon, or skip them.
func (c *Calendar) nextClose(roundLength time.Duration) time.Duration {
	if !c.held {
		return c.closesAt
	}
	gap := c.closed[ballot.MaxAncestors] - c.closed[ballot.MaxAncestors+1]
	return max(c.closesAt, c.closed[0]+min(gap, roundLength))
}

// slot returns the timetable of the agenda's round, or of a later one. A later
// one may have less patience, unless this shard is the only one.
func (c *Calendar) slot(round uint64, sole bool, roundLength, now time.Duration) flow.Slot {
	a := c.agenda
	later := round - a.Round()
	if a.Closed && later == 0 {
		return flow.Slot{Closed: true, Close: c.beganAt, Patience: a.Patience}
	}
	expected := c.nextClose(roundLength)
	if later == 0 {
		return flow.Slot{Close: max(expected, now), Overdue: max(now-expected, 0), Patience: a.Patience}
	}
	if a.Closed {
		later--
	}
	patience := a.Patience
	if !sole {
		patience = min(patience, wire.MinPatience)
	}
	return flow.Slot{Close: max(expected, now) + time.Duration(later)*roundLength, Patience: patience}
}
