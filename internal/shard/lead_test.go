package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/cosign"
)

// A sickness starts on a replica, and lasts to the end of the test.
var sicknesses = map[string]func(n *network, name string){
	"200 ms away": func(n *network, name string) {
		n.Hook = func(p *simloop.Packet) {
			if p.From.Name == name && p.To.Name != name {
				p.Delay = 200 * time.Millisecond
			}
		}
	},
	"a third of the link that it needs": func(n *network, name string) {
		var busyUntil time.Duration
		n.Hook = func(p *simloop.Packet) {
			if p.From.Name == name {
				n.enqueue(p, &busyUntil, 1_500_000)
			}
		}
	},
	"every job takes 400 ms": func(n *network, name string) { n.slowJobs[name].each = 400 * time.Millisecond },
	"cut off from three certifiers": func(n *network, name string) {
		for seat := range 3 {
			n.Cut(name, roster.CertifierName(seat))
		}
	},
}

// waits offers each shard 1,000 spends a second, wants them all certified, and
// returns how long they waited, in ascending order.
func (n *network) waits(seconds int) (waits []time.Duration) {
	n.t.Helper()
	for _, q := range n.expect(wire.Bound, n.floodBoth(1000, seconds)) {
		waits = append(waits, q.ended-q.began)
	}
	slices.Sort(waits)
	return waits
}

// terms adds up the terms of all shards, so it rises with each change of leader.
func (n *network) terms() (sum uint64) {
	n.until("every shard takes spends", n.open)
	for _, span := range n.cut {
		sum += n.replica(n.leader(span.Shard)).elected
	}
	return sum
}

func (n *network) watch(f func()) {
	f()
	n.After(50*time.Millisecond, func() { n.watch(f) })
}

func TestASickLeaderCostsNobodyTheirSpend(t *testing.T) {
	t.Parallel()
	for name, sicken := range sicknesses {
		for shard, role := range []string{"the sequencer ", "a leader "} {
			t.Run(role+name, func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, 2)
				n.waits(2)
				sick, before := n.leader(uint16(shard)), n.terms()
				sicken(n, sick)
				waits := n.waits(5)
				if worst := waits[len(waits)-1]; worst > 2500*time.Millisecond || n.leader(uint16(shard)) == sick {
					t.Errorf("a spend waited %v, and %s leads", worst, n.leader(uint16(shard)))
				}
				if changes := n.terms() - before; changes > 2 {
					t.Errorf("it took %d terms", changes)
				}
			})
		}
	}
}

func TestALeaderThatYieldsSendsItsSpendsBackPastItsOtherAnswers(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.certify(1, 1)
	leader, spends := n.leader(0), n.submit(n.fresh(1)...)
	n.await("it is accepted", spends, accepted)
	n.Hook = func(p *simloop.Packet) {
		if _, answers := p.Message.(*wire.Answers); answers && wire.LaneOf(p.Message) != wire.Control {
			p.Delay = 5 * time.Second
		}
	}
	n.replica(leader).Yield()
	if n.Run(500 * time.Millisecond); !spends[0].maybeLogged {
		t.Error("its gateway has not been told to ask the next leader")
	}
}

func TestASickFollowerChangesNothingAndIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, sicken := range sicknesses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 2)
			leader, sick, before := n.leader(1), n.follower(1), n.terms()
			sicken(n, sick)
			if waits := n.waits(3); waits[len(waits)-1] > 1100*time.Millisecond || n.terms() != before {
				t.Errorf("a spend waited %v, and there were %d new terms", waits[len(waits)-1], n.terms()-before)
			}
			n.replica(leader).Yield()
			n.until("another leads", func() bool { return n.leader(1) != leader && n.leader(1) != "" })
			if n.leader(1) == sick && name != "a third of the link that it needs" { // a follower cannot tell that
				t.Error("the sick follower leads")
			}
		})
	}
}

func TestASlowCommitteeChangesNoLeader(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(any) bool{
		"all that it sends": func(any) bool { return true },
		"its attestations":  func(m any) bool { _, ok := m.(*wire.Attestation); return ok },
	} {
		n := newNetwork(t, 2)
		n.waits(2)
		before := n.terms()
		n.Hook = func(p *simloop.Packet) {
			if from, _ := n.Roster.Node(p.From.Name); from.Role == roster.Certifier && slow(p.Message) {
				p.Delay = 450 * time.Millisecond
			}
		}
		n.floodBoth(1000, 6)
		if changes := n.terms() - before; changes > 0 {
			t.Errorf("%s is slow, and there were %d new terms", name, changes)
		}
	}
}

