package fence

import (
	"testing"
	"time"
)

// A learner is asked for that mark, before it takes the place of what may be the entry's only holder.
func TestARivalOfTheSameLengthDoesNotBecomeASeatsHighestMark(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(3, 0, 1)
	noted := c.note(claim, 5)
	c.want(claim, noted, c.noted(0, 3, 5))
	c.want(claim, c.rivalNote(claim, 4, 5), c.noted(0, 3, 5))
	if mark, _ := c.registries[0].SureMark(0); mark != noted.Mark {
		t.Fatalf("its mark is %v, and it noted %v", mark.Tip(), noted.Mark.Tip())
	}
}

// Three seats noted a long rival, and seat 1 heard of it from them. One of the three then lost its data, and helped to mark entry 5.
func TestASeatThatLostItsDataRecallsNoMarkThatAPeerHasOnlyHeardOf(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(3, 0, 1)
	marked, rival := c.note(claim, 5), c.rivalNote(claim, 4, 9)
	c.registries[1].Merge(4, Export{{Claim: claim, Mark: rival.Mark, Noted: rival.Mark.Tip()}})
	for _, seat := range []int{5, 6} {
		c.call(claim.Owner(), seat, rival)
		c.registries[1].Merge(seat, c.registries[seat].Export())
	}
	for seat := 1; seat <= 4; seat++ {
		c.call(claim.Owner(), seat, marked)
	}
	wiped := c.registries[0]
	wiped.Doubt(1)
	for _, peer := range []int{1, 2, 3, 5, 6} {
		wiped.Merge(peer, c.registries[peer].Export())
	}
	wiped.EndDoubt()
	if g := c.call(claim.Owner(), 0, &Ask{claim}).(*Granted).Grant; g.Noted != nil {
		t.Fatalf("its grant names %v as its own", g.Noted)
	}
	if c.Run(time.Second); wiped.Recovered() {
		t.Fatal("it has recovered, and so would not know after a restart that it had forgotten")
	}
	c.want(claim, c.note(claim, 6), c.noted(0, 3, 6))
	if !wiped.Recovered() {
		t.Fatal("it has not recovered on the next mark")
	}
}
