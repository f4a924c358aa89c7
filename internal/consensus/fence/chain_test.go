package fence

import (
	"crypto/ed25519"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// rivalNote marks a branch that leaves the tests' log after one index, and ends at another.
func (c *committee) rivalNote(claim Claim, after, index uint64) *Note {
	tip := tipAt(claim.Term, after)
	chain := Chain{Previous: tip.Link}
	for digest := (proof.Hash{9}); tip.Index < index; tip = tip.Next(claim.Term, digest) {
		chain.Digests = append(chain.Digests, digest[:]...)
	}
	n := c.bareNote(claim, tip)
	n.Chain = chain
	return n
}

func (c *committee) proofOf(term, index uint64, seats ...int) *Proof {
	p := &Proof{Term: term}
	for _, seat := range seats {
		p.Notes = append(p.Notes, SeatNote{Seat: uint8(seat), Index: index, Signature: c.noted(seat, term, index).Signature})
	}
	return p
}

func TestASeatNotesNoRivalOfItsLastMark(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(3, 0, 1)
	c.want(claim, c.note(claim, 5), c.noted(0, 3, 5))
	c.seat(0).Restart()
	c.want(claim, c.rivalNote(claim, 4, 9), &Heard{Term: 3})
	c.want(claim, c.rivalNote(claim, 4, 5), c.noted(0, 3, 5))
	c.want(claim, c.rivalNote(claim, 3, 4), c.noted(0, 3, 5))
	c.want(claim, c.note(claim, 9), c.noted(0, 3, 9))
}

func TestASeatSkipsMarksOnlyOnAProof(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(3, 0, 1)
	c.want(claim, c.note(claim, 5), c.noted(0, 3, 5))
	later := c.bareNote(claim, tipAt(3, 9))
	later.Chain = Chain{Previous: tipAt(3, 8).Link, Digests: make([]byte, digestSize)}
	otherGeneration := c.proofOf(3, 8, 1, 2, 3, 4, 5)
	otherGeneration.Generation++
	for _, p := range []*Proof{nil, c.proofOf(3, 8, 1, 2, 3, 4), c.proofOf(3, 8, 1, 2, 3, 4, 4), c.proofOf(3, 7, 1, 2, 3, 4, 5), c.proofOf(2, 8, 1, 2, 3, 4, 5), otherGeneration} {
		later.Proof = p
		c.want(claim, later, &Heard{Term: 3})
	}
	rival := c.rivalNote(claim, 4, 9)
	rival.Proof = c.proofOf(3, 4, 1, 2, 3, 4, 5)
	c.want(claim, rival, &Heard{Term: 3})
	later.Proof = c.proofOf(3, 8, 1, 2, 3, 4, 5)
	c.want(claim, later, c.noted(0, 3, 9))
}

// Seats 0 to 4 marked entry 5, and the other two have a longer rival. Seat 4 does not brief seat 0.
func TestASeatThatLostItsDataNotesNoRivalOfWhatItHelpedToMark(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(3, 0, 1)
	for seat, n := range []*Note{c.note(claim, 5), c.note(claim, 6), c.note(claim, 7), c.note(claim, 5), c.rivalNote(claim, 4, 9), c.rivalNote(claim, 4, 9)} {
		c.call(claim.Owner(), seat+1, n)
	}
	wiped := c.registries[0]
	wiped.Doubt(1)
	for _, peer := range []int{1, 2, 3, 5, 6} {
		wiped.Merge(peer, c.registries[peer].Export())
	}
	wiped.EndDoubt()
	if g := c.call(claim.Owner(), 0, &Ask{claim}).(*Granted).Grant; g.Noted != nil || g.Mark.Index != 9 {
		t.Fatalf("its grant names %v as its own, and %v as the highest", g.Noted, g.Mark)
	}
	c.want(claim, c.rivalNote(claim, 4, 10), &Heard{Term: 3})
	c.want(claim, c.note(claim, 7), c.noted(0, 3, 7))
}

func TestASeatThatLostItsDataTakesAMarkThatThreePeersShowForItsOwn(t *testing.T) {
	c := newCommittee(t, 1)
	claim, wiped := c.claim(3, 0, 1), c.registries[0]
	wiped.Doubt(1)
	for peer := 1; peer <= proof.Quorum; peer++ {
		c.call(claim.Owner(), peer, c.note(claim, 5))
		wiped.Merge(peer, c.registries[peer].Export())
	}
	wiped.EndDoubt()
	c.Run(time.Second)
	c.seat(0).Restart()
	c.want(claim, c.rivalNote(claim, 4, 9), &Heard{Term: 3})
}

func TestALeaderCountsOnlyNotesThatItsFollowersWillTake(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(2, 0, 1)
	c.hear = func(roster.Node, any) {}
	marker, seats := newMarker(c.Node(claim.Owner()).Env, claim, 7), c.Roster.Certifiers()
	marker.Commit(7)
	marker.Add(seats[0], c.noted(1, 2, 7))
	marker.Add(seats[1], SignNoted(c.Network.ID, c.seat(1).Key, 0, 1, c.rivalNote(claim, 4, 7).Mark.Tip(), 0))
	for _, seat := range seats[2:] {
		if marker.Marked() != 0 {
			t.Fatalf("it is marked before seat %d has answered", seat.Index)
		}
		marker.Add(seat, c.noted(seat.Index, 2, 7))
	}
	if proved := marker.Proof().Marked(c.Network.ID, c.Roster, 0, stretch{tipAt(2, 7)}.linkAt); marker.Marked() != 7 || proved != 7 {
		t.Fatalf("%d is marked, and %d proved", marker.Marked(), proved)
	}
}

func TestADeputysNoteCountsOnlyWithItsSeatsWarrant(t *testing.T) {
	c := newCommittee(t, 1)
	deputy := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for warrantor, want := range []uint64{7, 0} {
		p, w := c.proofOf(2, 7, 1, 2, 3, 4), &wire.Warrant{Key: proof.PublicKey(deputy[ed25519.SeedSize:])}
		w.Signature = proof.Signature(sign(c.seat(warrantor).Key, w.Statement(c.Network.ID, 0)))
		p.Notes = append(p.Notes, SeatNote{Index: 7, Signature: SignNoted(c.Network.ID, deputy, 0, 0, tipAt(2, 7), 0).Signature, Warrant: w})
		if got := p.Marked(c.Network.ID, c.Roster, 0, stretch{tipAt(2, 7)}.linkAt); got != want {
			t.Errorf("with seat %d's warrant for seat 0, %d is marked", warrantor, got)
		}
	}
}

// The seat is needed, and its last mark is far before the digests that the leader keeps.
func TestASeatThatHasMissedManyMarksNotesTheNext(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(1, 0, 1)
	marker := newMarker(c.Node(claim.Owner()).Env, claim, 200)
	c.hear = func(from roster.Node, m any) { marker.Add(from, m.(*Noted)) }
	mark := func(index uint64) {
		marker.Acknowledge(c.ack(claim, 1, index))
		marker.Commit(index)
		if c.Run(50 * time.Millisecond); marker.Marked() != index {
			t.Fatalf("%d is marked, and not %d", marker.Marked(), index)
		}
	}
	mark(1)
	c.seat(0).Crash()
	mark(100)
	c.seat(0).Restart()
	c.seat(1).Crash()
	c.seat(2).Crash()
	mark(200)
}

// BenchmarkProof is what a mark adds at each replica.
func BenchmarkProof(b *testing.B) {
	c := newCommittee(b, 1)
	p, links := c.proofOf(2, 7, 0, 1, 2, 3, 4), stretch{tipAt(2, 7)}.linkAt
	for b.Loop() {
		p.Marked(c.Network.ID, c.Roster, 0, links)
	}
}

// BenchmarkSignNoted is what it adds at each seat.
func BenchmarkSignNoted(b *testing.B) {
	c := newCommittee(b, 1)
	for b.Loop() {
		SignNoted(c.Network.ID, c.seat(0).Key, 0, 0, Tip{}, 0)
	}
}
