package shardlog

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// dropNotes stops marks from reaching the certifiers, so that Raft commits what is not marked.
func dropNotes(p *simloop.Packet) { _, p.Drop = p.Message.(*fence.Note) }

// Only a and b hold a marked entry, and b is restored to before it. Plain Raft
// would let b and c elect a leader without it.
func TestRestoredMajorityWaitsForTheLastHolder(t *testing.T) {
	for name, backupOf := range map[string]func(*replica) *disk.Mem{
		"old disk":   func(r *replica) *disk.Mem { return r.Disk.Clone() },
		"empty disk": func(*replica) *disk.Mem { return disk.NewMem() },
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b, c := settled(t)
			backup := backupOf(b)
			c.Kill()
			e := s.commit(1)
			a.Kill()
			b.restore(backup)
			c.Restart()
			s.never("a leader without the marked entry", func() bool { return s.leader() != nil })
			if b.log.CaughtUp() || errors.Is(c.log.Trouble(), ErrLost) {
				t.Fatal("a replica claims to be caught up, or that an entry is lost while its holder is only down")
			}
			a.Restart()
			s.commit(1)
			s.converge()
			if !s.marked(e) {
				t.Fatal("the entry is gone")
			}
		})
	}
}

// b acknowledges an entry, is restored, and reads the marks before a has sent
// the one that covers it. The claim that b or c made must then stop a's mark.
func TestClaimStopsALateMark(t *testing.T) {
	s, a, b, c := settled(t)
	backup := b.Disk.Clone()
	s.sever(c)
	s.Hook = dropNotes
	e := s.propose(a)
	s.await("Raft's commit", time.Second, func() bool { return a.log.commit == e.Index })
	a.Pause()
	s.Heal()
	s.sever(a)
	s.Hook = nil
	b.restore(backup)
	s.await("another leader", 5*time.Second, func() bool { return b.term+c.term != 0 })

	a.Resume()
	s.await("a to step down", time.Second, func() bool { return a.term == 0 })
	if a.log.Marked().Index >= e.Index {
		t.Fatal("a marked an entry that the new leader lacks")
	}
	// a's Raft node had committed that entry. It must let go of it and catch up.
	s.Heal()
	s.commit(2)
	s.converge()
	if s.marked(e) {
		t.Fatal("the erased entry came back")
	}
}

// b helps elect a, forgets that, and would help elect c for the same term.
func TestATermHasOneLeaderThoughAVoterForgets(t *testing.T) {
	s := newShard(t, 1, 3)
	a, b, c := s.replicas[0], s.replicas[1], s.replicas[2]
	s.sever(c)
	s.Hook = dropNotes
	s.await("a to win", 2*time.Second, func() bool { return a.log.leading != nil })
	term := a.log.Claim().Term
	s.Heal()
	s.Isolate(a.Name)
	s.Hook = nil
	b.ineligible = true
	b.restore(disk.NewMem())
	if s.awaitLeader() != c || c.term <= term {
		t.Fatalf("c leads term %d after a won term %d", c.term, term)
	}
}

// A leader is restored to before its own term, and claims that term again.
func TestARestoredLeaderCannotReuseItsTerm(t *testing.T) {
	s := newShard(t, 1, 1)
	a := s.replicas[0]
	s.Hook = dropNotes
	s.await("a to win", time.Second, func() bool { return a.log.leading != nil })
	term := a.log.Claim().Term
	s.Hook = nil
	a.restore(disk.NewMem())
	if s.awaitLeader().term <= term {
		t.Fatalf("term %d was led twice", term)
	}
}

// a is restored to a time when it had a tail that was later replaced. The
// leader believes that a matches well past it, and its heartbeats reach a first.
func TestHeartbeatsDoNotCommitAStaleTail(t *testing.T) {
	s, a, _, _ := settled(t)
	s.Isolate(a.Name)
	for range 5 {
		s.propose(a)
	}
	s.await("another leader", 5*time.Second, func() bool { return s.leader() != a && s.leader() != nil })
	backup, marked := a.Disk.Clone(), a.log.Marked()
	s.Heal()
	s.commit(3)
	s.converge()
	s.Run(time.Second)

	leader, term := s.leader(), s.leader().term
	s.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*Append) }
	a.restore(backup)
	s.never("a heartbeat raised the mark", func() bool { return a.log.Marked().Index > marked.Index })
	s.Hook = nil
	s.converge()
	if leader.term != term {
		t.Fatal("the rollback cost an election")
	}
}

