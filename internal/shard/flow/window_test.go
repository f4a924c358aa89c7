package flow

import (
	"testing"
	"time"

	"keelstone.example/keelstone/proof"
)

func TestTheWindowIsWhatGetsThroughInTime(t *testing.T) {
	c := busy()
	want := func(size int, why string) {
		t.Helper()
		if got := c.window.size(); got != size {
			t.Fatalf("%s: it is %d, want %d", why, got, size)
		}
	}
	c.Land(c.Launch(16_000, start), start+ms)
	want(64_000, "it grows at most fourfold")
	c.Land(c.Launch(10, start), start+150*ms)
	want(64_000, "a small step in time shows nothing")
	f := c.Launch(32_000, start)
	c.Review(Load{}, start+400*ms)
	want(16_000, "it shrinks as soon as a step is late")
	c.Land(f, start+800*ms)
	want(8000, "and by how late it was in the end")
	c.Land(c.Launch(10, start), start+time.Second)
	c.Review(Load{}, start+time.Minute)
	want(minWindow, "there is always room for a step")
}

func TestANewLeaderStartsFromWhatItsShardCertifies(t *testing.T) {
	gauges := afterRounds(150_000, 150_000, 150_000, 0) // the old leader missed the last
	if capacity := NewController(Limits{}, time.Second, gauges, start).Capacity(); capacity < 250_000 {
		t.Fatalf("%.0f", capacity)
	}
}

func TestTimeThatNoWindowCuresIsAllowedForUntilItEnds(t *testing.T) {
	c, now := busy(), start
	step := func(took time.Duration) {
		f := c.Launch(min(c.StepLimit(), 300), now)
		now += took
		c.Land(f, now)
	}
	for range overheadSteps + 3 {
		step(600 * ms)
	}
	if c.window.size() <= minWindow || c.Overdue(now, now+700*ms) {
		t.Fatalf("the window is %d, and a step may take %v", c.window.size(), c.allowed())
	}
	step(10 * ms)
	if !c.Overdue(now, now+300*ms) {
		t.Fatalf("a step may still take %v", c.allowed())
	}
}

func TestTheSchedule(t *testing.T) {
	open := func(left time.Duration) Slot { return Slot{Close: start + left, Patience: 100 * ms} }
	closed := Slot{Closed: true, Close: start, Patience: 100 * ms}
	slowLastSteps := func(c *Controller) { c.NoteLastStep(400 * ms); c.NoteLastStep(600 * ms) }
	farSequencer := func(c *Controller) { c.gauges.NotePulse(ms, 301*ms); c.gauges.NotePulse(2*ms, 302*ms) }
	farFollower := func(c *Controller) { c.NoteCosigned(ms, 301*ms); c.NoteCosigned(2*ms, 302*ms) }
	inFlight := func(weight int) func(*Controller) { return func(c *Controller) { c.Launch(weight, start-100*ms) } }
	some := Waiting{Weight: 600}
	for name, c := range map[string]struct {
		set     func(*Controller)
		slot    Slot
		waiting Waiting
		want    Move
	}{
		"early in the round":             {nil, open(700 * ms), some, Wait},
		"at half of what is left":        {nil, open(300 * ms), some, Step},
		"with little waiting":            {nil, open(300 * ms), Waiting{Weight: 500}, Wait},
		"with a backlog":                 {nil, open(700 * ms), Waiting{Weight: 600, Full: true}, Step},
		"with the window full":           {inFlight(16_000), open(700 * ms), Waiting{Weight: 600, Full: true}, Wait},
		"after steps were lost":          {func(c *Controller) { c.Lose(nil, start) }, open(700 * ms), Waiting{Weight: 1}, Step},
		"while the close is held up":     {nil, Slot{Close: start, Overdue: time.Second, Patience: 100 * ms}, some, Wait},
		"at the close":                   {nil, closed, some, LastStep},
		"with time to catch up":          {nil, closed, Waiting{Weight: 600, Full: true}, Step},
		"with none":                      {nil, closed, Waiting{Weight: 8000, Full: true}, LastStep},
		"with much in flight":            {inFlight(16_000), open(140 * ms), some, LastStep},
		"far from the sequencer":         {farSequencer, open(250 * ms), some, LastStep},
		"far from its follower":          {farFollower, open(250 * ms), some, LastStep},
		"too late for its follower":      {farFollower, open(190 * ms), Waiting{Weight: 1, MaySkip: true}, Skip},
		"at a split":                     {nil, open(700 * ms), Waiting{Splits: true}, LastStep},
		"after one slow last step":       {func(c *Controller) { c.NoteLastStep(400 * ms) }, open(440 * ms), some, Wait},
		"after two":                      {slowLastSteps, open(440 * ms), some, LastStep},
		"after two lost, one in the air": {loseTwice, open(440 * ms), some, LastStep},
		"too slow for the round":         {slowLastSteps, open(390 * ms), Waiting{Weight: 1, MaySkip: true}, Skip},
		"too slow, and near a deadline":  {slowLastSteps, open(390 * ms), Waiting{Weight: 1}, LastStep},
		"too late for the round":         {farSequencer, open(190 * ms), Waiting{Weight: 1, MaySkip: true}, Skip},
		"too late, and near a deadline":  {farSequencer, open(190 * ms), Waiting{Weight: 1}, LastStep},
	} {
		controller := busy()
		controller.schedule = schedule{stepped: start - 300*ms}
		if c.set != nil {
			c.set(controller)
		}
		if got, _ := controller.Next(c.slot, c.waiting, start); got != c.want {
			t.Errorf("%s: move %d, want %d", name, got, c.want)
		}
	}
}

