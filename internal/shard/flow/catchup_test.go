package flow

import (
	"testing"
	"time"
)

// reviewed has all seats answer a probe that was sent at some time, and then reviews a load.
func reviewed(c *Controller, load Load, answered, now time.Duration) Verdict {
	for seat := range 7 {
		c.gauges.NoteEcho(seat, answered, answered)
	}
	c.NoteSilence(now)
	return c.Review(load, now)
}

// afterOutage returns the controller of a busy shard whose outage has just ended. It gets through 80,000 a second.
func afterOutage(lasted time.Duration) *Controller {
	c := busy()
	c.gauges.NoteOutage(lasted, time.Second, start)
	return c
}

func TestAStallOfTheCommitteeIsNoWaitAndGetsAsLongAgainToCatchUp(t *testing.T) {
	c := busy()
	flight, window, thaw := c.Launch(10, start), c.window.size(), start+2*time.Second
	if v := reviewed(c, Load{Log: 2 * time.Second, Queued: 200_000}, start, thaw); v.behind() {
		t.Fatalf("in the stall: %+v", v)
	}
	if c.Land(flight, thaw); c.window.size() != window {
		t.Fatalf("the stall took the window from %d to %d", window, c.window.size())
	}
	if v := reviewed(c, Load{Queued: 320_000, Proofs: time.Second}, thaw+time.Second, thaw+time.Second); v.behind() {
		t.Fatalf("as the clients' repeats come: %+v", v)
	}
	if v := reviewed(c, Load{Queued: 600_000}, thaw+2*time.Second, thaw+2*time.Second); v.Rate != 0 {
		t.Fatalf("with a queue that goes on growing: %+v", v)
	}
}

func TestCatchingUpLastsAsLongAsItsBacklog(t *testing.T) {
	for _, c := range []struct {
		name string
		load Load
		ends time.Duration
	}{
		{"no backlog", Load{}, 25 * time.Second / 6},
		{"spends that wait for their round", Load{Uncertified: 8 * time.Second}, 8 * time.Second},
		{"a backlog that never goes", Load{Queued: 100_000}, 25 * time.Second},
	} {
		controller, now := afterOutage(time.Minute), start
		for ; controller.gauges.CatchingUp(now) && now < 2*start; now += PulseEvery {
			reviewed(controller, c.load, now, now)
		}
		if took := now - start; took < c.ends || took > c.ends+2*PulseEvery {
			t.Errorf("with %s it lasted %v, want %v", c.name, took, c.ends)
		}
	}
}

func TestAFloodAfterAnOutageIsCutToTheUsualTrafficAndNoFurther(t *testing.T) {
	c := afterOutage(2 * time.Second)
	c.demand.served = recent{10_000, start / slower}
	c.gauges.NoteFlood(start)
	if v := reviewed(c, Load{Queued: 30_000}, start, start); !near(v.Aim, 12_000) || v.Rate < v.Aim {
		t.Fatalf("%+v", v)
	}
}

// The usual rate is what a shard has been offered, and may be far below what it can carry.
func TestTheRetriesOfALongPauseAreDemandButNoFloodWhileNothingWaits(t *testing.T) {
	c, now := busy(), start
	for ; now < start+4*time.Second; now += PulseEvery {
		c.gauges.NoteOutage(5*time.Second, time.Second, now)
		c.NoteRefused(6000, now)
		reviewed(c, Load{}, now, now)
	}
	if c.Light(now) {
		t.Error("the load counts as light")
	}
	if allowed, _ := c.Admit(0, 50_000, 0, now); allowed != 50_000 || c.TakeNotice(now).Share > 0 {
		t.Errorf("%d are let in, and the gateways are to refuse %v", allowed, c.bucket.toldShare)
	}
}

func TestSpendsThatAreLoggedAsAPauseEndsDoNotInflateTheDemand(t *testing.T) {
	c := afterOutage(time.Minute)
	c.NoteRefused(15_000, start)
	c.Settle(0, 15_000, start)
	if each := c.demand.each(start); each > 2 {
		t.Fatalf("each weighs %.0f", each)
	}
}

func TestOnlyTheCrowdOfALongPauseLosesTheExcuse(t *testing.T) {
	for name, c := range map[string]struct {
		refused int
		wait    time.Duration
		cut     bool
	}{
		"a short pause":        {10_000, 4 * time.Second, false},
		"a long one":           {50_000, 4 * time.Second, true},
		"a long one with room": {50_000, time.Second, false},
	} {
		leader := busy()
		leader.gauges.NoteOutage(10*time.Second, time.Second, start)
		leader.NoteRefused(c.refused, start)
		v := leader.Review(Load{Log: c.wait}, start)
		if cut := v.Rate < 10_000; cut != c.cut || leader.PutsOff(start) == c.cut {
			t.Errorf("%s: %+v, and putting off is %v", name, v, leader.PutsOff(start))
		}
	}
}

func TestQuickStepsDoNotEndCatchingUpWhileARoundOfSpendsWaits(t *testing.T) {
	c := afterOutage(time.Minute)
	load := Load{Queued: int(1.5 * c.usual(start))}
	for now := start; now < start+10*time.Second; now += PulseEvery {
		reviewed(c, load, now, now)
		if c.behindAt != 0 || !c.CatchingUp(now) {
			t.Fatalf("after %v it was last behind at %v, and catching up is %v", now-start, c.behindAt, c.CatchingUp(now))
		}
	}
}

func TestARoundThatASurgeMakesLateIsNoOutage(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		floodedAt           time.Duration
		gatewayFull, counts bool
	}{
		"a flood that the gateways have taken over": {0, true, false},
		"a flood that has ended":                    {0, false, true},
		"a flood that the outage caused":            {4 * second, true, true},
		"a full gateway alone":                      {time.Hour, true, true},
	} {
		shard := busy()
		for at := time.Duration(0); at <= 5*second; at += second {
			if at == c.floodedAt {
				shard.gauges.NoteFlood(start + at)
			}
			if c.gatewayFull {
				shard.NoteFullGateway(start + at)
			}
		}
		if shard.gauges.NoteOutage(2*second, second, start+5*second); shard.CatchingUp(start+5*second) != c.counts {
			t.Errorf("after %s, catching up is %v", name, !c.counts)
		}
	}
}
