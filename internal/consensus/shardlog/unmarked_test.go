package shardlog

import (
	"errors"
	"testing"
	"time"
)

// strand has a leader sync an entry that nobody else hears of, and die. The entry is then damaged.
func (s *shard) strand(leader *replica) {
	s.Isolate(leader.Name)
	e := s.propose(leader)
	s.Run(50 * time.Millisecond)
	leader.Kill()
	leader.damage(e.Data[:9])
	s.Heal()
}

func TestADamagedEntryThatWasNeverMarkedStopsNoMajority(t *testing.T) {
	s, a, b, c := settled(t)
	b.Kill()
	c.Kill()
	s.strand(a)
	a.Restart()
	b.Restart()
	s.commit(1)
	c.Restart()
	s.converge()
}

func TestALoneReplicaDoesNotMarkADamagedEntry(t *testing.T) {
	s := newShard(t, 1, 1)
	a := s.replicas[0]
	s.commit(3)
	s.strand(a)
	a.Restart()
	s.commit(1)
	s.converge()
}

// The leader's stored mark is behind, so only the grants say that the entry is final.
func TestADamagedEntryThatWasMarkedWaitsForItsOtherCopy(t *testing.T) {
	s, a, b, c := settled(t)
	b.Kill()
	e := s.commit(1)
	a.Kill()
	c.Kill()
	a.damage(e.Data[:9])
	a.Restart()
	b.Restart()
	if a.log.Marked().Index >= e.Index {
		t.Fatal("it had stored the mark")
	}
	s.never("the entry was given up", func() bool { return !a.log.wal.Contains(e.Position) || errors.Is(a.log.Trouble(), ErrLost) })
	c.Restart()
	s.commit(1)
	s.converge()
}
