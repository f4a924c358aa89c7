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
)

// health ranks a seat's checkers, best first. The shards go to those of the best rank that any has.
type health int

const (
	steady   health = iota
	returned        // it has only just been heard from again
	silent
	gone
)

var healthNames = [...]string{steady: "steady", returned: "returned", silent: "silent", gone: "gone"}

// member is an approved checker.
type member struct {
	licensed
	name string
	key  proof.PublicKey

	short, stalled []uint16      // see check.Report
	sync           time.Duration // likewise

	heardUntil time.Duration // when its last report stops counting; zero if its connection has broken since
	goneAt     time.Duration
	backAt     time.Duration // when it was first heard after its last silence
	steadyAt   time.Duration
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

func (m *member) health(now time.Duration) health {
	switch {
	case now >= m.goneAt:
		return gone
	case now >= m.heardUntil:
		return silent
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
