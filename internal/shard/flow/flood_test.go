package flow

import (
	"testing"
	"time"
)

// flood has the controller refuse spends at now.
func flood(c *Controller, now time.Duration) { c.Admit(1<<30, now) }

func TestTheRateClimbsBackOnceNoStageIsBehind(t *testing.T) {
	c := busy()
	c.Review(Load{RoundsUsed: 6}, start)
	for _, want := range []struct {
		after time.Duration
		rate  float64
		saved int
	}{
		{250 * ms, 40_000, 15_000},
		{500 * ms, 80_000, 35_000},
		{time.Second, 320_000, 160_000}, // it has earned 195,000, but saves little until the rate is whole
	} {
		v := c.Review(Load{}, start+want.after)
		if saved := int(c.door.credit); v.Rate != want.rate || saved != want.saved {
			t.Errorf("after %v: %+v, and %d saved up", want.after, v, saved)
		}
	}
	if v := c.Review(Load{}, start+2*time.Second); v.Rate != defaultMaxRate {
		t.Fatalf("in the end: %+v", v)
	}
}

func TestLightTrafficGetsInAsSoonAsAShutDoorOpens(t *testing.T) {
	c := busy()
	c.Review(Load{RoundsUsed: 7}, start)
	c.Review(Load{}, start)
	if n, _ := c.Admit(100, start); n != 100 {
		t.Fatalf("%d of 100 came in", n)
	}
}

func TestOnlyARefusalIsAFloodAndItIsToldOnce(t *testing.T) {
	c := busy()
	c.Review(Load{}, start)
	if c.Admit(100, start); c.gauges.Flooded(start) || c.TakeRefused() {
		t.Fatal("all were let in")
	}
	flood(c, start)
	if !c.TakeRefused() || c.TakeRefused() {
		t.Fatal("want it told once")
	}
	if !c.gauges.Flooded(start+floodMemory) || c.gauges.Flooded(start+floodMemory+ms) {
		t.Fatal("want it remembered, and then forgotten")
	}
}

func TestInAFloodAQueueIsJudgedByTheUsualRate(t *testing.T) {
	c := busy()
	flood(c, start)
	if v := c.Review(Load{Queued: 25_000}, start); v != (Verdict{Bottleneck: SlicesBehind}) {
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

func TestALeaderIsSaturatedOnlyIfItRefusesSpendsAndGetsHalfTheUsualThrough(t *testing.T) {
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
