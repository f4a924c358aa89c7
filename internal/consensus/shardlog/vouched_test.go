package shardlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/proof"
)

// Any of them may have to pass a mark at its next start.
func TestEveryReplicaStillVouchesForItsLastEntryAfterARestart(t *testing.T) {
	for proposals := range 2 {
		s := newShard(t, 1, 3)
		a := s.awaitLeader()
		for range proposals {
			s.propose(a)
		}
		s.Run(100 * time.Millisecond)
		s.restartAll()
		for _, r := range s.replicas {
			if !r.log.wal.Vouched() {
				t.Errorf("after %d proposals, %s does not vouch for %v", proposals, r.Name, r.log.wal.Last())
			}
		}
	}
}

// The holder passes a mark that it lacks. That must not free the entries which an earlier mark covers.
func TestALogThatPassesAMarkAnswersWithAllOfThatTerm(t *testing.T) {
	s, a, _, _ := settled(t)
	marked := s.commit(3)
	s.restartAll()
	s.commit(1)
	s.converge()
	g := s.leader().log.leading.mandate.Grants[0]
	g.Noted = &fence.Tip{Term: marked.Term, Index: marked.Index + 1000, Link: proof.Hash{1}}
	if index, sure := a.log.answersFor(g); !sure || index != marked.Index {
		t.Fatalf("it answers with %d entries (%v), and that term marked %d", index, sure, marked.Index)
	}
}

// forEachSpread runs a test on each way in which a replaced mark that two seats noted comes to be stored by five.
func forEachSpread(t *testing.T, test func(*shard)) {
	t.Run("an earlier release stored it", func(t *testing.T) { test(spreadReplacedMark(t, proof.Quorum, proof.Hash{}, (*shard).plant)) })
	t.Run("three hear of it", func(t *testing.T) {
		test(spreadReplacedMark(t, proof.Quorum, proof.Hash{1}, func(s *shard, n *simloop.Node, record fence.Record) {
			if n == s.certifiers[0] || n == s.certifiers[1] {
				s.plantNoted(n, record)
			} else {
				s.plantHeard(n, record)
			}
		}))
	})
}

// Each last entry is as if its header had been lost. One of an earlier release has no such note either.
func TestLogsThatCannotVouchPassAMarkThatEveryLogReplaced(t *testing.T) {
	forEachSpread(t, func(s *shard) {
		for _, r := range s.replicas {
			last := r.log.wal.Last()
			r.log.wal.Append(wal.Entry{Position: last}.LinkedTo(r.log.wal.Link(last.Index - 1)))
			r.log.startJobs()
		}
		s.commit(1)
	})
}

// leaveBehind leaves a follower with neither the mark's entry nor the one that replaced it, and the third replica down.
func (s *shard) leaveBehind() {
	s.replicas[0].Kill()
	behind := s.replicas[1].log
	behind.wal.Forget(behind.Marked().Index + 1)
	behind.rebuild()
}

func TestAFollowerThatIsBehindTakesALeaderThatPassedAMark(t *testing.T) {
	forEachSpread(t, func(s *shard) {
		s.leaveBehind()
		s.commit(1)
	})
}

// Two seats noted the mark, and two liars say that they have. The other three answer last.
func TestALeaderShowsAFollowerThatIsBehindTheGrantsThatItHolds(t *testing.T) {
	s := replacedMark(t, 4)
	s.leaveBehind()
	s.certifiers[5].Restart()
	s.certifiers[6].Restart()
	s.Hook = func(p *simloop.Packet) {
		if m, is := p.Message.(*fence.Granted); is && m.Grant.Seat > 4 {
			p.Delay = 20 * time.Millisecond
		}
	}
	s.commit(1)
}
