package flow

import (
	"math"
	"testing"
	"time"
)

const ms = time.Millisecond

// start is a time at which a new controller has saved up all that it may.
const start = time.Minute

// busy returns the controller of a shard that certifies 10,000 a second.
func busy() *Controller {
	return NewController(Limits{}, time.Second, afterRounds(10_000, 10_000, 10_000), start)
}

// afterRounds returns the gauges of a replica that has applied rounds of these weights, a second apart.
func afterRounds(weights ...int) *Gauges {
	g := new(Gauges)
	for i, weight := range weights {
		g.NoteRound(weight, time.Second, time.Duration(i+1)*time.Second)
	}
	return g
}

func (v Verdict) behind() bool { return v.Bottleneck != NoBottleneck }

func near(got, want float64) bool { return math.Abs(got-want) <= want/100 }

func TestEachStageSlowsAdmissionAndThenStopsIt(t *testing.T) {
	for _, c := range []struct {
		name                 Bottleneck
		normal, usual, limit Load
	}{
		{ScreeningBehind, Load{Screening: 200 * ms}, Load{Screening: 2000 * ms}, Load{Screening: 2750 * ms}},
		{LogBehind, Load{Log: 200 * ms}, Load{Log: 2000 * ms}, Load{Log: 2750 * ms}},
		{SlicesBehind, Load{Queued: 60_000}, Load{Queued: 160_000}, Load{Queued: 220_000}},
		{RoundsBehind, Load{RoundsUsed: 5}, Load{RoundsUsed: 6}, Load{RoundsUsed: 7}},
		{ProofsBehind, Load{Proofs: 500 * ms}, Load{Proofs: 1500 * ms}, Load{Proofs: 1875 * ms}},
		{MemoryShort, Load{Memory: 0.9}, Load{Memory: 0.95}, Load{Memory: 1}},
	} {
		if v := busy().Review(c.normal, start); v.behind() || v.Rate != defaultMaxRate {
			t.Errorf("%s, in time: %+v", c.name, v)
		}
		if v := busy().Review(c.usual, start); v.Bottleneck != c.name || !near(v.Rate, 10_000) {
			t.Errorf("%s, where only the usual traffic passes: %+v", c.name, v)
		}
		if v := busy().Review(c.limit, start); v != (Verdict{Bottleneck: c.name}) {
			t.Errorf("%s, at its limit: %+v", c.name, v)
		}
	}
}

func TestALargeStepThatWasBarelyInTimeShowsHowLongAQueueWillTake(t *testing.T) {
	c := busy()
	c.Land(c.Launch(3000, start-150*ms), start)
	if v := c.Review(Load{Queued: 20_000}, start); v.Bottleneck != SlicesBehind {
		t.Fatalf("%+v", v)
	}
}

func TestTheStagesWaitsAddUp(t *testing.T) {
	if v := busy().Review(Load{Screening: 500 * ms, Log: time.Second, Proofs: 750 * ms}, start); !near(v.Rate, 10_000) {
		t.Fatalf("%+v", v)
	}
}

func TestNothingIsSavedUpForAStageThatIsBehind(t *testing.T) {
	c := busy()
	c.Review(Load{}, start)
	if n, why := c.Admit(0, 1<<30, 0, start); n != defaultMaxRate || why != RateSpent {
		t.Fatalf("%d, %q", n, why)
	}
	c.Settle(defaultMaxRate, 0, start)
	c.Review(Load{RoundsUsed: 6}, start)
	if n, why := c.Admit(0, 1<<30, 0, start); n != 10_000 || why != RoundsBehind {
		t.Fatalf("%d, %q", n, why)
	}
}

func TestWhatHasJustBeenAttestedCountsAsUsual(t *testing.T) {
	c := NewController(Limits{}, time.Second, new(Gauges), start)
	c.Land(c.Launch(8000, start), start)
	if v := c.Review(Load{RoundsUsed: 6}, start); v.Rate != 8000 {
		t.Fatalf("%+v", v)
	}
}

func TestDistanceIsNotLateness(t *testing.T) {
	c := busy()
	for sent := start - 2*time.Second; sent < start; sent += time.Second {
		for seat := range 7 {
			c.gauges.NoteEcho(seat, sent, sent+time.Duration(seat)*100*ms) // the fifth takes 400 ms
		}
	}
	if c.Review(Load{Log: 600 * ms}, start).behind() || !c.Review(Load{Log: 601 * ms}, start).behind() {
		t.Fatalf("at a distance of %v", c.gauges.Distance())
	}
}