func TestAnEmptyReplicaRejoinsAnIdleLeader(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		s, a, b, _ := settled(t)
		s.commit(60)
		s.converge()
		if compacted {
			a.compact()
		}
		s.Run(time.Second)
		term := a.term
		b.restore(disk.NewMem())
		s.converge()
		if a.term != term || (b.copies > 0) != compacted {
			t.Fatalf("compacted %v: the term went from %d to %d, and b copied %d trees", compacted, term, a.term, b.copies)
		}
		s.replicas[2].Kill()
		s.commit(3) // b counts towards the majority again
	}
}

// What Raft has committed but the certifiers have not noted may still be
// erased, so no replica may read it, and no cut can name it.
func TestNothingPastTheMarkIsReadable(t *testing.T) {
	s, a, _, _ := settled(t)
	s.Hook = dropNotes
	e := s.propose(a)
	s.await("Raft's commit", time.Second, func() bool { return a.log.commit == e.Index })
	s.propose(a) // its append is the first that could carry that commit index
	s.never("an unmarked entry is readable", func() bool {
		for _, r := range s.replicas {
			if entries, _ := r.log.Read(e.Index-1, e.Index); len(entries) > 0 || r.log.Marked().Index >= e.Index {
				return true
			}
		}
		return false
	})
	s.Hook = nil
	s.await("the mark", 5*time.Second, func() bool { return s.marked(e) })
}

func TestFourCertifiersMarkNothing(t *testing.T) {
	s, a, _, _ := settled(t)
	s.certifiers[0].Crash()
	s.certifiers[3].Crash()
	s.commit(1)
	term := a.term
	s.certifiers[6].Crash()
	e := s.propose(a)
	s.never("a mark by four, or a change of leader", func() bool { return s.marked(e) || a.term != term })
	if a.log.Witnessed() {
		t.Fatal("it counts as witnessed")
	}
	s.certifiers[0].Restart()
	s.await("the mark", time.Second, func() bool { return s.marked(e) && a.log.Witnessed() && a.log.Trouble() == nil })
}

func TestVotesNeedGrants(t *testing.T) {
	s, a, b, c := settled(t)
	term, last := a.term, a.log.wal.Last()
	claim := fence.SignClaim(s.Network.ID, c.Key, 0, term+1, 2, 7)
	for _, mandate := range []*fence.Mandate{nil, {Claim: claim}, {Claim: claim, Grants: make([]fence.Grant, proof.Quorum)}} {
		c.Env.Send(b.Name, &Signal{Type: pb.MsgVote, Term: term + 1, LogTerm: last.Term, Index: last.Index, Mandate: mandate})
	}
	s.never("b entered an ungranted term", func() bool { return b.log.wal.Term() != term })
}

func TestLosingEveryCopyStopsTheShard(t *testing.T) {
	s, a, _, _ := settled(t)
	var backups []*disk.Mem
	for _, r := range s.replicas {
		backups = append(backups, r.Disk.Clone())
	}
	s.commit(1)
	good := a.Disk.Clone()
	for i, r := range s.replicas {
		r.restore(backups[i])
	}
	s.never("a leader without the marked entry", func() bool { return s.leader() != nil })
	if !errors.Is(a.log.Trouble(), ErrLost) {
		t.Fatalf("trouble: %v", a.log.Trouble())
	}
	s.replicas[2].restore(good)
	s.commit(1)
	s.converge()
	s.await("the trouble to clear", time.Second, func() bool { return a.log.Trouble() == nil })
}

// During a move, the old process and the new one both hold the replica's name.
func TestTwoProcessesUnderOneName(t *testing.T) {
	for moved := range 2 {
		s, _, _, _ := settled(t)
		old := s.replicas[moved]
		s.replicas = append(s.replicas, s.addReplica(old.Name))
		for range 20 {
			if leader := s.leader(); leader != nil {
				s.propose(leader)
			}
			s.Run(100 * time.Millisecond)
		}
		old.Kill()
		twin := s.replicas[3]
		twin.Key = s.Rekey(old.Name) // the certifiers' marks may be signed with the former key
		twin.Restart()
		s.commit(3)
		s.converge()
	}
}

func TestCertifierKeysAreReplacedOneByOne(t *testing.T) {
	s, _, _, _ := settled(t)
	for _, n := range s.certifiers {
		n.Kill()
		n.Key, n.Disk = s.Rekey(n.Name), disk.NewMem()
		n.Restart()
		leader := s.leader()
		leader.Restart()
		s.commit(1)
	}
	s.converge()
}
