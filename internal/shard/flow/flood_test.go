package flow

import (
	"slices"
	"testing"
	"time"
)

// flood has the controller refuse spends at now.
func flood(c *Controller, now time.Duration) { c.Admit(0, 1<<30, 0, now) }

// offer plays gateways that are offered a rate of spends, of which a share is good, while the
// leader's load stays as it is. It returns their last share, and how many the leader itself refused.
func offer(c *Controller, load Load, rate int, good float64, from, to time.Duration) (share float64, refused int) {
	const every = 10 * ms
	for now := from; now < to; now += every {
		c.Review(load, now)
		offered := rate / int(time.Second/every)
		withheld := int(share * float64(offered))
		allowed, _ := c.Admit(0, offered-withheld, withheld, now)
		c.Settle(allowed, int(good*float64(allowed)), now)
		refused += offered - withheld - allowed
		if n := c.TakeNotice(now); n.Gateways {
			share = n.Share
		}
	}
	return share, refused
}

// justBehind is the load at which a flood is held to the usual rate.
var justBehind = Load{Log: 750 * ms}

func TestGatewaysRefuseAFloodAndTheLeaderNone(t *testing.T) {
	c := busy()
	share, refused := offer(c, justBehind, 40_000, 1, start, start+3*time.Second)
	if !near(share, 0.75) || refused != 0 {
		t.Fatalf("a share of %.3f, and the leader refused %d", share, refused)
	}
	if share, _ := offer(c, justBehind, 8000, 1, start+3*time.Second, start+6*time.Second); share != 0 {
		t.Fatalf("a share of %.3f after the flood", share)
	}
}

func TestForgeriesDoNotRaiseTheShare(t *testing.T) {
	if share, _ := offer(busy(), justBehind, 80_000, 0.5, start, start+8*time.Second); !near(share, 0.75) {
		t.Fatalf("a share of %.3f", share)
	}
}

func TestGatewaysAlwaysLetASampleThrough(t *testing.T) {
	if share, _ := offer(busy(), Load{Memory: 1}, 40_000, 1, start, start+5*time.Second); share != maxShare {
		t.Fatalf("a share of %.3f", share)
	}
}

func TestABurstOfTwiceTheUsualPassesWhileAStageIsBehind(t *testing.T) {
	c := busy()
	offer(c, Load{}, 10_000, 1, start, start+3*time.Second)
	share, refused := offer(c, Load{Log: time.Second}, 20_000, 1, start+3*time.Second, start+4*time.Second)
	if share != 0 || refused != 0 {
		t.Fatalf("a share of %.3f, and the leader refused %d", share, refused)
	}
}

func TestTheRateClimbsBackOnceNoStageIsBehind(t *testing.T) {
	c := busy()
	c.Review(justBehind, start)
	flood(c, start)
	for i, want := range []float64{20_000, 40_000, 80_000, 160_000, defaultMaxRate} {
		if v := c.Review(Load{}, start+time.Duration(i)*doubleEvery); v.Rate != want {
			t.Errorf("after %d doublings: %+v", i, v)
		}
	}
}

func TestOnlyARefusalIsAFloodAndItIsToldOnce(t *testing.T) {
	c := busy()
	c.Review(Load{}, start)
	if c.Admit(0, 100, 0, start); c.gauges.Flooded(start) || c.TakeNotice(start).Followers {
		t.Fatal("all were let in")
	}
	flood(c, start)
	if !c.TakeNotice(start).Followers || c.TakeNotice(start+PulseEvery).Followers {
		t.Fatal("want it told once")
	}
	if !c.gauges.Flooded(start+floodMemory) || c.gauges.Flooded(start+floodMemory+ms) {
		t.Fatal("want it remembered, and then forgotten")
	}
}

func TestInAFloodAQueueIsJudgedByTheUsualRate(t *testing.T) {
	c := busy()
	flood(c, start)
	if v := c.Review(Load{Queued: 27_500}, start); v != (Verdict{Bottleneck: SlicesBehind}) {
		t.Fatalf("%+v", v)
	}
}

func TestALeaderThatInheritsAFloodStartsAtTheUsualRate(t *testing.T) {
	gauges := afterRounds(10_000, 10_000, 10_000)
	gauges.NoteFlood(start)
	c := NewController(Limits{}, time.Second, gauges, start)
	if v := c.Review(Load{}, start); v.Rate != 20_000 || c.Capacity() != 10_000 {
		t.Fatalf("%+v, with a capacity of %.0f", v, c.Capacity())
	}
}

func TestAShardIsSaturatedByMoreTrafficAndNotByABunchOfTheUsual(t *testing.T) {
	c, now := busy(), start
	for ; now < start+5*time.Second; now += PulseEvery {
		c.Review(justBehind, now)
		if now%(4*PulseEvery) == 0 {
			c.Admit(0, 5000, 0, now)
			c.Settle(5000, 5000, now)
		}
		if c.Saturated(now) {
			t.Fatalf("saturated after %v", now-start)
		}
	}
	offer(c, justBehind, 20_000, 1, now, now+time.Second)
	if !c.Saturated(now + time.Second) {
		t.Fatal("not saturated at twice the usual")
	}
}

