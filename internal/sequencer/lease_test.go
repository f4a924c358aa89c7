package sequencer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// newLeasedNet has three shards, and candidates that stand by themselves.
func newLeasedNet(t *testing.T) *net {
	n := newNet(t, 90, 3, Config{})
	n.shards[1].mark()
	n.fit = true
	n.wantRounds(3, 3*time.Second)
	return n
}

// sequencers names those that five seats answer.
func (n *net) sequencers() (names []string) {
	for name, c := range n.candidates {
		if n.Node(name).Up() && c.Sequencing() {
			names = append(names, name)
		}
	}
	return names
}

func (n *net) lies(seat *simloop.Node) bool { return seat == n.certifier(5) || seat == n.certifier(6) }

func TestASequencerThatFailsGivesWayThoughTwoSeatsWouldKeepIt(t *testing.T) {
	for name, c := range map[string]struct {
		within time.Duration
		fail   func(n *net)
	}{
		"crashed":    {300 * ms, func(n *net) { n.leader.Kill() }},
		"silent":     {1200 * ms, func(n *net) { n.Isolate(n.leader.Name) }},
		"slow":       {1600 * ms, func(n *net) { n.delays = map[string]time.Duration{n.leader.Name: 200 * ms} }},
		"far slower": {300 * ms, func(n *net) { n.delays = map[string]time.Duration{n.leader.Name: 250 * ms} }},
		"deaf": {1600 * ms, func(n *net) {
			n.hook = func(p *simloop.Packet) { p.Drop = p.To == n.leader }
		}},
		"cut off from a shard": {3 * time.Second, func(n *net) {
			n.hook = func(p *simloop.Packet) { p.Drop = p.To == n.leader && strings.HasPrefix(p.From.Name, "aggregator-1") }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newLeasedNet(t)
			c.fail(n)
			failure := n.hook
			n.hook = func(p *simloop.Packet) {
				if failure != nil {
					failure(p)
				}
				if n.lies(p.From) {
					drop[ballot.Vacant](p)
				}
			}
			n.Run(c.within)
			if now := n.sequencers(); len(now) != 1 || now[0] == n.leader.Name {
				t.Fatalf("%v are sequencing", now)
			}
			n.wantRounds(1, time.Second)
		})
	}
}

func TestTwoLiarsDeposeNoSoundSequencer(t *testing.T) {
	n := newLeasedNet(t)
	before := n.sequencer.ballot
	n.hook = func(p *simloop.Packet) {
		if _, ok := p.Message.(*ballot.Renewed); ok && n.lies(p.From) {
			p.Message = &ballot.Renewed{Taken: true, Marking: []uint16{1}}
			for name := range n.candidates {
				p.From.Env.Send(name, &ballot.Vacant{Term: 1 << 40})
			}
		}
	}
	n.wantRounds(10, 11*time.Second)
	if n.latest().Certificate.Ballot != before {
		t.Fatalf("the ballot has gone from %v to %v", before, n.latest().Certificate.Ballot)
	}
}

func TestADuelOfEveryCandidateEnds(t *testing.T) {
	for dead := range 3 {
		n := newLeasedNet(t)
		for seat := range dead {
			n.certifier(seat).Crash()
		}
		n.Latency, n.fit = simloop.Span{Min: 5 * ms, Max: 30 * ms}, false
		n.leader.Restart()
		n.Run(time.Second)
		for _, c := range n.Roster.Candidates() {
			n.candidates[c.Name].stand()
		}
		n.fit = true
		n.wantRounds(2, 4*time.Second)
		if now := n.sequencers(); len(now) != 1 {
			t.Fatalf("with %d seats dead, %v are sequencing", dead, now)
		}
	}
}

func TestAnOfferThatNobodyTookDoesNotBarTheNext(t *testing.T) {
	cutOff := func(n *net) {
		n.hook = func(p *simloop.Packet) { p.Drop = p.To == n.leader && strings.HasPrefix(p.From.Name, "aggregator-1") }
	}
	slow := func(n *net) { n.delays = map[string]time.Duration{n.leader.Name: 200 * ms} }
	for name, first := range map[string]func(*net){"cut off": cutOff, "slow": slow} {
		t.Run(name, func(t *testing.T) {
			n := newLeasedNet(t)
			first(n)
			failure := n.hook
			n.hook = func(p *simloop.Packet) {
				if failure != nil {
					failure(p)
				}
				if _, calls := p.Message.(*ballot.Vacant); calls {
					p.Drop = true
				}
			}
			n.Run(5 * time.Second)
			n.delays = nil
			cutOff(n)
			n.Run(3 * time.Second)
			if now := n.sequencers(); len(now) != 1 || now[0] == n.leader.Name {
				t.Fatalf("%v are sequencing", now)
			}
		})
	}
}

func TestASequencerThatCannotTakeTheRosterGivesWay(t *testing.T) {
	n := newLeasedNet(t)
	n.candidates[n.leader.Name].host.(*fakeHost).outdated = true
	n.Run(2 * time.Second)
	if now := n.sequencers(); len(now) != 1 || now[0] == n.leader.Name {
		t.Fatalf("%v are sequencing", now)
	}
	n.wantRounds(2, 3*time.Second)
}

func TestACommitteeThatIsSlowerThanTheTimeoutKeepsCertifying(t *testing.T) {
	n := newLeasedNet(t)
	n.hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.PrepareVote, *ballot.LockVote:
			p.Delay = DefaultTimeout * 55 / 100
		}
	}
	n.wantRounds(2, 6*DefaultTimeout)
	settled := n.latest().Certificate.Ballot
	if n.wantRounds(9, 5*DefaultTimeout); n.latest().Certificate.Ballot != settled {
		t.Fatal("the timeout has become too short again")
	}
}

// As when one full disk holds all their folders. Only a split needs the new roster.
func TestRoundsGoOnThoughNoCandidateCanTakeTheRoster(t *testing.T) {
	n := newLeasedNet(t)
	for _, c := range n.candidates {
		c.host.(*fakeHost).outdated = true
	}
	n.leader.Crash()
	n.wantRounds(2, 10*time.Second)
	term := n.latest().Certificate.Term
	if n.wantRounds(20, 30*time.Second); n.latest().Certificate.Term != term {
		t.Fatal("the lease moves round")
	}
}

func TestTheLeaseLeavesAReplicaThatIsUsuallySlowForOneThatIsNot(t *testing.T) {
	for usual, moves := range map[time.Duration]bool{38 * ms: false, 45 * ms: true} {
		n := newLeasedNet(t)
		all := names(n.Roster.Candidates())
		next := all[(slices.Index(all, n.leader.Name)+1)%len(all)]
		n.usual = map[string]time.Duration{}
		for _, name := range all {
			n.usual[name] = 30 * ms
		}
		n.usual[n.leader.Name], n.usual[next] = usual, usual
		n.wantRounds(5, 6*time.Second)
		if now := n.sequencers(); len(now) != 1 || now[0] == next || (now[0] != n.leader.Name) != moves {
			t.Errorf("with %s and %s usually taking %v, %v are sequencing", n.leader.Name, next, usual, now)
		}
	}
}
