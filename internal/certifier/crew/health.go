package crew

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/proof"
)

const (
	// A checker that has missed reports for silentAfter loses its shards to any that
	// has not. It is given up on only at goneAfter, as the voter may be the one that stalled.
	silentAfter = 5 * check.ReportEvery
	goneAfter   = 2 * time.Second
	// steadyAfter is how long a checker must have been back before it takes shards from others.
	steadyAfter = 2 * time.Second
	// stuckLag is so far behind that one complaint is enough. If the seat is one of
	// only five, a round is waiting.
	stuckLag = 400 * time.Millisecond

	firstRest    = 10 * time.Second
	firstBlame   = time.Second
	longestSpell = 160 * time.Second
)

// health ranks a seat's checkers, best first. The shards go to those of the best rank that any has.
type health int

const (
	steady   health = iota
	returned        // it has only just been heard from again
	resting         // leaders found it slow
	silent
	gone
)

var healthNames = [...]string{steady: "steady", returned: "returned", resting: "resting", silent: "silent", gone: "gone"}

// member is an approved checker.
type member struct {
	name string
	key  proof.PublicKey

	heardUntil time.Duration // when its last report stops counting; zero if its connection has broken since
	goneAt     time.Duration
	backAt     time.Duration // when it was first heard after its last silence
	steadyAt   time.Duration

	firstComplaint, complaintsEnd time.Duration // of a run of them
	slowUntil                     time.Duration
	rest                          spell
}

func (m *member) presumeSteady(now time.Duration) {
	m.noteReport(now)
	m.steadyAt = now
}

func (m *member) noteReport(now time.Duration) {
	if now >= m.heardUntil {
		m.backAt, m.steadyAt = now, now+steadyAfter
	}
	m.heardUntil, m.goneAt = now+silentAfter, now+goneAfter
}

func (m *member) noteBreak() { m.heardUntil = 0 }

// noteComplaint takes a leader's word that the checker is some way behind another seat's.
// It is slow if that is far, or if complaints have gone on for longer than one of them lasts.
func (m *member) noteComplaint(lag, now, life time.Duration) {
	if now < m.backAt+steadyAfter/2 {
		return // it is still asking for what it missed
	}
	if now >= m.complaintsEnd {
		m.firstComplaint = now
	}
	m.complaintsEnd = now + life
	if lag >= stuckLag || now-m.firstComplaint >= life {
		m.slowUntil = now + life
	}
}

func (m *member) health(now time.Duration) health {
	switch {
	case now >= m.goneAt:
		return gone
	case now >= m.heardUntil:
		return silent
	case m.rest.runs(now):
		return resting
	case now < m.steadyAt:
		return returned
	}
	return steady
}

// fittest returns the members that are to have shards.
func fittest(members []*member, now time.Duration) []*member {
	best := silent
	for _, m := range members {
		best = min(best, m.health(now))
	}
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.health(now) != best })
}

// complaintLife bridges the gap between two rounds' complaints.
func (c *Crew) complaintLife() time.Duration { return max(c.env.Network.RoundLength*3/2, time.Second) }

// restTheSlow takes the work from checkers that leaders keep waiting for. Nothing asks
// why: a starved machine, a bad link and a wrong signature look alike. If that would
// be more than half of the seat, the load or the seat's distance is to blame, and all work on.
func (c *Crew) restTheSlow(now time.Duration) {
	if c.blameLoad.runs(now) {
		return
	}
	suspects := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return !m.rest.runs(now) && now >= m.slowUntil })
	if 2*len(suspects) > len(c.members) {
		c.blameLoad.begin(now, firstBlame)
		for _, m := range suspects {
			m.rest.ends, m.slowUntil = min(m.rest.ends, now), 0
		}
		return
	}
	for _, m := range suspects {
		if !m.rest.runs(now) {
			m.rest.begin(now, firstRest)
			c.env.Log.Warn("resting a checker that leaders keep waiting for", "checker", m.name, "for", m.rest.length)
		}
	}
}

// spell is a time that doubles whenever it is needed again soon. So a wrong guess
// costs little, and a right one is seldom put to the test.
type spell struct{ ends, length time.Duration }

func (s *spell) runs(now time.Duration) bool { return now < s.ends }

func (s *spell) begin(now, shortest time.Duration) {
	if now-s.ends > longestSpell {
		s.length = 0
	}
	s.length = min(max(2*s.length, shortest), longestSpell)
	s.ends = now + s.length
}
