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

// strandNoted has a lone replica log an entry that only so many certifiers note, and die. The entry is then damaged.
func (s *shard) strandNoted(seats int) Entry {
	a := s.replicas[0]
	s.commit(3)
	s.Run(100 * time.Millisecond)
	for _, c := range s.certifiers[seats:] {
		s.Cut(a.Name, c.Name)
	}
	e := s.propose(a)
	s.Run(50 * time.Millisecond)
	a.Kill()
	if s.noted(e.Position) != seats {
		s.t.Fatalf("%d certifiers noted it", s.noted(e.Position))
	}
	a.damage(e.Data[:9])
	s.Heal()
	return e
}

// The two that noted it are among the five that grant the term, and the grants that clear it come late.
func TestALoneReplicaDropsADamagedEntryThatTwoCertifiersNoted(t *testing.T) {
	for _, late := range []time.Duration{0, 200 * time.Millisecond, 10 * time.Second} {
		s := newShard(t, 1, 1)
		a := s.replicas[0]
		s.strandNoted(2)
		for _, c := range s.certifiers[5:] {
			s.Cut(a.Name, c.Name)
		}
		a.Restart()
		s.Run(late)
		s.Heal()
		s.commit(1)
		s.converge()
	}
}

// Two more may have noted it and deny that, so it may have been accepted.
func TestALoneReplicaKeepsADamagedEntryThatThreeCertifiersNoted(t *testing.T) {
	s := newShard(t, 1, 1)
	a, e := s.replicas[0], s.strandNoted(3)
	a.Restart()
	s.never("the entry was given up", func() bool { return !a.log.wal.Contains(e.Position) })
	if !errors.Is(a.log.Trouble(), ErrLost) {
		t.Fatalf("it does not report the loss\n%s", s.describe())
	}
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
