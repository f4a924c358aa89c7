package shardlog

import (
	"testing"
	"time"
)

func TestAFalseEntryIsNeverMarkedAndCostsItsLeaderTheLead(t *testing.T) {
	s, a, _, _ := settled(t)
	p, _ := a.log.Propose([]byte("false"))
	behind := s.propose(a)
	s.await("another leader", time.Second, func() bool { return s.leader() != nil && s.leader() != a })
	s.commit(2)
	s.converge()
	if s.marked(Entry{p, []byte("false")}) || s.marked(behind) {
		t.Fatal("it was marked")
	}
}

func TestAPrematureEntryIsStoredOnceItsFollowersHaveCaughtUp(t *testing.T) {
	s, a, b, c := settled(t)
	b.lagging, c.lagging = true, true
	e := s.propose(a)
	s.never("it was marked, or the lead moved", func() bool { return s.marked(e) || s.leader() != a })
	c.lagging = false
	s.await("a mark", time.Second, func() bool { return s.marked(e) })
}

func TestEntriesAreStoredInOrderThoughTheirVerdictsAreNot(t *testing.T) {
	s, a, b, c := settled(t)
	c.Kill()
	s.Run(time.Second)
	b.jobDelay = 30 * time.Millisecond
	s.propose(a)
	s.Run(10 * time.Millisecond)
	b.jobDelay = 0
	var last Entry
	for range 3 * maxVetJobs {
		last = s.propose(a)
	}
	s.await("a mark before any heartbeat could have them sent again", 60*time.Millisecond, func() bool { return s.marked(last) })
}