func TestAFullGatewayShowsASurgeThatItsClientsHide(t *testing.T) {
	c := busy()
	c.Land(c.Launch(10_000, start), start)
	if c.NoteFullGateway(start - 2*time.Second); c.Saturated(start) {
		t.Fatal("saturated by old news")
	}
	if c.NoteFullGateway(start); !c.Saturated(start) {
		t.Fatal("not saturated")
	}
}

func TestARaisedLoadExcusesALeaderThatKeepsUpUntilItIsTheUsualOne(t *testing.T) {
	for rounds, want := range map[int]bool{0: false, 25: true, 60: false} {
		weights := slices.Concat([]int{0, 0}, slices.Repeat([]int{12_000}, 10), slices.Repeat([]int{30_000}, rounds))
		if got := NewController(Limits{}, time.Second, afterRounds(weights...), start).Saturated(start); got != want {
			t.Errorf("after %d raised rounds, saturated is %v", rounds, got)
		}
	}
}

func TestASuddenLoadIsAFloodOnlyIfItStaysTooMuch(t *testing.T) {
	for late, want := range map[time.Duration]bool{2 * PulseEvery: false, 5 * PulseEvery: true} {
		c, until := busy(), start+3750*ms
		offer(c, Load{}, 14_000, 1, start, until)
		offer(c, Load{Screening: time.Second}, 14_000, 1, until, until+late)
		if got := c.gauges.Flooded(until + late); got != want {
			t.Errorf("late for %v, flooded is %v", late, got)
		}
	}
}

func TestLateAndBunchedRoundsDoNotRaiseTheUsualRate(t *testing.T) {
	for name, rounds := range map[string][]appliedRound{
		"one is missed": {{0, 4 * time.Second}, {20_000, 5 * time.Second}},
		"they stretch":  {{20_000, 5 * time.Second}, {20_000, 7 * time.Second}, {20_000, 9 * time.Second}},
		"a catch-up":    {{10_000, 9 * time.Second}, {10_000, 9 * time.Second}, {10_000, 9 * time.Second}, {10_000, 9 * time.Second}},
	} {
		g := afterRounds(10_000, 10_000, 10_000)
		for _, r := range rounds {
			g.NoteRound(r.weight, time.Second, r.at)
		}
		if g.throughput != 10_000 {
			t.Errorf("%s: %.0f", name, g.throughput)
		}
	}
}

func TestTheSmallRoundsAroundAnOutageDoNotLowerTheUsualRate(t *testing.T) {
	for _, outage := range []bool{false, true} {
		g := afterRounds(10_000, 10_000, 10_000)
		if outage {
			g.NoteOutage(2*time.Second, time.Second, 5*time.Second)
		}
		g.NoteRound(0, time.Second, 5*time.Second)
		g.NoteRound(0, time.Second, 6*time.Second)
		if kept := g.throughput == 10_000; kept != outage {
			t.Errorf("with outage %v, the usual rate is %.0f", outage, g.throughput)
		}
	}
}

func TestAMildFloodIsRefusedOnceItHasOutlastedABurst(t *testing.T) {
	c := busy()
	if share, _ := offer(c, Load{Log: time.Second}, 15_000, 1, start, start+4*time.Second); share == 0 {
		t.Fatal("nothing is refused, and the wait is left to grow")
	}
}

func TestOneGatewayCannotKeepAFloodGoingByItsWordAlone(t *testing.T) {
	c, now := busy(), start+3*time.Second
	share, _ := offer(c, justBehind, 40_000, 1, start, now)
	for ; now < start+10*time.Second; now += 10 * ms {
		c.Review(justBehind, now)
		allowed, _ := c.Admit(0, 20, 1<<30, now)
		c.Settle(allowed, allowed, now)
		if n := c.TakeNotice(now); n.Gateways {
			share = n.Share
		}
	}
	if share != 0 {
		t.Fatalf("a share of %.3f, with 2,000 spends a second", share)
	}
}

func TestWithNoRiseALeaderIsSaturatedOnlyIfItRefusesSpendsAndGetsHalfTheUsualThrough(t *testing.T) {
	for _, c := range []struct {
		attested        int
		refuses, wanted bool
	}{{5000, true, true}, {4000, true, false}, {10_000, false, false}} {
		controller := busy()
		controller.Land(controller.Launch(c.attested, start), start)
		if c.refuses {
			flood(controller, start)
		}
		if controller.Saturated(start) != c.wanted {
			t.Errorf("%+v", c)
		}
	}
}

func TestAFloodIsNotCutDownForTimeThatTheLogTakesWhateverItHolds(t *testing.T) {
	for name, c := range map[string]struct {
		withHalfAhead time.Duration
		aim           float64
	}{"slow syncs": {1500 * ms, 10_000}, "a queue": {750 * ms, 0}} {
		controller := busy()
		controller.NoteMarked(20_000, 1500*ms)
		controller.NoteMarked(10_000, c.withHalfAhead)
		if v := controller.Review(Load{Log: 2000 * ms}, start); !near(v.Aim, c.aim) {
			t.Errorf("%s: %+v", name, v)
		}
		controller.NoteMarked(10_000, ms)
		if v := controller.Review(Load{Log: 2000 * ms}, start); v.Aim != 0 {
			t.Errorf("%s, after a quick entry: %+v", name, v)
		}
	}
}