func TestAMoveThatDidNotHelpIsNotRepeated(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.narrowPairs(500_000, map[uint16][]int{1: {0, 1, 2}}) // about 1,000 spends a second
	led := map[string]bool{}
	n.watch(func() { led[n.leader(1)] = true })
	n.flood(1500, 10)
	settled := n.terms()
	n.flood(1500, 10)
	delete(led, "")
	if len(led) > 2 || n.terms() != settled {
		t.Errorf("%d replicas led at first, and then there were %d new terms", len(led), n.terms()-settled)
	}
}

func TestThePreferredReplicaLeadsAgainOnceItIsWell(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	preferred := n.leader(1)
	sicknesses["200 ms away"](n, preferred)
	n.Run(70 * time.Second)
	if n.leader(1) == preferred {
		t.Fatal("it leads while it is sick")
	}
	n.Hook = nil
	n.Run(25 * time.Second)
	if n.leader(1) != preferred {
		t.Fatalf("%s leads, and not %s", n.leader(1), preferred)
	}
}

// It hears nothing of its followers' health, so it knows of nobody to yield to.
func TestAFollowerTakesTheLeadFromALeaderTooSickToGiveIt(t *testing.T) {
	n := newNetwork(t, 2)
	sick, full := n.leader(1), roster.AggregatorName(1, 2) // the next in rank
	n.Node(full).Disk.SetFree(1 << 20)
	n.watch(func() {
		if n.leader(1) == full {
			t.Fatal("a follower with no room took the lead")
		}
	})
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.Health:
			p.Drop = p.To.Name == sick
		case *wire.SlicePart:
			p.Drop = p.From.Name == sick
		}
	}
	n.expect(wire.Bound, n.offer(n.freshIn(1, 20)...))
}

func TestAReplicaWhoseTreeLagsLeadsOnlyIfItMustAndNotForLong(t *testing.T) {
	for _, must := range []bool{false, true} {
		n := newNetwork(t, 2)
		leader, laggard, other := n.leader(1), roster.AggregatorName(1, 2), roster.AggregatorName(1, 0) // in order of rank
		missed, term, cut := n.afterRound()+1, n.replica(leader).elected, false
		n.Hook = func(p *simloop.Packet) {
			lagging(laggard, missed)(p)
			if _, ok := p.Message.(*shardlog.Append); ok {
				p.Drop = cut && p.From.Name == leader && p.To.Name == other
			}
		}
		n.until("it lags", n.replica(laggard).ledger.Lagging)
		n.Run(300 * time.Millisecond)
		cut = must // so that only the laggard has the whole log
		n.await("they are accepted", n.submit(n.freshIn(1, 5)...), accepted)
		n.Node(leader).Kill()
		if !n.RunUntil(2*time.Second, func() bool { return n.leader(1) == other }) {
			t.Fatalf("must %v: %q leads", must, n.leader(1))
		}
		if terms := n.replica(other).elected - term; !must && terms != 1 {
			t.Errorf("it took %d terms", terms)
		}
	}
}

// No other replica can take over from these, so they must do the best that they can.
func TestADistantLeaderDelaysOnlyItsOwnSpends(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			n := newNetworkOf(t, simloop.Options{Shards: 2, Replicas: 1})
			far := n.leader(1)
			n.Hook = func(p *simloop.Packet) {
				if p.From.Name == far && p.To.Name != far {
					p.Delay = delay
				}
			}
			n.flood(200, 5)
			flooded, worst := n.flood(200, 10)
			for _, q := range n.expect(wire.Bound, flooded) {
				if waited := q.ended - q.began; waited > 1200*time.Millisecond+5*delay {
					t.Fatalf("a spend waited %v", waited)
				}
			}
			if worst > 1100*time.Millisecond {
				t.Errorf("the other shard waited %v", worst)
			}
		})
	}
}

// Its log has nothing to sync, and it would give the next spend a deadline from an old round.
func TestAnIdleLeaderThatIsSlowToStoreRoundsYields(t *testing.T) {
	n := newNetwork(t, 2)
	sick := n.leader(1)
	n.slowJobs[sick].each = 700 * time.Millisecond
	if !n.RunUntil(2*time.Second, func() bool { return n.leader(1) != sick }) {
		t.Fatal("it still leads")
	}
}

func TestAnOutageThatAllShareMovesNoLead(t *testing.T) {
	for name, outage := range map[string]func(*network){
		"three certifiers":     func(n *network) { n.Isolate("certifier-0", "certifier-1", "certifier-2") },
		"the sequencer's word": func(n *network) { n.Hook = leaveOutShard1 },
	} {
		n := newNetwork(t, 2)
		leader := n.replica(n.leader(1))
		outage(n)
		n.offer(n.freshIn(1, 600)...)
		n.Run(7 * time.Second)
		if leader.term == nil || leader.lead.Resting(n.Elapsed()) {
			t.Errorf("without %s, it gave up the lead or tried to", name)
		}
	}
}

