package fence

import (
	"math"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/proof"
)

func (c *committee) move(replica int) {
	n := c.Node(roster.AggregatorName(0, replica))
	n.Key = c.Rekey(n.Name)
	n.Restart()
}

func (c *committee) signedRecord(term uint64, replica uint8, index uint64) Record {
	claim := c.claim(term, replica, 1)
	return Record{Claim: claim, Mark: c.note(claim, index).Mark}
}

func TestTwoPeersCannotPassOffAFormerKey(t *testing.T) {
	for name, forgedTerm := range map[string]uint64{"in its own last term": 3, "in a later term": 1 << 30} {
		for _, rosterIsLate := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := newCommittee(t, 1)
				last, forged := c.signedRecord(3, 0, 7), c.signedRecord(forgedTerm, 0, 1<<60)
				c.call(last.Claim.Owner(), 0, c.note(last.Claim, last.Mark.Index))
				last.Noted = last.Mark.Tip()
				if !rosterIsLate {
					c.move(0)
				}
				for seat := range 6 {
					c.registries[0].Merge(1+seat%2, Export{forged})
				}
				if got := c.registries[0].Export(); !slices.Equal(got, Export{last}) {
					t.Fatalf("it stores and passes on %+v", got)
				}
				if rosterIsLate {
					c.move(0)
				}
				c.wantGrant(c.claim(4, 1, 1), last.Mark)
			})
		}
	}
}

func TestOnePeerIsEnoughForAPresentKey(t *testing.T) {
	c := newCommittee(t, 1)
	held := c.signedRecord(5, 1, 7)
	c.registries[0].Merge(1, Export{held})
	c.registries[0].Merge(2, Export{c.signedRecord(math.MaxUint64-1, 1, 1)})
	c.move(2) // another replica
	stale := c.claim(4, 0, 1)
	c.want(stale, c.note(stale, 9), &Refused{held.Claim})
	c.want(stale, &Ask{Claim: c.claim(5, 0, 1)}, &Refused{held.Claim})
	c.wantGrant(c.claim(6, 0, 1), held.Mark)
}

func TestThreePeersVouchForAFormerKey(t *testing.T) {
	c := newCommittee(t, 1)
	shared := c.signedRecord(5, 0, 7)
	reports := []Record{c.signedRecord(1<<40, 0, 1), c.signedRecord(5, 0, 8), shared, shared, shared}
	c.move(0)
	for i, report := range reports {
		c.registries[0].Merge(1+i, Export{report})
	}
	c.Run(time.Second)
	c.seat(0).Crash()
	c.seat(0).Restart()
	c.wantGrant(c.claim(6, 1, 1), reports[2].Mark)
}

func TestFormerKeysMakeNoMandate(t *testing.T) {
	for _, leaving := range []string{roster.CertifierName(0), roster.AggregatorName(0, 0)} {
		c := newCommittee(t, 1)
		mandate := &Mandate{Claim: c.claim(1, 0, 1)}
		for seat := range proof.Quorum {
			mandate.Grants = append(mandate.Grants, c.call(mandate.Claim.Owner(), seat, &Ask{Claim: mandate.Claim}).(*Granted).Grant)
		}
		before := mandate.Verify(c.Network.ID, c.Roster, proof.Position{})
		c.Rekey(leaving)
		if after := mandate.Verify(c.Network.ID, c.Roster, proof.Position{}); before != nil || after == nil {
			t.Errorf("before %s left: %v; after: %v", leaving, before, after)
		}
	}
}

func TestStoredRecordsVerifyAfterAMoveAndAVoidClaim(t *testing.T) {
	for _, term := range []uint64{3, math.MaxUint64} {
		c := newCommittee(t, 1)
		stored := Record{Claim: c.claim(term, 0, 1), Mark: c.signedRecord(3, 0, 7).Mark}
		c.registries[0].put(stored)
		c.move(0)
		for range 2 {
			c.registries[0].flush()
			c.Run(time.Second)
			c.seat(0).Restart()
		}
		Inspect(c.seat(0).Disk, c.Network.ID, c.Roster, func(file string, err error) { t.Errorf("term %d: %s: %v", term, file, err) })
		c.wantGrant(c.claim(2000, 1, 1), stored.Mark)
	}
}

func TestTheCeiling(t *testing.T) {
	now := simloop.Start
	clock := uint64(now.UnixMilli())
	for _, c := range []struct {
		now           time.Time
		settled, want uint64
	}{
		{now, 0, clock},
		{now, clock, clock}, // a mark at the ceiling does not lift it
		{now.Add(time.Millisecond), clock, clock + 1},
		{time.Time{}, 7, leastCeiling},
		{now, 1 << 63, 1<<63 + headroom},
		{now, math.MaxUint64, math.MaxUint64 - 1},
	} {
		if got := Ceiling(c.now, c.settled); got != c.want {
			t.Errorf("at %v with %d settled: %d, want %d", c.now, c.settled, got, c.want)
		}
	}
	if Void(now.Add(-time.Hour), clock, 3) || Void(now, math.MaxUint64, math.MaxUint64) || !Void(now, 1<<45, 3) {
		t.Error("a term is void only if it is unmarked and far over the ceiling")
	}
}

// Its refusal and the liars' would be three, which every replica follows, to a
// term that no right clock allows for a year.
func TestLiarsCannotLeadAFastClockToAFarTerm(t *testing.T) {
	c := newCommittee(t, 1)
	c.seat(0).ClockOffset = 365 * 24 * time.Hour
	forged := c.signedRecord(uint64(c.seat(0).Env.Now().UnixMilli()), 0, 1) // the roster does not show the move yet
	c.registries[0].Merge(1, Export{forged})
	c.registries[0].Merge(2, Export{forged})
	c.wantGrant(c.claim(4, 1, 1), Mark{})
}

func TestOnePeerIsEnoughJustAboveAFarTermThatThreeVouchFor(t *testing.T) {
	c := newCommittee(t, 1)
	newest := c.signedRecord(1<<40+1, 1, 9)
	c.registries[0].Merge(1, Export{newest})
	for seat := 2; seat <= 3; seat++ {
		c.registries[0].Merge(seat, Export{c.signedRecord(1<<40, 0, 7)})
	}
	c.wantGrant(c.claim(1<<40+2, 0, 1), newest.Mark)
}
