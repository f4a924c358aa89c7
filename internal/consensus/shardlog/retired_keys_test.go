package shardlog

import (
	"crypto/ed25519"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/test/known"
)

// retire gives a seat a new key, and returns the old.
func (s *shard) retire(seat int) ed25519.PrivateKey {
	n := s.certifiers[seat]
	retired := n.Key
	n.Kill()
	n.Key = s.Rekey(n.Name)
	n.Restart()
	return retired
}

// opensTermOnARival has two seats note a rival of the entry, and adds a grant of seat 0 that names
// it too, under the key that steal returns. It reports whether a follower acknowledges the new term.
func (c *turncoat) opensTermOnARival(steal func() ed25519.PrivateKey) bool {
	rival := c.before.longer("rival", 1)
	c.feed(c.other, rival)
	c.mark(rival, nil, 5, 6)
	key := steal()
	c.showOnly(0, 1, 2, 5, 6)
	tip := rival.tip()
	c.mandate.Grants[0] = fence.SignGrant(c.Network.ID, key, c.mandate.Claim, c.mandate.Generation, 0, fence.Mark{Term: tip.Term, Index: tip.Index, Link: tip.Link}, &tip)
	opened := rival.with(c.term, nil)
	c.feed(c.other, opened[1:])
	_, acked := c.acks[opened.tip()]
	return acked
}

const rivalIsOpened = "a follower acknowledges a new term after the rival, and so the seats would mark that"

func TestALiarWithARetiredKeyReplacesNoMarkedEntry(t *testing.T) {
	c := newTurncoat(t)
	if c.opensTermOnARival(func() ed25519.PrivateKey { return c.retire(0) }) {
		t.Fatal(rivalIsOpened)
	}
	c.leave()
}

func TestOpenALiarBesideALyingSeatReplacesNoMarkedEntry(t *testing.T) {
	c := newTurncoat(t)
	known.Check(t, !c.opensTermOnARival(func() ed25519.PrivateKey { return c.certifiers[0].Key }), rivalIsOpened)
}

// The shard's own checks fail the test if any replica reads the rival.
func TestRetiredKeysProveNoRivalOfAMarkedEntry(t *testing.T) {
	c := newTurncoat(t)
	rival := c.before.longer("rival", 2)
	c.feed(c.other, rival)
	c.mark(rival, nil, 5, 6)
	forged := &fence.Proof{Term: c.term}
	for seat := range 3 {
		c.answers[seat] = fence.SignNoted(c.Network.ID, c.retire(seat), 0, uint8(seat), rival.tip(), 0)
	}
	for _, seat := range []uint8{0, 1, 2, 5, 6} {
		forged.Notes = append(forged.Notes, fence.SeatNote{Seat: seat, Index: rival.tip().Index, Signature: c.answers[seat].Signature})
	}
	c.Run(time.Second)
	c.other.log.Handle(c.self, forged)
	c.proof = forged
	if c.mark(rival, nil, 3); c.answers[3] != nil && c.answers[3].Index == rival.tip().Index {
		t.Fatal("a seat has skipped from the marked entry to its rival")
	}
	c.leave()
}

// Three of the term's five grants are retired, and the only follower that is left has lost its log.
func TestAFollowerThatNeedsRetiredGrantsGetsANewTerm(t *testing.T) {
	s, a, b, c := settled(t)
	term := a.term
	for _, g := range a.log.leading.mandate.Grants[:3] {
		s.retire(int(g.Seat))
		s.commit(1)
	}
	b.Restart()
	s.commit(1)
	if s.converge(); a.term != term {
		t.Fatalf("term %d ended, though no follower needed its grants", term)
	}
	c.Kill()
	b.restore(disk.NewMem())
	s.await("a new term", 10*time.Second, func() bool { return s.leader() != nil && s.leader().term > term })
	s.commit(1)
	s.converge()
}

