package aggregator

import (
	"time"

	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/wire"
)

// minBusyRound is the number of waiting spends from which closing a round takes
// long enough to be worth clearing the way for.
const minBusyRound = 16384

// feeder streams marked spends to the certifiers, who check their signatures
// while the round is open. It pauses while a busy round closes: the next
// round's spends have time in hand, and the witness needs the same links and cores.
type feeder struct {
	held    []*wire.Ahead
	pauses  int // how many there have been, so that a timer ends only its own
	holding bool
}

func ahead(index uint64, spends []byte) *wire.Ahead {
	return &wire.Ahead{Index: index, Bulk: wire.Bulk{Data: tamperSpends(spends)}}
}

func (a *leader) feed(index uint64, spends []byte) {
	a.feeder.held = append(a.feeder.held, ahead(index, spends))
	if !a.feeder.holding {
		a.resumeFeed()
	}
}

func (a *leader) pauseFeed(d time.Duration) {
	f := &a.feeder
	f.holding, f.pauses = true, f.pauses+1
	pause := f.pauses
	a.env.After(d, func() {
		if f.pauses == pause {
			a.resumeFeed()
		}
	})
}

func (a *leader) resumeFeed() {
	f := &a.feeder
	for _, m := range f.held {
		loop.Broadcast(a.env, a.env.Roster().Certifiers(), m)
	}
	clear(f.held)
	f.held, f.holding = f.held[:0], false
}