func TestAReplicaThatRestsLeavesTheElectionToAnother(t *testing.T) {
	n := newNetwork(t, 2)
	rests := n.leader(1)
	sicknesses["200 ms away"](n, rests)
	n.until("another leads", func() bool { return n.leader(1) != rests && n.leader(1) != "" })
	n.Hook = nil
	n.Run(2 * time.Second)
	n.Node(n.leader(1)).Kill()
	n.until("a third leads", func() bool { return n.leader(1) != "" })
	if n.leader(1) == rests {
		t.Fatal("it leads again at once")
	}
}

func TestALeaderYieldsToNoFollowerThatLags(t *testing.T) {
	n := newNetwork(t, 2)
	leader, laggard := n.leader(1), n.follower(1)
	missed := n.afterRound() + 1
	n.Hook = lagging(laggard, missed)
	n.until("it lags", n.replica(laggard).ledger.Lagging)
	n.Run(300 * time.Millisecond)
	if successors := n.replica(leader).lead.Successors(n.Elapsed()); len(successors) != 1 {
		t.Fatalf("it could yield to %v", successors)
	}
}

// lagging is a hook by which a replica never gets one round, but hears of later ones.
func lagging(name string, missed uint64) func(*simloop.Packet) {
	return func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.Certified:
			p.Drop = p.To.Name == name && m.Round.Header.Round == missed
		case *wire.Recent, *wire.Rounds, *wire.Latest:
			p.Drop = p.To.Name == name
		}
	}
}

// health returns what a follower next tells its leader.
func (n *network) health(name string) (health *wire.Health) {
	previous := n.Hook
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Health); ok && p.From.Name == name {
			health = m
		}
	}
	n.until("it reports", func() bool { return health != nil })
	n.Hook = previous
	return health
}

func TestAFollowerReportsSlowSyncsOfItsLogAndALostCommittee(t *testing.T) {
	n := newNetwork(t, 2)
	follower := n.follower(1)
	n.afterRound()
	n.Run(50 * time.Millisecond)
	n.slowJobs[follower].next, n.slowJobs[follower].spared = 500*time.Millisecond, 1 // it vets the entry first
	n.submit(n.freshIn(1, 1)...)
	n.Run(400 * time.Millisecond)
	if h := n.health(follower); !h.Fit || h.Cost < 300*time.Millisecond {
		t.Fatalf("with a slow sync: %+v", h)
	}
	sicknesses["cut off from three certifiers"](n, follower)
	n.Run(time.Second)
	if h := n.health(follower); h.Cost < time.Hour {
		t.Fatalf("cut off: %+v", h)
	}
}

func TestAReplicaThatIsElectedAndCannotReadItsLogYields(t *testing.T) {
	n := newNetwork(t, 2)
	leader, stuck, other := n.leader(1), roster.AggregatorName(1, 2), roster.AggregatorName(1, 0) // in order of rank
	n.afterRound()
	n.Run(50 * time.Millisecond)
	marked, held := n.replica(leader).log.Marked().Index, false
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*fence.Proof); ok && p.To.Name == stuck && m.Notes[0].Index > marked && !held {
			n.slowJobs[stuck].next, held = time.Minute, true // the job that reads the entry
		}
		_, asks := p.Message.(*cosign.Request)
		p.Drop = asks && p.To.Name == stuck // or the job that answers it could be held instead
	}
	n.await("it is accepted", n.submit(n.freshIn(1, 1)...), accepted)
	n.Run(10 * time.Millisecond)
	n.Node(leader).Kill()
	n.until("it is elected", n.replica(stuck).Leader)
	if !n.RunUntil(time.Second, func() bool { return n.leader(1) == other }) {
		t.Fatalf("%q leads", n.leader(1))
	}
}

func TestALeaderThatCannotServeYieldsWithinThreeSecondsAndStaysAway(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(n *network, name string){
		"a gateway hears nothing of it": func(n *network, name string) { n.Cut(name, n.gateway.Name) },
		"it hears no gateway":           func(n *network, name string) { n.Cut(n.gateway.Name, name) },
		"it has no room":                func(n *network, name string) { n.Node(name).Disk.SetFree(1 << 20) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 1)
			n.certify(2, 5)
			hindered := n.leader(0)
			hinder(n, hindered)
			if !n.RunUntil(3*time.Second, func() bool { return n.leader(0) != hindered && n.leader(0) != "" }) {
				t.Fatal("it still leads")
			}
			if n.replica(hindered).Status().Hindrance == "" {
				t.Error("its status does not say why")
			}
			before := n.terms()
			n.Node(hindered).Kill()
			n.Run(2 * time.Second)
			n.Node(hindered).Restart()
			n.Run(time.Minute)
			if changes := n.terms() - before; changes > 0 {
				t.Errorf("after its restart there were %d new terms", changes)
			}
			n.certify(1, 5)
		})
	}
}

