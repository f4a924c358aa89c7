package flow

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// leading is replica 0 as it leads two followers, with a round a second.
type leading struct {
	Lead
	now       time.Duration
	cost      time.Duration
	followers [2]wire.Health
	preferred int
}

func newLeading() *leading {
	return &leading{now: start, followers: [2]wire.Health{{Ready: true, Cost: 2 * ms}, {Ready: true, Cost: ms}}}
}

// run pulses until the lead moves, or for a time, and returns what it has taken.
func (l *leading) run(w Work, most time.Duration) (why Reason, candidates []int, took time.Duration) {
	for ; why == Stay && took < most; took += PulseEvery {
		l.now += PulseEvery
		l.NotePulse("self", uint64(l.now/time.Second), l.cost, l.now)
		for i, h := range l.followers {
			l.NoteFollower(i+1, h, l.now)
		}
		why, candidates = l.Review(w, l.preferred, l.now)
	}
	return why, candidates, took
}

func TestWhenALeaderYields(t *testing.T) {
	const never = time.Minute
	resting := func(l *leading) { l.followers[0].Resting, l.followers[1].Resting = true, true }
	for name, c := range map[string]struct {
		set   func(*leading)
		work  Work
		why   Reason
		to    []int
		after time.Duration
	}{
		"all is well":       {nil, Work{}, Stay, nil, never},
		"a stage is behind": {nil, Work{Behind: LogBehind}, WorkLate, []int{2, 1}, 625 * ms},
		"its tree lags":     {nil, Work{Unready: true}, WorkLate, []int{2, 1}, 625 * ms},
		"memory is short":   {nil, Work{Behind: MemoryShort}, Stay, nil, never},
		"it was slower from the start, and both rest": {func(l *leading) { l.cost = time.Second; resting(l) }, Work{}, Stay, nil, never},
		"it missed one round":                         {nil, Work{Missed: 1}, Stay, nil, never},
		"it missed two":                               {nil, Work{Missed: 2}, WorkLate, []int{2, 1}, 625 * ms},
		"the others are late":                         {nil, Work{Behind: LogBehind, OthersLate: true}, Stay, nil, never},
		"it is 90 ms slower":                          {func(l *leading) { l.cost = 90 * ms }, Work{}, Stay, nil, never},
		"it is 110 ms slower":                         {func(l *leading) { l.cost = 110 * ms }, Work{}, Slower, []int{2, 1}, 375 * ms},
		"a follower lags":                             {func(l *leading) { l.followers[1].Ready = false }, Work{Behind: LogBehind}, WorkLate, []int{1}, 625 * ms},
		"a follower is slower":                        {func(l *leading) { l.followers[1].Cost = time.Second }, Work{Behind: LogBehind}, WorkLate, []int{1}, 625 * ms},
		"both have had a try":                         {resting, Work{Behind: LogBehind, RoundsUsed: 4}, Stay, nil, never},
		"but a spend is urgent":                       {resting, Work{Behind: LogBehind, RoundsUsed: 5}, WorkLate, []int{2, 1}, 2 * time.Second},
		"but none would do better":                    {resting, Work{Behind: LogBehind, RoundsUsed: 5, Saturated: true}, Stay, nil, never},
		"another is preferred":                        {func(l *leading) { l.preferred = 1 }, Work{}, GoingHome, []int{1}, homeAfter + PulseEvery},
		"but work is late":                            {func(l *leading) { l.preferred = 1 }, Work{Behind: LogBehind, OthersLate: true}, Stay, nil, never},
		"but it rests":                                {func(l *leading) { l.preferred = 1; resting(l) }, Work{}, Stay, nil, never},
	} {
		l := newLeading()
		if c.set != nil {
			c.set(l)
		}
		why, to, after := l.run(c.work, never)
		if why != c.why || !slices.Equal(to, c.to) || after != c.after {
			t.Errorf("%s: %q to %v after %v", name, why, to, after)
		}
		if failed := why == WorkLate || why == Slower; l.Resting(l.now) != failed {
			t.Errorf("%s: resting is %v", name, !failed)
		}
	}
}