func TestAQueueIsJudgedByTheUsualRateIfTheWindowHasCollapsed(t *testing.T) {
	for queued, c := range map[int]*Controller{7000: busy(), 300: NewController(Limits{}, time.Second, new(Gauges), start)} {
		c.Land(c.Launch(1, start-time.Second), start)
		if v := c.Review(Load{Queued: queued}, start); v.behind() {
			t.Errorf("with %d queued: %+v", queued, v)
		}
	}
}

func TestJitterIsNotLatenessHoweverShortTheRounds(t *testing.T) {
	if v := NewController(Limits{}, 20*ms, new(Gauges), start).Review(Load{Proofs: 50 * ms}, start); v.behind() {
		t.Fatalf("%+v", v)
	}
}

func TestStepsThatKeepGettingThroughAreNotLate(t *testing.T) {
	c, now := busy(), start
	previous := c.Launch(10, now)
	for range 20 {
		now += 90 * ms
		next := c.Launch(10, now)
		c.Land(previous, now)
		previous = next
	}
	if v := c.Review(Load{}, now); v.behind() {
		t.Fatalf("%+v", v)
	}
}

func TestOneSlowAnswerAReplayedOneAndOneFromTheFutureShowNoDistance(t *testing.T) {
	var g Gauges
	for seat := range 7 {
		g.NoteEcho(seat, start, start+ms)
		g.NoteEcho(seat, start+ms, start+time.Second)
		g.NoteEcho(seat, start+ms, start+time.Second)
		g.NoteEcho(seat, time.Hour, start+time.Second)
	}
	if distance, unanswered := g.Distance(), g.unanswered(5, start+time.Second); distance != ms || unanswered < 800*ms {
		t.Fatalf("distance %v, unanswered for %v", distance, unanswered)
	}
}

func TestABurstOfCostlySpendsShutsTheDoorOnlyBriefly(t *testing.T) {
	c := busy()
	c.Review(Load{}, start)
	n, _ := c.Admit(0, 1<<30, 0, start)
	c.Settle(n, n*(1+CostlyWeight), start)
	c.Review(Load{}, start)
	c.Review(Load{}, start+bucketDepth)
	if n, _ := c.Admit(0, 1, 0, start+bucketDepth); n != 0 {
		t.Fatal("none of the debt was paid")
	}
	c.Review(Load{}, start+bucketDepth+Tick)
	if n, _ := c.Admit(0, 1, 0, start+bucketDepth+Tick); n != 1 {
		t.Fatal("the door is still shut")
	}
}

func TestTheUsualTrafficIsLetInWhenItComesInBunches(t *testing.T) {
	c := busy()
	for i := range 3 {
		now := start + time.Duration(i)*400*ms
		c.Review(Load{Log: 1200 * ms}, now)
		if allowed, _ := c.Admit(0, 4000, 0, now); allowed != 4000 {
			t.Fatalf("%d of bunch %d were let in", allowed, i)
		}
	}
}

func TestALongQueueBehindLateStepsIsJudgedByWhatIsBeingAttested(t *testing.T) {
	c := busy()
	c.Land(c.Launch(6000, start), start)
	c.Launch(10, start-300*ms)
	if v := c.Review(Load{Queued: 12_000, RoundsUsed: 2}, start); !near(v.Rate, 10_000) {
		t.Fatalf("two rounds' work, and %+v", v)
	}
}

func TestAnInheritedQueueIsJudgedSoAtOnceOnlyIfTheLogIsLateToo(t *testing.T) {
	for load, want := range map[Load]float64{
		{Queued: 12_000, RoundsUsed: 1, Log: 400 * ms, Inherited: true}: 10_000,
		{Queued: 12_000, RoundsUsed: 1, Log: 400 * ms}:                  20_000,
		{Queued: 12_000, RoundsUsed: 1, Inherited: true}:                20_000,
	} {
		c := busy()
		c.Land(c.Launch(6000, start), start)
		c.Launch(10, start-300*ms)
		if v := c.Review(load, start); !near(v.Rate, want) {
			t.Errorf("%+v gives %+v", load, v)
		}
	}
}

func TestOnFiveSeatsALateRoundRefusesNothingUntilTwoRoundsOfWorkWait(t *testing.T) {
	for queued, refuses := range map[int]bool{14_000: false, 20_000: false, 28_000: true} {
		c := busy()
		for seat := range 5 {
			c.gauges.NoteEcho(seat, start, start)
		}
		c.Launch(10, start-300*ms)
		c.Review(Load{Queued: queued, RoundsUsed: 2}, start)
		if n, _ := c.Admit(0, 5000, 0, start); (n < 5000) != refuses || c.gauges.Flooded(start) != refuses {
			t.Errorf("with %d queued, %d were let in", queued, n)
		}
	}
}