// Two seats are far behind. One of the five that noted the last mark is retired, and another dies.
func TestSeatsThatCannotSkipOnARetiredKeysNoteGetANewTerm(t *testing.T) {
	s, a, _, _ := settled(t)
	s.Hook = func(p *simloop.Packet) { p.Drop = p.To == s.certifiers[5] || p.To == s.certifiers[6] }
	s.commit(40)
	s.certifiers[0].Kill()
	s.Rekey(s.certifiers[0].Name)
	s.certifiers[1].Kill()
	s.Hook = nil
	term := a.term
	s.await("a new term", 10*time.Second, func() bool { return s.leader() != nil && s.leader().term > term })
	s.commit(1)
	s.converge()
}

// A new term could not begin, and the leader must stay to say that it refuses spends.
func TestALeaderWhoseProofIsRetiredStaysWhileThreeSeatsAreDown(t *testing.T) {
	s, a, _, _ := settled(t)
	for _, n := range s.certifiers[:3] {
		n.Kill()
		s.Rekey(n.Name)
	}
	if s.Run(10 * time.Second); s.leader() != a {
		t.Fatalf("it has stepped down\n%s", s.describe())
	}
}

// As above, but two seats lie. They helped to mark the last entry, and answer each later mark with their note of that one.
func TestLiarsThatRepeatOldNotesKeepNoStrandedTermAlive(t *testing.T) {
	s, a, _, _ := settled(t)
	s.Hook = func(p *simloop.Packet) { p.Drop = p.To == s.certifiers[5] || p.To == s.certifiers[6] }
	s.commit(40)
	term, last := a.term, a.log.Marked().Index
	s.retire(0)
	s.Hook = func(p *simloop.Packet) {
		if n, is := p.Message.(*fence.Noted); is && n.Term == term && (p.From == s.certifiers[1] || p.From == s.certifiers[2]) {
			p.Message = &fence.Noted{Term: term, Index: last, Sent: n.Sent}
		}
	}
	e := s.propose(a)
	s.await("a mark", 10*time.Second, func() bool { return s.marked(e) })
	s.converge()
}

// The follower first sees the term's grants under a roster that lacks one of their keys. Two more are liars', and name no mark.
func TestAFollowerCountsAGrantOnceItsRosterHasTheKey(t *testing.T) {
	s, a, b, c := settled(t)
	b.Kill()
	stale := s.Roster
	s.retire(0)
	s.certifiers[5].Kill()
	s.certifiers[6].Kill()
	s.Hook = func(p *simloop.Packet) {
		if m, is := p.Message.(*fence.Granted); is && (m.Grant.Seat == 1 || m.Grant.Seat == 2) {
			grant := fence.SignGrant(s.Network.ID, p.From.Key, m.Claim, m.Generation, m.Grant.Seat, fence.Mark{}, nil)
			p.Message = &fence.Granted{Claim: m.Claim, Grant: grant, Generation: m.Generation}
		}
	}
	a.Restart()
	s.commit(1)
	leader := s.leader()
	b.Roster = stale
	b.Restart()
	s.Run(time.Second)
	b.Roster = nil
	if leader == a {
		c.Kill()
	} else {
		a.Kill()
	}
	s.commit(1)
	s.converge()
}

// A learner vouches for nothing that it copies. Three of the term's grants are retired when it takes a replica's place.
func TestAFollowerWithOnlyCopiedEntriesGetsANewTerm(t *testing.T) {
	s, a, b, c := settled(t)
	for _, g := range a.log.leading.mandate.Grants[:3] {
		s.retire(int(g.Seat))
		s.commit(1)
	}
	s.converge()
	s.sever(b)
	e := s.commit(1)
	b.log.wal.Append(wal.Entry{Position: e.Position, Data: e.Data, Sum: disk.Checksum(0, e.Data)}.LinkedTo(b.log.wal.Link(e.Index - 1)))
	b.log.rebuild()
	b.log.settle()
	s.Run(100 * time.Millisecond)
	b.Restart()
	c.Kill()
	s.Heal()
	term := a.term
	s.propose(a)
	s.await("a new term", 10*time.Second, func() bool { return s.leader() != nil && s.leader().term > term })
	s.commit(1)
	s.converge()
}
