package shardlog

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
)

// turncoat is a leader that has just had an entry marked, and from then on lies. Seats 5 and 6 lack that
// entry, and so does one follower. The other is its holder, and has not heard that it is marked.
type turncoat struct {
	*forger
	holder, other *replica
	before, entry branch
	acks          map[fence.Tip]fence.Ack
	answers       [roster.Seats]*fence.Noted // each seat's last
	proof         *fence.Proof               // of the entry
}

// branch is a log's entries from the last that all have.
type branch []wal.Entry

func (b branch) last() wal.Entry { return b[len(b)-1] }

func (b branch) tip() fence.Tip {
	return fence.Tip{Term: b.last().Term, Index: b.last().Index, Link: b.last().Link}
}

func (b branch) with(term uint64, data []byte) branch {
	at := proof.Position{Term: term, Index: b.last().Index + 1}
	return append(slices.Clip(b), wal.Entry{Position: at, Data: data, Sum: disk.Checksum(0, data)}.LinkedTo(b.last().Link))
}

func (b branch) longer(name string, entries int) branch {
	for i := range entries {
		b = b.with(b.last().Term, fmt.Appendf(nil, "<%s %d>", name, i))
	}
	return b
}

func newTurncoat(t *testing.T) *turncoat {
	s, liar, holder, other := settled(t)
	c := &turncoat{forger: &forger{shard: s}, holder: holder, other: other, acks: map[fence.Tip]fence.Ack{}}
	c.self, _ = s.Roster.Node(liar.Name)
	c.term, c.mandate = liar.term, liar.log.leading.mandate
	last := liar.log.wal.Last()
	c.before = branch{{Position: last, Link: liar.log.wal.Link(last.Index)}}
	s.Hook = func(p *simloop.Packet) {
		_, isProof := p.Message.(*fence.Proof)
		p.Drop = p.From == liar.Node && (isProof || p.To == other.Node || p.To == s.certifiers[5] || p.To == s.certifiers[6])
	}
	c.entry, c.proof = c.before.with(c.term, s.commit(1).Data), liar.log.leading.marker.Proof()
	for _, r := range s.replicas {
		r.ineligible = true
		r.log.SetEligible(false)
	}
	liar.Kill()
	s.Run(doubtTime + 10*time.Millisecond)
	c.claim(0, func(fence.Grant) bool { return false }) // only to start a process that the test speaks for
	c.term, c.mandate = c.entry.tip().Term, c.mandateOf(holder)
	s.Hook = c.overhear
	return c
}

func (c *turncoat) mandateOf(r *replica) *fence.Mandate { return new(r.log.mandates[c.self.Index]) }

func (c *turncoat) overhear(p *simloop.Packet) {
	from, _ := c.Roster.Node(p.From.Name)
	switch m := p.Message.(type) {
	case *Signal:
		if m.Ack != nil {
			tip := c.replicas[from.Index].log.wal.Tip(m.Index)
			c.acks[tip] = fence.Ack{Replica: uint8(from.Index), Index: tip.Index, Link: tip.Link, Signature: *m.Ack}
		}
	case *fence.Noted:
		c.answers[from.Index] = m
	}
}

// feed sends a follower a branch, and calls it all marked.
func (c *turncoat) feed(r *replica, b branch) {
	for i, e := range b[1:] {
		r.log.Handle(c.self, &Signal{Type: pb.MsgHeartbeat, Term: c.term, Mandate: c.mandate})
		r.log.Handle(c.self, &Append{
			Term: c.term, AfterTerm: b[i].Term, After: b[i].Index, Previous: e.Previous,
			EntryTerm: e.Term, Mark: e.Index, Sum: e.Sum, Bulk: wire.Bulk{Data: e.Data},
		})
		c.Run(10 * time.Millisecond)
	}
}

// mark asks some seats to note the end of a branch, and shows a follower their answers.
func (c *turncoat) mark(b branch, shown *replica, seats ...int) {
	env, tip := c.Node(c.self.Name).Env, b.tip()
	ack, acked := c.acks[tip]
	if !acked {
		c.t.Fatalf("no follower has acknowledged %v", tip.Position())
	}
	note := &fence.Note{
		Claim: c.mandate.Claim, Mark: fence.SignMark(c.Network.ID, env.Key, c.mandate.Claim, tip.Index, tip.Link),
		Acks: []fence.Ack{ack}, Chain: fence.Chain{Previous: b[0].Link}, Proof: c.proof,
	}
	for _, e := range b[1:] {
		note.Chain.Digests = append(note.Chain.Digests, e.Digest[:]...)
	}
	for _, seat := range seats {
		env.Send(roster.CertifierName(seat), note)
	}
	c.Run(20 * time.Millisecond)
	answers := &fence.Proof{Term: c.term}
	for seat, n := range c.answers {
		if n != nil {
			answers.Notes = append(answers.Notes, fence.SeatNote{Seat: uint8(seat), Index: n.Index, Signature: n.Signature})
		}
	}
	if shown != nil {
		shown.log.Handle(c.self, answers)
	}
}

