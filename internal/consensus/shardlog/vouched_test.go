package shardlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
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
	g.Mark = proof.Position{Term: marked.Term, Index: marked.Index + 1000}
	if index, sure := a.log.answersFor(g); !sure || index != marked.Index {
		t.Fatalf("it answers with %d entries (%v), and that term marked %d", index, sure, marked.Index)
	}
}

// Each last entry is as if its header had been lost. One of an earlier release has no such note either.
func TestOpenLogsThatCannotVouchPassAMarkThatEveryLogReplaced(t *testing.T) {
	known.Skip(t)
	s := replacedMark(t, proof.Quorum)
	for _, r := range s.replicas {
		last := r.log.wal.Last()
		r.log.wal.Append(wal.Entry{Position: last}.LinkedTo(r.log.wal.Link(last.Index - 1)))
		r.log.startJobs()
	}
	s.commit(1)
}

// The follower has neither the mark's entry nor the one that replaced it, and the third replica is down.
func TestOpenAFollowerThatIsBehindTakesALeaderThatPassedAMark(t *testing.T) {
	known.Skip(t)
	s := replacedMark(t, proof.Quorum)
	s.replicas[0].Kill()
	behind := s.replicas[1].log
	behind.wal.Forget(behind.Marked().Index + 1)
	behind.rebuild()
	s.commit(1)
}
