package shardlog

import (
	"crypto/ed25519"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// pupil is a learner's log, whose host has the tree at round 0.
type pupil struct {
	log    *Log
	behind bool
}

func (*pupil) Marked()                 {}
func (*pupil) Leading(uint64)          { panic("a learner leads") }
func (*pupil) Following()              {}
func (p *pupil) Behind(proof.Position) { p.behind = true }

func (s *shard) listLearner(index int, closing bool) roster.Node {
	n := roster.NewNode(roster.Learner, 0, index)
	s.Keys[n.Name] = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	n.Key, n.Address, n.Closing = s.Keys[n.Name].Public().(ed25519.PublicKey), "learner.invalid:1", closing
	s.Roster = s.Roster.Next()
	s.Roster.Put(n)
	return n
}

func (s *shard) addLearner(index int) *pupil {
	p := new(pupil)
	s.Add(s.listLearner(index, false).Name, func(env loop.Env) (_ loop.Handler, err error) {
		if p.log, err = Open(env, s.config, p); err == nil {
			p.log.Begin()
		}
		return simloop.HandlerFunc(func(from roster.Node, m any) { p.log.Handle(from, m) }), err
	})
	return p
}

// holds asks the learner as three seats would.
func (s *shard) holds(p *pupil, at proof.Position, link proof.Hash) (holds bool) {
	for seat := range grantsToHold {
		p.log.Holds(seat, at, link, func(yes bool) { holds = yes })
	}
	s.Run(250 * time.Millisecond)
	return holds
}

func TestALearnerGetsTheMarkedLogPastOneBadSource(t *testing.T) {
	for name, spoil := range map[string]func(p *simloop.Packet, m *Pulled, after uint64){
		"is silent":                   func(p *simloop.Packet, _ *Pulled, _ uint64) { p.Drop = true },
		"withholds its entries":       func(_ *simloop.Packet, m *Pulled, _ uint64) { m.Entries, m.Data = nil, nil },
		"says that it has trimmed":    func(_ *simloop.Packet, m *Pulled, _ uint64) { m.Follows, m.Base = false, m.Last },
		"sends less than it promises": func(_ *simloop.Packet, m *Pulled, _ uint64) { m.Data = nil },
		"forges each entry": func(_ *simloop.Packet, m *Pulled, after uint64) {
			m.Data = nil
			for i := range m.Entries {
				e := wal.Entry{Position: proof.Position{Term: m.Entries[i].Term, Index: after + 1 + uint64(i)}, Data: []byte("forged")}
				m.Entries[i] = PulledEntry{Term: e.Term, Size: uint32(len(e.Data)), Sum: disk.Checksum(0, e.Data), Previous: m.Link}
				m.Data, m.Link = append(m.Data, e.Data...), e.LinkedTo(m.Link).Link
			}
			m.Link = m.Entries[0].Previous
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t, 1, 3)
			last := s.commit(5)
			link := s.leader().log.wal.Link(last.Index)
			var liar *simloop.Node
			var after uint64
			s.Hook = func(p *simloop.Packet) {
				switch m := p.Message.(type) {
				case *Pull:
					if after = m.After.Index; liar == nil && p.To != s.leader().Node {
						liar = p.To
					}
				case *Pulled:
					if p.From == liar && len(m.Entries) > 0 {
						spoilt := p.Clone().(*Pulled)
						p.Message = spoilt
						spoil(p, spoilt, after)
					}
				}
			}
			learner := s.addLearner(3)
			for tries := 0; !s.holds(learner, last.Position, link); tries++ {
				if tries == 40 {
					t.Fatalf("its log ends at %v, and lacks the mark %v", learner.log.wal.Last(), last.Position)
				}
			}
			if liar == nil || learner.behind || learner.log.Marked().Index > 0 {
				t.Fatalf("liar %v, sent for a tree %v, marked %v", liar, learner.behind, learner.log.Marked())
			}
		})
	}
}

func TestALearnerCopiesFromAShardWithNoLeader(t *testing.T) {
	s := newShard(t, 1, 3)
	last := s.commit(5)
	s.converge()
	link := s.leader().log.wal.Link(last.Index)
	s.replicas[0].Crash()
	s.replicas[1].Crash()
	learner := s.addLearner(0)
	for tries := 0; !s.holds(learner, last.Position, link); tries++ {
		if tries == 40 {
			t.Fatalf("its log ends at %v", learner.log.wal.Last())
		}
	}
	if s.holds(learner, last.Position, proof.Hash{1}) {
		t.Fatal("it holds a mark of other data")
	}
}

// Only the seats know that the place is closed, as the two replicas that go on have an old roster.
func TestNoMarkRestsOnAReplicaWhosePlaceIsClosed(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			s := newShard(t, 1, 3)
			s.commit(1)
			leader := s.leader()
			follower, third := s.replicas[(leader.log.self+1)%3], s.replicas[(leader.log.self+2)%3]
			third.Crash()
			open := s.Roster
			leader.Roster, follower.Roster = open, open
			s.listLearner(map[string]*replica{"leader": leader, "follower": follower}[role].log.self, true)
			e := s.propose(leader)
			s.never("a mark", func() bool { return s.noted(e.Position) > 0 })
			s.Roster = open
			s.await("a mark once the place is open again", 10*time.Second, func() bool { return s.marked(e) })
		})
	}
}

// The third replica and the two learners would be a majority of five, and the other two may be the last to hear of that.
func TestALeaderOfAShardThatIsAboutToGrowIsNotConfirmedByTwo(t *testing.T) {
	s := newShard(t, 1, 3)
	s.commit(1)
	leader := s.leader()
	confirms := func() (leads bool) {
		answered := false
		leader.log.Confirm(func(yes bool) { answered, leads = true, yes })
		s.await("an answer", 5*time.Second, func() bool { return answered })
		return leads
	}
	s.replicas[(leader.log.self+1)%3].Crash()
	if !confirms() {
		t.Fatal("two of three do not confirm the lead")
	}
	s.listLearner(3, false)
	s.listLearner(4, false)
	if s.Run(time.Second); confirms() {
		t.Fatal("two confirm the lead of a shard that may have five")
	}
}
