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
	restFor     = time.Minute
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
	steadyAt   time.Duration

	// The first and the latest of a run of complaints, and when that run is over.
	firstComplaint, lastComplaint, complaintsEnd time.Duration
	restEnds                                     time.Duration
}

func (m *member) presumeSteady(now time.Duration) {
	m.noteReport(now)
	m.steadyAt = now
}

func (m *member) noteReport(now time.Duration) {
	if now >= m.heardUntil {
		m.steadyAt = now + steadyAfter
	}
	m.heardUntil, m.goneAt = now+silentAfter, now+goneAfter
}

func (m *member) noteBreak() { m.heardUntil = 0 }

// noteComplaint takes a leader's word that the checker was well behind another seat's.
func (m *member) noteComplaint(now, life time.Duration) {
	if now >= m.complaintsEnd {
		m.firstComplaint = now
	}
	m.lastComplaint, m.complaintsEnd = now, now+life
}

// slow reports whether complaints have gone on for longer than one of them lasts.
func (m *member) slow(now, life time.Duration) bool {
	return now < m.complaintsEnd && m.lastComplaint-m.firstComplaint >= life
}

func (m *member) health(now time.Duration) health {
	switch {
	case now >= m.goneAt:
		return gone
	case now >= m.heardUntil:
		return silent
	case now < m.restEnds:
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
	if now < c.blamedLoadUntil {
		return
	}
	suspects := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool {
		return now >= m.restEnds && !m.slow(now, c.complaintLife())
	})
	if 2*len(suspects) > len(c.members) {
		c.blamedLoadUntil = now + restFor
		for _, m := range suspects {
			m.restEnds = 0
		}
		return
	}
	for _, m := range suspects {
		if now >= m.restEnds {
			m.restEnds = now + restFor
			c.env.Log.Warn("resting a checker that leaders keep waiting for", "checker", m.name, "for", restFor)
		}
	}
}