// The only replica that reaches the gateway hears no leader, so it is behind until another leads.
func TestTheLeadReachesAReplicaThatItsLeaderIsCutOffFrom(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(3, 5)
	leader, between, able := n.leader(0), roster.AggregatorName(0, 1), roster.AggregatorName(0, 2)
	n.Cut(leader, able)
	n.Cut(leader, n.gateway.Name)
	n.Cut(between, n.gateway.Name)
	if !n.RunUntil(5*time.Second, func() bool { return n.leader(0) == able }) {
		t.Fatalf("%q leads", n.leader(0))
	}
}

func TestAReplicaWithNoRoomLeavesTheElectionToAnother(t *testing.T) {
	n := newNetwork(t, 1)
	n.Node(roster.AggregatorName(0, 1)).Disk.SetFree(1 << 20) // the next in rank
	n.Run(time.Second)
	n.Node(n.leader(0)).Kill()
	n.until("another leads", func() bool { return n.leader(0) != "" })
	if n.leader(0) != roster.AggregatorName(0, 2) {
		t.Fatalf("%s leads", n.leader(0))
	}
}

func TestALeaderThatStopsPassesOverAFollowerThatHasJustDied(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(3, 5)
	n.Node(roster.AggregatorName(0, 1)).Kill()
	n.Run(20 * time.Millisecond)
	if successors := n.replica(n.leader(0)).lead.Successors(n.Elapsed()); !slices.Equal(successors, []int{2}) {
		t.Fatalf("it could yield to %v", successors)
	}
}

func TestALeaderThatStaysShortOfMemoryYields(t *testing.T) {
	n := newNetwork(t, 1)
	strained := n.leader(0)
	n.replica(strained).cfg.Strained = func() bool { return true }
	if !n.RunUntil(12*time.Second, func() bool { return n.leader(0) != strained }) {
		t.Fatal("it still leads")
	}
	n.until("its successor takes spends", n.open)
	n.certify(1, 5)
}

func TestASoleShardKeepsItsLeaderThroughAnOutageOfTheCommittee(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(3, 5)
	leader := n.replica(n.leader(0))
	n.offer(n.fresh(600)...)
	n.Isolate("certifier-0", "certifier-1", "certifier-2")
	n.Run(7 * time.Second)
	if leader.lead.Resting(n.Elapsed()) {
		t.Error("it gave up the lead or tried to")
	}
}

// Any two earlier moves leave both followers resting, and so does one lying gateway, for good.
func TestALeaderWithNoRoomYieldsThoughBothFollowersRest(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	movesWhen := func(hinder func(leader string)) {
		t.Helper()
		leader := n.leader(0)
		hinder(leader)
		if !n.RunUntil(3*time.Second, func() bool { return n.leader(0) != leader && n.leader(0) != "" }) {
			t.Fatalf("%s still leads", leader)
		}
	}
	for range 2 {
		movesWhen(func(leader string) { n.Cut(leader, n.gateway.Name) })
		n.Heal()
		n.Run(4 * time.Second)
	}
	for _, follower := range roster.Except(n.Roster.Replicas(0), n.leader(0)) {
		if !n.health(follower.Name).Resting {
			t.Fatalf("%s does not rest", follower.Name)
		}
	}
	movesWhen(func(leader string) { n.Node(leader).Disk.SetFree(1 << 20) })
	n.certify(1, 5)
}

func TestTheLeadStaysWhenNoReplicaHasRoom(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.certify(2, 5)
	leader, term := n.leader(0), n.terms()
	for _, node := range n.Roster.Replicas(0) {
		n.Node(node.Name).Disk.SetFree(1 << 20)
	}
	n.Run(time.Minute)
	if n.leader(0) != leader || n.replica(leader).elected != term {
		t.Errorf("%q leads", n.leader(0))
	}
}

// Its slices are attested in time, so nothing but the rounds that pass them over shows the fault.
func TestALeaderYieldsOnceItHasMissedTwoRoundsAndNotForOne(t *testing.T) {
	t.Parallel()
	for missed, stays := range map[uint64]bool{1: true, 2: false, 3: false} {
		n := newNetwork(t, 2)
		n.certify(2, 5)
		leader, first := n.leader(1), n.afterRound()+1
		n.Hook = func(p *simloop.Packet) {
			switch m := p.Message.(type) {
			case *wire.Offer:
				p.Drop = p.From.Name == leader && m.Round >= first && m.Round < first+missed
			case *wire.Relay:
				p.Drop = true
			}
		}
		n.expect(wire.Bound, n.offer(n.freshIn(1, 5)...))
		if n.leader(1) == leader != stays {
			t.Errorf("%s missed %d rounds, and %s leads", leader, missed, n.leader(1))
		}
	}
}