// showOnly leads the next term, and shows the grants of only some seats.
func (c *turncoat) showOnly(seats ...int) {
	five := slices.Clone(seats)
	for seat := 0; len(five) < proof.Quorum; seat++ {
		if !slices.Contains(five, seat) {
			five = append(five, seat)
		}
	}
	c.claim(c.term+1, func(g fence.Grant) bool { return slices.Contains(five, int(g.Seat)) })
	for i, g := range c.mandate.Grants {
		if !slices.Contains(seats, int(g.Seat)) {
			c.mandate.Grants[i].Signature[0]++
		}
	}
}

// trace answers as if a branch were the leader's log.
func (c *turncoat) trace(r *replica, b branch) {
	t := &Trace{Term: c.term, After: b[0].Index, Previous: b[0].Link}
	for _, e := range b[1:] {
		t.Data = appendStep(t.Data, e.Term, sha256.Sum256(e.Data))
	}
	r.log.Handle(c.self, t)
}

// dismiss ends the liar, and lets the other two stand.
func (c *turncoat) dismiss() {
	c.Node(c.self.Name).Kill()
	for _, r := range []*replica{c.holder, c.other} {
		r.ineligible = false
		r.log.SetEligible(true)
	}
}

// leave ends the liar, and requires that the other two go on with the entry.
func (c *turncoat) leave() {
	c.t.Helper()
	c.dismiss()
	c.commit(1)
	c.converge()
}

var allSeats = []int{0, 1, 2, 3, 4, 5, 6}

// splitBranches has each follower acknowledge its own branch after the entry. Three seats note the holder's, and four the other's.
func (c *turncoat) splitBranches() {
	a, b := c.entry.longer("a", 2), c.entry.longer("b", 3)
	c.feed(c.holder, a)
	c.feed(c.other, b)
	c.mark(a, nil, 0, 1, 2)
	c.mark(b, nil, 3, 4, 5, 6)
}

// robBoth shows each follower the grants of the branch that it lacks, and then has its way with it.
func (c *turncoat) robBoth(rob func(*replica)) {
	c.splitBranches()
	c.showOnly(3, 4, 5)
	rob(c.holder)
	c.showOnly(0, 1, 2)
	rob(c.other)
}

