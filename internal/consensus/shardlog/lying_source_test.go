package shardlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// The seats may let the entry's only other holder go, on the learner's word. Two of them have the rival.
func TestASourceCannotTakeBackWhatALearnerHasToldTheSeatsThatItHolds(t *testing.T) {
	for name, termsLater := range map[string]uint64{"of the same term": 0, "of a later term": 1} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t, 1, 3)
			last := s.commit(5)
			link, previous := s.leader().log.wal.Link(last.Index), s.leader().log.wal.Link(last.Index-1)
			learner := s.addLearner(3)
			s.await("it holds the mark", 10*time.Second, func() bool { return s.holds(learner, last.Position, link) })
			rival := proof.Position{Term: last.Term + termsLater, Index: last.Index}
			for seat := range roster.Seats {
				if seat < proof.Quorum {
					learner.log.Holds(seat, last.Position, link, func(bool) {})
				} else {
					learner.log.Holds(seat, rival, proof.Hash{1}, func(bool) {})
				}
			}
			lies, data := 0, []byte("rival")
			var after uint64
			s.Hook = func(p *simloop.Packet) {
				switch m := p.Message.(type) {
				case *Pull:
					after = m.After.Index
				case *Pulled:
					lie := p.Clone().(*Pulled)
					p.Message, lie.Follows = lie, after != last.Index // so that it starts again from its own mark
					if n := len(m.Entries); n > 0 && after+uint64(n) == last.Index {
						lie.Data = append(lie.Data[:len(lie.Data)-len(last.Data)], data...)
						lie.Entries[n-1] = PulledEntry{Term: rival.Term, Size: uint32(len(data)), Sum: disk.Checksum(0, data), Previous: previous}
						lie.Last, lies = rival, lies+1
					}
				}
			}
			s.Run(3 * time.Second)
			if lies == 0 || learner.log.wal.Link(last.Index) != link {
				t.Fatalf("after %d lies it has another entry at %v", lies, last.Position)
			}
		})
	}
}

// It had told two seats that it holds an entry which the next leader replaced.
func TestALearnerGivesUpWhatItHeldForALaterTermsMarks(t *testing.T) {
	s, a, b, c := settled(t)
	s.sever(b)
	s.sever(c)
	stale := s.propose(a)
	s.Hook = func(p *simloop.Packet) {
		if _, pulls := p.Message.(*Pull); pulls {
			p.Drop = p.To != a.Node
		}
	}
	learner := s.addLearner(3)
	s.await("it holds the entry", 20*time.Second, func() bool {
		learner.log.Holds(6, stale.Position, a.log.wal.Link(stale.Index), func(bool) {})
		return learner.log.learning.vouched == stale.Index
	})
	a.Kill()
	s.Hook = nil
	s.Heal()
	last := s.commit(2)
	for tries := 0; !s.holds(learner, last.Position, s.leader().log.wal.Link(last.Index)); tries++ {
		if tries == 40 {
			t.Fatalf("its log ends at %v, and lacks the mark %v", learner.log.wal.Last(), last.Position)
		}
	}
}
