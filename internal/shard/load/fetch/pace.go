package fetch

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

const (
	firstHalvings, mostHalvings = 9, 12
	// A page may wait this much longer than the quickest has. The rounds share the link, and must not wait long.
	growsUnder, shrinksOver = 250 * time.Millisecond, 750 * time.Millisecond
)

// pace sizes the pages, and so what is in flight. They start small enough for the slowest link, and grow until they queue.
type pace struct {
	halvings uint8
	quickest time.Duration // about the round trip
}

// resize goes by how long a page of so many leaves has taken. One that is nearly empty says nothing for a larger size.
func (p *pace) resize(r request, leaves int, took time.Duration) {
	if p.quickest == 0 || took < p.quickest {
		p.quickest = took
	}
	switch queued := took - p.quickest; {
	case queued > shrinksOver:
		p.slowDown(r)
	case queued < growsUnder && r.halvings > 0 && r.halvings == p.halvings && 2*leaves >= wire.PageSize(r.halvings):
		p.halvings--
	}
}

func (p *pace) slowDown(r request) { p.halvings = max(p.halvings, min(r.halvings+1, mostHalvings)) }