func loseTwice(c *Controller) {
	for range 2 {
		c.Lose([]*Flight{c.Launch(10, start-200*ms)}, start)
	}
}

func TestALinkThatKeepsNarrowingIsNotTakenForOverhead(t *testing.T) {
	c, now := busy(), start
	for range 2 * overheadSteps {
		f := c.Launch(c.window.size(), now)
		now += 250 * ms
		c.Land(f, now)
	}
	if c.allowed() != flightTime {
		t.Fatalf("a step may take %v", c.allowed())
	}
}

func TestANewLeaderStepsAtOnceAndAnyEntryFitsAnEmptyWindow(t *testing.T) {
	for _, weight := range []int{1, 20_000} {
		slot := Slot{Close: start + 900*ms, Patience: 100 * ms}
		if move, _ := busy().Next(slot, Waiting{Weight: weight}, start); move != Step {
			t.Errorf("with %d waiting: move %d", weight, move)
		}
	}
}

func TestALastStepTakesWhatTheWindowHasRoomFor(t *testing.T) {
	c := busy()
	for _, want := range []int{6000, minWindow} {
		c.Launch(10_000, start)
		if got := c.LastStepLimit(); got != want {
			t.Fatalf("%d, want %d", got, want)
		}
	}
}

func TestADistantLeaderIsWokenForItsLastStep(t *testing.T) {
	c := busy()
	for seat := range 7 {
		c.gauges.NoteEcho(seat, ms, 301*ms)
		c.gauges.NoteEcho(seat, 2*ms, 302*ms)
	}
	move, at := c.Next(Slot{Close: start + time.Second, Patience: 100 * ms}, Waiting{}, start)
	if move != Wait || at != start+750*ms {
		t.Fatalf("move %d, until %v", move, at-start)
	}
}

func TestAStepFollowsASkippedRoundAtOnce(t *testing.T) {
	c := busy()
	c.schedule = schedule{stepped: start}
	c.NoteLastStep(400 * ms)
	c.NoteLastStep(400 * ms)
	few := Waiting{Weight: 1, MaySkip: true}
	for i, want := range []Move{Skip, Step} {
		slot := Slot{Close: start + time.Duration(i)*time.Second, Patience: 100 * ms}
		if got, _ := c.Next(slot, few, start); got != want {
			t.Fatalf("round %d: move %d, want %d", i, got, want)
		}
	}
}

func TestStepsLostWhileTheCommitteeWasAwayCauseNoSkip(t *testing.T) {
	for away, want := range map[time.Duration]Move{0: Skip, 2 * time.Second: Step} {
		c := busy()
		for seat := range proof.Quorum {
			c.gauges.NoteEcho(seat, start-away-ms, start-away)
		}
		loseTwice(c)
		c.Review(Load{}, start)
		slot := Slot{Close: start + 300*ms, Patience: 100 * ms}
		if got, _ := c.Next(slot, Waiting{Weight: 1, MaySkip: true}, start); got != want {
			t.Errorf("away for %v: move %d, want %d", away, got, want)
		}
	}
}

func TestStepsThatAStalledRoundHeldUpFinishNoLaterRoundEarly(t *testing.T) {
	for stall, want := range map[time.Duration]Move{0: LastStep, 2 * time.Second: Wait} {
		c := busy()
		for seat := range proof.Quorum {
			c.gauges.NoteEcho(seat, start-ms, start)
		}
		c.gauges.NoteOutage(stall, time.Second, start-PulseEvery)
		c.NoteLastStep(2 * time.Second)
		c.NoteLastStep(2 * time.Second)
		c.Review(Load{}, start)
		if got, _ := c.Next(Slot{Close: start + 2*time.Second, Patience: 100 * ms}, Waiting{}, start); got != want {
			t.Errorf("after a stall of %v: move %d, want %d", stall, got, want)
		}
	}
}

func TestASmallStepBehindALargeOneDoesNotInflateTheWindow(t *testing.T) {
	c := busy()
	large := c.Launch(16_000, start)
	small := c.Launch(10, start+190*ms)
	c.Land(large, start+200*ms)
	c.Land(small, start+210*ms)
	if size := c.window.size(); size != 16_000 {
		t.Fatalf("a window of %d, where 16,000 took 200 ms", size)
	}
}

func TestOneLateStepDoesNotShrinkTheWindowBelowWhatHasBeenGettingThrough(t *testing.T) {
	c := busy()
	late := c.Launch(100, start-time.Second)
	c.Land(c.Launch(20_000, start-100*ms), start)
	c.Land(late, start)
	if c.Review(Load{}, start); c.StepLimit() < 4000 {
		t.Fatalf("steps of %d", c.StepLimit())
	}
}
