package shardlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// bootRumourer starts a certifier that refuses everything, for a later term that nobody signed.
func bootRumourer(env loop.Env) (loop.Handler, error) {
	return simloop.HandlerFunc(func(from roster.Node, _ any) {
		env.Send(from.Name, &fence.Refused{By: fence.Claim{Term: 1 << 20}})
	}), nil
}

// One replica is dead and one lags, on slow disks, so a new leader takes over 2 s to commit its first entry.
func TestTwoLiarsCannotDeposeALeaderThatHasYetToAskForAMark(t *testing.T) {
	for seed := range uint64(5) {
		s := newShard(t, seed, 3)
		s.commit(2)
		s.converge()
		s.replicas[2].Kill()
		for _, n := range s.certifiers[:2] {
			n.Boot = bootRumourer
			n.Restart()
		}
		for _, r := range s.replicas {
			r.jobDelay = 700 * time.Millisecond
		}
		s.Hook = func(p *simloop.Packet) {
			if _, entry := p.Message.(*Append); entry {
				p.Delay = 700 * time.Millisecond
			}
		}
		old := s.leader()
		s.propose(old)
		old.yield()
		s.await("it to step down", 5*time.Second, func() bool { return old.term == 0 })
		s.await("an election", 20*time.Second, func() bool { return old.log.leading != nil || s.replicas[1].log.leading != nil })
		elected := max(old.log.Claim().Term, s.replicas[1].log.Claim().Term)
		s.await("a first mark", time.Minute, func() bool { return s.leader() != nil })
		if term := s.leader().term; term != elected {
			t.Fatalf("seed %d: the leader of term %d was deposed, and term %d got the first mark after %v", seed, elected, term, s.Elapsed())
		}
	}
}