func TestLatenessThatComesAndGoesAddsUpOnlyIfItIsMostOfTheTime(t *testing.T) {
	for wellFor, want := range map[time.Duration]Reason{125 * ms: WorkLate, 375 * ms: Stay} {
		l, why := newLeading(), Stay
		for i := 0; i < 20 && why == Stay; i++ {
			l.run(Work{}, wellFor)
			why, _, _ = l.run(Work{Behind: LogBehind}, 375*ms)
		}
		if why != want {
			t.Errorf("well for %v at a time: %q", wellFor, why)
		}
	}
}

func TestASilentFollowerIsNoCandidate(t *testing.T) {
	l := newLeading()
	l.run(Work{}, time.Second)
	if len(l.Successors(l.now)) != 2 || len(l.Successors(l.now+healthMemory)) != 0 {
		t.Fatal("want both while they are heard, and then neither")
	}
}

func TestAFollowerThatFlapsReportsItsWorst(t *testing.T) {
	var l Lead
	l.NotePulse("other", 1, time.Second, start)
	for range 8 {
		l.NotePulse("other", 1, 0, start)
	}
	if cost := l.Health(true, start).Cost; cost < 400*ms || cost > 500*ms {
		t.Fatalf("a second later it reports %v", cost)
	}
}

func TestRestsDoubleUpToACapAndAreForgiven(t *testing.T) {
	l := newLeading()
	for _, want := range []time.Duration{firstRest, 2 * firstRest, 4 * firstRest, longestRest, longestRest} {
		l.run(Work{Behind: LogBehind}, time.Second)
		l.run(Work{Behind: LogBehind}, time.Second) // its first try came to nothing
		if rest := l.restUntil - l.now; rest != want {
			t.Fatalf("it rests for %v, want %v", rest, want)
		}
		l.now = l.restUntil
	}
	l.now += longestRest
	l.run(Work{Behind: LogBehind}, time.Second)
	if l.restUntil-l.now != firstRest {
		t.Fatalf("long after, it rests for %v", l.restUntil-l.now)
	}
}

func TestALeaderThatIsDeposedWhileFailingRests(t *testing.T) {
	l := newLeading()
	l.followers = [2]wire.Health{}
	l.run(Work{Behind: LogBehind}, time.Second)
	l.NotePulse("", 0, 0, l.now)
	if !l.Resting(l.now) {
		t.Fatal("it would stand again at once")
	}
}

// A change of sequencer holds up rounds, so a grace in seconds could keep any from being made.
func TestAFollowerTakesOverOnlyAfterRoundsWereMadeWithoutASpend(t *testing.T) {
	var l Lead
	takes := func(round uint64, used int, since time.Duration) bool {
		l.NotePulse("other", round, 0, start+since)
		return l.TakeOver(used, start+since)
	}
	switch {
	case takes(10, 9, 0), takes(13, 9, time.Hour):
		t.Fatal("the leader had no four rounds")
	case takes(14, 9, time.Second):
		t.Fatal("the rounds were too short for it to have yielded")
	case takes(14, 6, time.Hour):
		t.Fatal("the spend has four rounds left")
	case !takes(14, 7, time.Hour):
		t.Fatal("it did not")
	case takes(15, 8, time.Hour):
		t.Fatal("it tried again at once")
	}
	l.startRest(start + time.Hour)
	if takes(20, 9, time.Hour) {
		t.Fatal("it is resting")
	}
}

func TestALeaderThatSickensAfterAFloodYieldsThoughAllRest(t *testing.T) {
	l := newLeading()
	l.followers[0].Resting, l.followers[1].Resting = true, true
	l.run(Work{Behind: SlicesBehind}, time.Second)
	l.cost = time.Second
	if why, _, _ := l.run(Work{Saturated: true}, time.Second); why != Stay {
		t.Fatalf("while the flood itself slows it: %q", why)
	}
	if why, _, _ := l.run(Work{}, time.Second); why != Slower {
		t.Fatalf("%q", why)
	}
}
