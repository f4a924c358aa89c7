package shardlog

import (
	"testing"
	"time"
)

// grow publishes a roster with two more replicas, and starts them.
func (s *shard) grow() (d, e *replica) {
	for _, n := range s.Grow(0) {
		s.replicas = append(s.replicas, s.addReplica(n.Name))
	}
	return s.replicas[3], s.replicas[4]
}

func TestAGrownShardKeepsItsLeaderAndThenOutlastsTwoLosses(t *testing.T) {
	s, a, b, _ := settled(t)
	term := a.term
	s.grow()
	s.commit(3)
	s.converge()
	if a.term != term {
		t.Fatalf("growing ended term %d\n%s", term, s.describe())
	}
	a.Kill()
	b.Kill()
	s.commit(3)
	s.converge()
}

func TestAGrownShardMarksNothingOnTwoCopies(t *testing.T) {
	s, a, _, c := settled(t)
	d, e := s.grow()
	s.commit(1)
	for _, r := range []*replica{c, d, e} {
		r.Kill()
	}
	entry := s.propose(a)
	s.never("two of five marked an entry", func() bool { return s.marked(entry) })
}

// Two replicas that have not heard of the growth are a majority of three, and
// the rest are a majority of five. The certifiers let only one side go on.
func TestMajoritiesThatDoNotMeetKeepOneLog(t *testing.T) {
	s, a, b, c := settled(t)
	a.Roster, b.Roster = s.Roster, s.Roster
	d, e := s.grow()
	for _, old := range []*replica{a, b} {
		for _, other := range []*replica{c, d, e} {
			s.Cut(old.Name, other.Name)
			s.Cut(other.Name, old.Name)
		}
	}
	s.commit(1) // on a and b alone
	for range 100 {
		for _, r := range s.replicas {
			s.propose(r)
		}
		s.Run(100 * time.Millisecond)
		if c.term+d.term+e.term != 0 {
			t.Fatalf("a replica leads without a marked entry\n%s", s.describe())
		}
	}
	a.Roster, b.Roster = nil, nil
	s.Heal()
	s.commit(1)
	s.converge()
}
