package aggregator

import (
	"time"

	"keelstone.example/keelstone/internal/ballot"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	// newsTime is ample for a certifier's word to reach us by way of the sequencer.
	newsTime = 100 * time.Millisecond
	doubtFor = 30 * time.Second
)

// doubts finds the certifiers that call a slice done and do not hold it. Two of
// those would let the window follow the third quickest honest certifier, when a
// slice needs the fifth.
type doubts struct {
	last  wire.StepDone                      // the last step of our newest slice
	said  [proof.CommitteeSize]time.Duration // when each called it done; 0 if it has not
	until [proof.CommitteeSize]time.Duration
}

func (d *doubts) expect(last wire.StepDone) {
	d.last, d.said = last, [proof.CommitteeSize]time.Duration{}
}

// believe notes a certifier's word, and reports whether it counts.
func (d *doubts) believe(seat int, m *wire.StepDone, now time.Duration) bool {
	if *m == d.last && d.said[seat] == 0 {
		d.said[seat] = now
	}
	var doubted ballot.Seats
	for s, until := range d.until {
		if now < until {
			doubted.Add(s)
		}
	}
	return !doubted.Has(seat) || doubted.Blocking() // so many are not all liars
}

// compare takes the sequencer's list of those that do not hold our newest slice.
func (d *doubts) compare(lacking ballot.Seats, now time.Duration) {
	for seat, said := range d.said {
		if said != 0 && now-said > newsTime && lacking.Has(seat) {
			d.until[seat] = now + doubtFor
		}
	}
}
