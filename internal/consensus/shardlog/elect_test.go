package shardlog

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// Durations in these tests are simulated, so they do not depend on the machine.

var links = map[string]simloop.Span{
	"local": {Min: 100 * time.Microsecond, Max: time.Millisecond},
	"far":   {Min: 15 * time.Millisecond, Max: 16 * time.Millisecond},
}

func TestFailover(t *testing.T) {
	for _, c := range []struct {
		fault, link string
		limit       time.Duration
	}{
		{"kill", "local", 300 * time.Millisecond}, {"kill", "far", 400 * time.Millisecond},
		{"crash", "local", time.Second}, {"crash", "far", 1100 * time.Millisecond},
	} {
		t.Run(c.fault+"/"+c.link, func(t *testing.T) {
			var took []time.Duration
			for seed := range uint64(40) {
				s := newShard(t, seed, 3+2*int(seed%2))
				s.Latency = links[c.link]
				s.commit(2)
				old := s.leader()
				for range 10 { // so that the followers' logs differ
					s.propose(old)
					s.Run(s.Draw(simloop.Span{Max: 10 * time.Millisecond}))
				}
				start := s.Elapsed()
				map[string]func(){"kill": old.Kill, "crash": old.Crash}[c.fault]()
				s.await("a new leader", c.limit, func() bool { return s.leader() != nil })
				took = append(took, s.Elapsed()-start)
			}
			slices.Sort(took)
			t.Logf("median %v, worst %v", took[len(took)/2], took[len(took)-1])
		})
	}
}

// With a site lost a claim needs every seat that is left, so two claims at once would both fail.
func TestFollowersThatStandTogetherMakeOneClaim(t *testing.T) {
	for seed := range uint64(8) {
		s := newShard(t, seed, 3)
		s.Latency = links["far"]
		s.commit(2)
		old, claimed := s.leader(), map[string]bool{}
		late := s.replicas[(slices.Index(s.replicas, old)+1+int(seed%2))%3]
		s.Hook = func(p *simloop.Packet) {
			if p.From == old.Node && p.To == late.Node { // which undoes the stagger between the followers
				p.Delay = tick
			}
			if _, claims := p.Message.(*fence.Ask); claims && p.From != old.Node {
				claimed[p.From.Name] = true
			}
		}
		s.Run(time.Second)
		old.Crash()
		s.awaitLeader()
		if len(claimed) != 1 {
			t.Errorf("seed %d: claims came from %v", seed, claimed)
		}
	}
}

func TestNoElectionWithoutCause(t *testing.T) {
	s, a, b, c := settled(t)
	s.Latency, s.JobTime = simloop.Span{Min: 15 * time.Millisecond, Max: 120 * time.Millisecond}, simloop.Span{Max: 100 * time.Millisecond}
	s.Hook = func(p *simloop.Packet) { p.Drop = s.Chance(0.02) }
	term := a.term
	for i := range 100 {
		s.propose(a)
		stalled, stall := s.replicas[i%3:][:1], 250*time.Millisecond
		if i%10 == 9 { // the whole machine
			stalled, stall = s.replicas, 3*time.Second
		}
		for _, r := range stalled {
			r.Pause()
		}
		s.Run(stall)
		for _, r := range stalled {
			r.Resume()
		}
		s.Run(500 * time.Millisecond)
	}
	s.Isolate(c.Name) // and a follower that was cut off does not disturb the rest on its return
	s.Run(5 * time.Second)
	s.Heal()
	s.converge()
	b.Restart()
	s.converge()
	if a.term != term {
		t.Fatalf("the term went from %d to %d", term, s.awaitLeader().term)
	}
}

func TestLeadersSpreadOverReplicas(t *testing.T) {
	for id := range uint16(4) {
		config := tiny
		config.Shard = id
		s := newShardOf(t, simloop.New(uint64(id), simloop.Options{Shards: 4}), config)
		if got := s.awaitLeader(); got != s.replicas[id%3] {
			t.Errorf("%s leads shard %d", got.Name, id)
		}
	}
}

func TestAnyMajorityAndAnyFiveResume(t *testing.T) {
	for seed := range uint64(30) {
		s := newShard(t, seed, 3+2*int(seed%2))
		s.commit(2)
		for range 5 {
			s.propose(s.leader())
			s.Run(s.Draw(simloop.Span{Max: 3 * time.Millisecond}))
		}
		for _, n := range s.Nodes() {
			n.Crash()
		}
		for _, i := range s.Rand().Perm(len(s.replicas))[:len(s.replicas)/2+1] {
			s.replicas[i].Restart()
		}
		for _, i := range s.Rand().Perm(7)[:5] {
			s.certifiers[i].Restart()
		}
		s.commit(1)
		s.converge()
	}
}

func TestTwoLiarsNeitherBlockNorInventTerms(t *testing.T) {
	s := newShard(t, 1, 3)
	for _, n := range s.certifiers[:2] {
		n.Boot = bootLiar
		n.Restart()
	}
	for range 5 {
		s.commit(20)
		s.leader().Restart()
	}
	if term := s.awaitLeader().term; term > 12 {
		t.Fatalf("six elections took %d terms", term)
	}
}

func TestYieldingLosesNoProposal(t *testing.T) {
	s, a, b, c := settled(t)
	b.log.SetEligible(false)
	s.Run(200 * time.Millisecond)
	var proposed []Entry
	for range 10 {
		proposed = append(proposed, s.propose(a))
	}
	a.yield()
	if s.propose(a).Index != 0 {
		t.Fatal("a proposal was taken during the change of leader")
	}
	s.await("the eligible follower to lead", 300*time.Millisecond, func() bool { return c.term != 0 && a.term == 0 })
	for _, e := range proposed {
		if !s.marked(e) {
			t.Fatalf("entry %v was lost", e.Position)
		}
	}
}

