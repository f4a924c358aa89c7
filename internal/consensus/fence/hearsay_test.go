package fence

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// forgetKeysOf moves a replica so often that anyone can make up what a key of its name may have signed.
func (c *committee) forgetKeysOf(replica int) {
	for range roster.KeptKeys + 1 {
		c.move(replica)
	}
}

func TestTwoPeersCannotPassOffAForgottenKey(t *testing.T) {
	for _, term := range []uint64{3, 4, 1 << 30, 1 << 62} {
		c := newCommittee(t, 1)
		last := c.signedRecord(3, 1, 7)
		c.call(last.Claim.Owner(), 0, c.note(last.Claim, last.Mark.Index))
		c.forgetKeysOf(0)
		for seat := 1; seat <= 2; seat++ {
			if c.registries[0].Merge(seat, Export{{Claim: Claim{Term: term}, Mark: Mark{Term: term, Index: 1 << 60}}}) {
				t.Errorf("it takes a mark of term %d that nobody signed", term)
			}
		}
		c.wantGrant(c.claim(4, 1, 1), last.Mark)
	}
}

func TestALiarsMarkIsNotStoredBesideTrueOnes(t *testing.T) {
	for _, forged := range []Mark{{Term: 5, Index: 7, Link: proof.Hash{1}}, {Term: 4, Index: 1 << 60}} {
		for liar := range 3 {
			c := newCommittee(t, 1)
			genuine := c.signedRecord(5, 1, 7)
			c.forgetKeysOf(0)
			for i, report := range slices.Insert(Export{genuine, genuine}, liar, Record{Claim: genuine.Claim, Mark: forged}) {
				c.registries[0].Merge(1+i, Export{report})
			}
			if stored := c.registries[0].record(0).Mark; stored == forged {
				t.Fatalf("it stores and passes on the liar's mark at %v", stored.Position())
			}
			c.wantGrant(c.claim(6, 1, 1), genuine.Mark)
		}
	}
}

func TestAPeerIsHeldOnceNoLogThatGoesOnIsAheadThere(t *testing.T) {
	for name, end := range map[string]func(*committee){
		"a later leader marks": func(c *committee) {
			later := c.claim(6, 1, 1)
			c.call(later.Owner(), 0, c.note(later, 9))
		},
		"the log is restarted": func(c *committee) {
			c.Roster.SetRestart(roster.Restart{Replaces: 5, At: proof.Position{Term: 2000, Index: 1 << 32}})
		},
		"its split is called off": func(c *committee) { c.Roster.Drop(0) },
	} {
		c := newCommittee(t, 1)
		ahead := Export{c.signedRecord(5, 0, 7)}
		c.move(0)
		before := c.registries[0].Merge(1, ahead)
		if end(c); before || !c.registries[0].Merge(1, ahead) {
			t.Errorf("it is held before %s (%v), or not afterwards", name, before)
		}
	}
}

// Seats 0, 3 and 4 have granted a term, beside two liars. Seats 5 and 6 have granted it to a rival.
func TestAWipedSeatGivesNoTermASecondMandate(t *testing.T) {
	c := newCommittee(t, 1)
	won, rival := c.claim(5, 0, 1), c.claim(5, 1, 1)
	for seat, claim := range []Claim{won, rival, rival, won, won, rival, rival} {
		c.call(claim.Owner(), seat, &Ask{Claim: claim})
	}
	c.seat(0).Kill()
	c.seat(0).Disk = disk.NewMem()
	c.seat(0).Restart()
	seat := c.registries[0]
	seat.Doubt(doubtNonce)
	for _, peer := range []int{1, 2, 5, 6, 3} {
		if !seat.Merge(peer, c.registries[peer].Export()) {
			t.Fatalf("seat %d does not count", peer)
		}
	}
	seat.EndDoubt()
	c.Run(time.Second)
	c.want(rival, &Ask{Claim: rival}, &Refused{won})
	if seat.Recovered() {
		t.Fatal("it has recovered, and after a restart would grant the rival's claim")
	}
	if c.want(won, c.note(won, 1), c.noted(0, 5, 1)); !seat.Recovered() {
		t.Fatal("it has not recovered, though a mark shows who won")
	}
}