// The shard's own checks fail the test if any replica reads another entry in the marked one's place.
func TestALeaderCannotUndoWhatItsOwnTermMarked(t *testing.T) {
	for name, lie := range map[string]func(c *turncoat){
		"a rival that is called marked": func(c *turncoat) {
			rival := c.before.longer("rival", 1)
			c.feed(c.other, rival)
			c.other.log.Handle(c.self, c.proof)
			c.other.log.Handle(c.self, &Signal{Type: pb.MsgSnap, Term: c.term, LogTerm: c.term, Index: rival.tip().Index})
		},
		"a longer rival for every seat": func(c *turncoat) {
			rival := c.before.longer("rival", 3)
			c.feed(c.other, rival)
			c.mark(rival, c.other, allSeats...)
		},
		"a rival with the true entry's digests": func(c *turncoat) {
			rival := c.before.longer("rival", 3)
			c.feed(c.other, rival)
			rival[1].Digest = c.entry[1].Digest
			c.mark(rival, c.other, allSeats...)
		},
		"one seat's note five times": func(c *turncoat) {
			rival := c.before.longer("rival", 1)
			c.feed(c.other, rival)
			c.mark(rival, nil, 5)
			note := fence.SeatNote{Seat: 5, Index: rival.tip().Index, Signature: c.answers[5].Signature}
			c.other.log.Handle(c.self, &fence.Proof{Term: c.term, Notes: slices.Repeat([]fence.SeatNote{note}, proof.Quorum)})
		},
		"a rival that two seats spread": func(c *turncoat) {
			rival := c.before.longer("rival", 3)
			c.feed(c.other, rival)
			c.mark(rival, nil, 5, 6)
			c.certifiers[0].Handler.(certifier).Merge(5, c.certifiers[5].Handler.(certifier).Export())
			c.showOnly(0, 5, 6)
			c.feed(c.other, rival[len(rival)-1:].with(c.term, nil))
			if c.other.log.wal.Last().Term == c.term {
				c.t.Fatal("the follower takes a new term after the rival")
			}
			c.certifiers[0].Restart() // it would ask a log to reach that mark
		},
		"another link for the holder": func(c *turncoat) {
			c.feed(c.holder, c.before.longer("rival", 2))
			c.trace(c.holder, c.before)
		},
		"two branches": (*turncoat).splitBranches,
		"each follower is shown the other's branch, and another link": func(c *turncoat) {
			c.robBoth(func(r *replica) { c.feed(r, c.before.longer("rival", 1)) })
		},
		"each follower is shown the other's branch, and a false trace": func(c *turncoat) {
			c.robBoth(func(r *replica) {
				r.log.Handle(c.self, &Signal{Type: pb.MsgHeartbeat, Term: c.term, Mandate: c.mandate})
				c.trace(r, c.before.longer("rival", 4))
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTurncoat(t)
			lie(c)
			c.leave()
		})
	}
}

// Two seats note a longer rival, and a third hears of it as it starts. No log then reaches five grants.
func TestOpenAShardOutlivesARivalThatARestartedSeatHearsOf(t *testing.T) {
	c := newTurncoat(t)
	rival := c.before.longer("rival", 3)
	c.feed(c.other, rival)
	c.mark(rival, nil, 5, 6)
	c.certifiers[0].Handler.(certifier).Merge(5, c.certifiers[5].Handler.(certifier).Export())
	c.dismiss()
	known.Check(t, c.RunUntil(30*time.Second, func() bool { return c.leader() != nil }), "the shard has no leader after 30 s")
}

// The entry is the first of its term, so Raft would let one of the term before replace it.
func TestALeaderCannotRobBothFollowersByAnEarlierTerm(t *testing.T) {
	c := newTurncoat(t)
	c.showOnly(0, 1, 2, 5, 6)
	earlier := c.entry.longer("rival", 1)
	c.entry = c.entry.with(c.term, nil)
	c.feed(c.holder, c.entry)
	c.feed(c.other, c.entry)
	c.before, c.entry = c.entry[1:2], c.entry[1:]
	c.mark(c.entry, nil, allSeats...)
	c.truth = append(c.truth, Entry{Position: c.entry.last().Position})
	c.robBoth(func(r *replica) { c.feed(r, earlier[1:]) })
	c.leave()
}

// Only the holder acknowledges it. The grants are of an earlier term, so they do not protect it.
func TestALeaderCannotTakeBackItsFirstEntry(t *testing.T) {
	c := newTurncoat(t)
	c.showOnly(0, 1, 2, 5, 6)
	opened := c.entry.with(c.term, nil)
	c.feed(c.holder, opened)
	c.mark(opened[1:], nil, allSeats...)
	c.truth = append(c.truth, Entry{Position: opened.last().Position})
	c.feed(c.holder, c.entry.longer("rival", 1))
	c.trace(c.holder, c.entry)
	c.leave()
}

func TestAFollowerThatMissesAProofIsSentItAgain(t *testing.T) {
	s, _, _, _ := settled(t)
	s.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*fence.Proof) }
	s.commit(1)
	s.Run(10 * time.Millisecond)
	s.Hook = nil
	s.converge()
}

// Each proof overtakes the entries that it covers, and so does the next.
func TestAFollowerOnASlowLinkKeepsMarking(t *testing.T) {
	s, a, _, slow := settled(t)
	s.Hook = func(p *simloop.Packet) {
		if _, is := p.Message.(*Append); is && p.To == slow.Node {
			p.Delay = 100 * time.Millisecond
		}
	}
	var sent []Entry
	for range 50 {
		sent = append(sent, s.propose(a))
		s.Run(20 * time.Millisecond)
	}
	if slow.log.Marked().Index < sent[40].Index {
		t.Fatalf("it holds %v, and has marked only %v", slow.log.wal.Last(), slow.log.Marked())
	}
}

// Its log ends where the leader's starts, and so short of the marks in the leader's grants.
func TestAFollowerGoesOnFromItsLeadersBaseThoughItDoesNotKnowThatToBeMarked(t *testing.T) {
	s, a, b, c := settled(t)
	s.Hook = func(p *simloop.Packet) {
		_, isProof := p.Message.(*fence.Proof)
		p.Drop = isProof && p.To == c.Node
	}
	base := s.commit(1).Position
	s.Run(100 * time.Millisecond)
	s.sever(c)
	s.commit(3)
	s.Run(100 * time.Millisecond)
	for _, r := range []*replica{a, b} {
		r.compact()
		r.log.wal.Rebase(base)
	}
	a.Kill()
	a.Restart()
	s.commit(1)
	leader, _ := s.Roster.Node(s.leader().Name)
	s.Hook = func(p *simloop.Packet) {
		m, is := p.Message.(*Signal)
		if is && m.Type == pb.MsgAppResp && !m.Reject && m.Index == base.Index {
			s.Hook = nil
		}
	}
	s.Heal()
	c.log.Handle(leader, &Signal{Type: pb.MsgSnap, Term: s.leader().term, LogTerm: base.Term, Index: base.Index, Mandate: s.leader().log.leading.mandate})
	if c.log.Marked() == base {
		t.Fatal("it takes the leader's word")
	}
	s.await("its answer", 5*time.Millisecond, func() bool { return s.Hook == nil })
	s.converge()
}