func TestALeaderThatCannotWorkIsRelieved(t *testing.T) {
	for name, fault := range map[string]func(*shard, *replica){
		"ineligible":             func(_ *shard, a *replica) { a.log.SetEligible(false) },
		"every sync takes 2.5 s": func(_ *shard, a *replica) { a.jobDelay = 2500 * time.Millisecond },
		"deaf to its followers": func(s *shard, a *replica) {
			s.Cut(s.replicas[1].Name, a.Name)
			s.Cut(s.replicas[2].Name, a.Name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, a, _, _ := settled(t)
			fault(s, a)
			s.await("another leader", 6*time.Second, func() bool {
				if a.term != 0 {
					s.propose(a)
					s.Run(5 * time.Millisecond)
				}
				return s.leader() != nil && s.leader() != a
			})
			s.commit(1)
		})
	}
}

func TestAStarvedLeaderYieldsAtItsFirstTry(t *testing.T) {
	s, a, _, c := settled(t)
	// It hears no follower for most of the time that it may.
	s.Hook = func(p *simloop.Packet) {
		_, signal := p.Message.(*Signal)
		p.Drop = signal && p.To == a.Node
	}
	s.Run(quorumTicks * tick * 2 / 3)
	s.Hook = nil
	a.log.Yield(2)
	s.await("the named follower to lead", 300*time.Millisecond, func() bool { return c.term != 0 && a.term == 0 })
}

func TestALeaderThatYieldedLeavesAFailedElectionToItsPeers(t *testing.T) {
	for seed := range uint64(10) {
		s := newShard(t, seed, 3)
		s.commit(3)
		s.converge()
		a := s.leader()
		s.Hook = func(p *simloop.Packet) { // its successor gets no votes
			signal, ok := p.Message.(*Signal)
			p.Drop = ok && signal.Type == pb.MsgVoteResp && signal.Term == 2
		}
		a.yield()
		s.await("it to step down", time.Second, func() bool { return a.term == 0 })
		s.Run(restTime - tick)
		if a.log.election.campaign != nil || a.term != 0 {
			t.Fatalf("seed %d: it stands again\n%s", seed, s.describe())
		}
		s.awaitLeader()
	}
}

func TestASuccessorIsNotOvertakenByItsLeadersLastMarks(t *testing.T) {
	s, a, _, c := settled(t)
	s.Hook = func(p *simloop.Packet) { // the leader's link is slow, and slower to its successor
		switch m := p.Message.(type) {
		case *Append:
			p.Delay = 100 * time.Millisecond
			p.Drop = p.From == a.Node && p.To == c.Node
		case *Signal:
			if m.Type == pb.MsgTimeoutNow {
				p.Delay = 200 * time.Millisecond
			}
		}
	}
	marked := a.log.Marked().Index
	s.propose(a)
	a.log.Yield(2)
	s.await("it to step down", time.Second, func() bool { return a.term == 0 })
	if a.log.Marked().Index != marked {
		t.Fatalf("it had an entry marked that its successor lacks\n%s", s.describe())
	}
	s.Hook = nil
	s.awaitLeader()
}

func TestALastFollowerIsInvitedOnlyOnceItCanWin(t *testing.T) {
	s, a, b, c := settled(t)
	b.Kill()
	s.Run(time.Second)
	s.Hook = func(p *simloop.Packet) {
		if _, entry := p.Message.(*Append); entry {
			p.Delay = 300 * time.Millisecond
		}
	}
	e := s.propose(a)
	a.log.Yield(2)
	s.await("the follower to lead", yieldTime, func() bool { return c.term != 0 && a.term == 0 })
	if !s.marked(e) {
		t.Fatalf("entry %v was lost", e.Position)
	}
}

func TestASuccessorThatCannotWinDoesNotHoldUpThePeerThatCan(t *testing.T) {
	s, a, b, c := settled(t)
	s.Hook = func(p *simloop.Packet) { // of the leader's link, only a trickle is left
		switch m := p.Message.(type) {
		case *Append:
			p.Drop = p.From == a.Node && p.To == c.Node
		case *Signal:
			p.Drop = p.From == a.Node && m.Type != pb.MsgTimeoutNow || p.To == a.Node && m.Type == pb.MsgAppResp
		}
	}
	s.propose(a)
	s.Run(tick)
	a.log.Yield(2)
	s.await("the follower with the longer log to lead", time.Second, func() bool { return b.term != 0 })
}

func TestSlowDisksEverywhereStillElectALeader(t *testing.T) {
	for seed := range uint64(10) {
		s := newShard(t, seed, 3+2*int(seed%2))
		s.commit(2)
		s.converge()
		for _, r := range s.replicas {
			r.jobDelay = 700 * time.Millisecond
		}
		s.Run(time.Second)
		old := s.leader()
		old.yield()
		s.await("another leader", 3*time.Second, func() bool { return s.leader() != nil && s.leader() != old })
	}
}

// A replica counts as fit until a sync takes stallAfter, so a leader may yield to it until then.
func TestTheSlowestDisksThatCountAsFitStillElectALeader(t *testing.T) {
	for seed := range uint64(10) {
		s := newShard(t, seed, 3+2*int(seed%2))
		s.commit(2)
		s.converge()
		for _, r := range s.replicas {
			r.jobDelay = stallAfter - 4*tick
		}
		old := s.leader()
		old.yield()
		s.await("it to step down", time.Second, func() bool { return old.term == 0 })
		s.await("a leader", 10*stallAfter, func() bool { return s.leader() != nil })
	}
}
