package lead

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

const (
	ms    = time.Millisecond
	start = time.Hour
	never = 15 * time.Second
)

// leading is replica 0 as it leads two followers, with a round a second.
type leading struct {
	Policy
	now       time.Duration
	condition Condition
	followers [2]wire.Health
	machines  Neighbours
	preferred int
}

func newLeading() *leading {
	return &leading{now: start, followers: [2]wire.Health{{Fit: true, Cost: 2 * ms}, {Fit: true, Cost: ms}}}
}

// run pulses until the lead moves, or for a time, and returns what it has taken.
func (l *leading) run(w Work, most time.Duration) (why Reason, candidates []int, took time.Duration) {
	for ; why == Stay && took < most; took += PulseEvery {
		l.now += PulseEvery
		l.NotePulse("self", uint64(l.now/time.Second), l.condition, l.now)
		l.NoteNeighbours(l.machines)
		for i, h := range l.followers {
			l.NoteFollower(i+1, h, l.now)
		}
		why, candidates = l.Review(w, 0, l.preferred, l.now)
	}
	return why, candidates, took
}

// The steps that set up a case.
func bothRest(l *leading) { l.followers[0].Resting, l.followers[1].Resting = true, true }
func oneRests(l *leading) { l.followers[0].Resting = true }
func keepsUp(l *leading)  { l.run(Work{}, time.Second) }
func surges(l *leading)   { l.run(Work{Surge: true}, PulseEvery) }
func prefers1(l *leading) { l.preferred = 1 }

func sharesLateness(l *leading) { l.run(Work{Late: true, OthersLate: true}, time.Second) }
func othersAreLate(l *leading)  { l.run(Work{OthersLate: true}, time.Second) }

func is(c Condition) func(*leading) { return func(l *leading) { l.condition = c } }
func loses(g Gaps) func(*leading)   { return is(Condition{Lost: g}) }

func secondCosts(cost time.Duration) func(*leading) {
	return func(l *leading) { l.followers[1].Cost = cost }
}

func neighbours(n ...uint8) func(*leading) { return func(l *leading) { copy(l.machines[:], n) } }

func TestWhenALeaderYields(t *testing.T) {
	type steps []func(*leading)
	const soon, late, home = bestOf * PulseEvery, latePulses * PulseEvery, homeAfter + PulseEvery
	both, slow := []int{2, 1}, is(Condition{Delay: 600 * ms})
	for name, c := range map[string]struct {
		set   steps
		work  Work
		why   Reason
		to    []int
		after time.Duration
	}{
		"all is well":                {nil, Work{}, Stay, nil, 0},
		"its work is late":           {nil, Work{Late: true}, WorkLate, both, late},
		"others are late too":        {nil, Work{Late: true, OthersLate: true}, Stay, nil, 0},
		"others have just caught up": {steps{sharesLateness}, Work{Late: true}, WorkLate, both, surgeMemory + late - PulseEvery},
		"only others were late":      {steps{othersAreLate}, Work{Late: true}, WorkLate, both, late},
		"it is catching up":          {steps{slow}, Work{Late: true, Excuse: 2 * time.Second}, Stay, nil, 0},
		"a short outage":             {steps{slow}, Work{Excuse: 300 * ms}, Slower, both, soon},
		"a quiet outage":             {steps{slow}, Work{Excuse: time.Hour, Light: true}, Slower, both, soon},
		"it causes an outage":        {nil, Work{Stalled: true, Excuse: time.Hour}, WorkLate, both, late},
		"its tree lags":              {nil, Work{Unready: true}, WorkLate, both, late},
		"its log is unfit":           {steps{bothRest, secondCosts(behindCost)}, Work{Unfit: true}, Unable, []int{1}, PulseEvery},
		"it is 90 ms slower":         {steps{is(Condition{Delay: 90 * ms})}, Work{}, Stay, nil, 0},
		"it is 110 ms slower":        {steps{is(Condition{Delay: 110 * ms})}, Work{}, Slower, both, soon},

		"it is full":                  {steps{is(Condition{Full: true})}, Work{}, Unable, both, soon},
		"it has lost a gateway":       {steps{loses(Gaps{Gateways: 1})}, Work{}, Slower, both, soon},
		"it has lost a follower":      {steps{loses(Gaps{Peers: 1})}, Work{}, Stay, nil, 0},
		"it has lost every gateway":   {steps{bothRest, surges, loses(Gaps{Gateways: 1, AllGateways: true})}, Work{}, Unable, both, soon},
		"it has lost three seats":     {steps{bothRest, surges, loses(Gaps{Seats: true})}, Work{}, Unable, both, soon},
		"it has lost a split's child": {steps{bothRest, surges, loses(Gaps{Children: 1})}, Work{}, Unable, both, soon},
		"it has lost a split's shard": {steps{bothRest, surges, loses(Gaps{Children: 1})}, Work{}, Unable, both, soon},
		"nodes are only quiet":        {steps{is(Condition{Quiet: Gaps{Seats: true}})}, Work{}, Stay, nil, 0},

		"all have much jitter": {steps{is(Condition{Delay: 300 * ms, Doubt: 300 * ms}), func(l *leading) {
			l.followers[0].Fit, l.followers[1].Cost, l.followers[1].Pauses = false, 150*ms, 150*ms
		}}, Work{}, Stay, nil, 0},
		"a follower is unfit":        {steps{func(l *leading) { l.followers[1].Fit = false }}, Work{Late: true}, WorkLate, []int{1}, late},
		"a follower is slower":       {steps{secondCosts(200 * ms)}, Work{Late: true}, WorkLate, []int{1}, late},
		"a follower has a neighbour": {steps{neighbours(0, 0, 1)}, Work{Late: true}, WorkLate, []int{1}, late},

		"late, and all are as slow":         {steps{slow, secondCosts(600 * ms), func(l *leading) { l.followers[0].Cost = 600 * ms }}, Work{Late: true}, Stay, nil, 0},
		"late in a surge":                   {steps{keepsUp}, Work{Late: true, Surge: true}, Stay, nil, 0},
		"slower in a surge":                 {steps{keepsUp, slow}, Work{Surge: true}, Stay, nil, 0},
		"far slower in a surge":             {steps{is(Condition{Delay: 2 * time.Second})}, Work{Surge: true}, Slower, both, soon},
		"still late well after a surge":     {steps{surges}, Work{Late: true}, WorkLate, both, surgeMemory},
		"late in a surge that others carry": {steps{surges}, Work{Late: true, Surge: true, Ordinary: true}, WorkLate, both, late},
		"and they have just been late":      {steps{surges, othersAreLate}, Work{Late: true, Surge: true, Ordinary: true}, WorkLate, both, surgeMemory},
		"and another has had a try":         {steps{oneRests, keepsUp}, Work{Late: true, Surge: true, Ordinary: true}, Stay, nil, 0},
		"and it is only slower":             {steps{keepsUp, slow}, Work{Surge: true, Ordinary: true}, Stay, nil, 0},
		"late ever since a move":            {steps{oneRests}, Work{Late: true}, Stay, nil, 0},
		"late ever since, with no better follower": {steps{oneRests, func(l *leading) {
			l.followers[0].Cost, l.followers[1].Cost = time.Second, time.Second
			l.run(Work{Late: true}, 2*time.Second)
			secondCosts(ms)(l)
		}}, Work{Late: true}, Stay, nil, 0},
		"slower ever since a move":          {steps{oneRests, slow}, Work{}, Stay, nil, 0},
		"unready ever since a move":         {steps{oneRests}, Work{Unready: true}, WorkLate, []int{2}, late},
		"late after a move that helped":     {steps{oneRests, keepsUp}, Work{Late: true}, WorkLate, []int{2}, late},
		"late, and both have had a try":     {steps{bothRest, keepsUp}, Work{Late: true}, Stay, nil, 0},
		"full, and both have had a try":     {steps{bothRest, surges, is(Condition{Full: true})}, Work{}, Unable, both, soon},
		"two seats may lie, and both rest":  {steps{bothRest, keepsUp, is(Condition{Delay: 600 * ms, Doubt: 550 * ms})}, Work{}, Stay, nil, 0},
		"a gateway may lie, and both rest":  {steps{bothRest, keepsUp, loses(Gaps{Gateways: 1})}, Work{}, Stay, nil, 0},
		"two gateways agree, and both rest": {steps{bothRest, keepsUp, loses(Gaps{Gateways: 2})}, Work{}, Slower, both, soon},

		"another is preferred":     {steps{prefers1}, Work{}, GoingHome, []int{1}, home},
		"but work is late":         {steps{prefers1, func(l *leading) { l.followers[1].Resting = true }}, Work{Late: true}, Stay, nil, 0},
		"but there is a surge":     {steps{prefers1}, Work{Surge: true}, Stay, nil, 0},
		"but it rests":             {steps{prefers1, oneRests}, Work{}, Stay, nil, 0},
		"but it would serve worse": {steps{prefers1, func(l *leading) { l.followers[0].Cost = peerCost }}, Work{}, Stay, nil, 0},
		"but its machine is taken": {steps{prefers1, neighbours(0, 1)}, Work{}, Stay, nil, 0},
	} {
		l := newLeading()
		for _, step := range c.set {
			step(l)
		}
		why, to, after := l.run(c.work, time.Minute)
		if why != c.why || !slices.Equal(to, c.to) || why != Stay && after != c.after {
			t.Errorf("%s: %q to %v after %v", name, why, to, after)
		}
		if failed := why != Stay && why != GoingHome; l.Resting(l.now) != failed {
			t.Errorf("%s: resting is %v", name, !failed)
		}
	}
}

func TestLatenessThatComesAndGoesAddsUpOnlyIfItIsMostOfTheTime(t *testing.T) {
	for wellFor, want := range map[time.Duration]Reason{125 * ms: WorkLate, 375 * ms: Stay} {
		l, why := newLeading(), Stay
		for i := 0; i < 20 && why == Stay; i++ {
			l.run(Work{}, wellFor)
			why, _, _ = l.run(Work{Late: true}, 375*ms)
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

func TestAFollowerReportsItsRecentWorstAndWhatIsQuiet(t *testing.T) {
	var p Policy
	for range quietPulses + 1 {
		if cost := p.Health(true, true, start).Cost; cost != behindCost {
			t.Fatalf("just after its start it reports %v", cost)
		}
		p.NotePulse("other", 1, Condition{}, start)
	}
	p.NotePulse("other", 1, Condition{Delay: time.Second, Quiet: Gaps{Gateways: 1}}, start)
	for range worstOf {
		if cost := p.Health(true, true, start).Cost; cost != time.Second+peerCost {
			t.Fatalf("it reports %v", cost)
		}
		p.NotePulse("other", 1, Condition{}, start)
	}
	if well, behind := p.Health(true, true, start).Cost, p.Health(true, false, start).Cost; well != 0 || behind != behindCost {
		t.Fatalf("it then reports %v, or %v if it is behind", well, behind)
	}
}

func TestRestsDoubleUpToACapAndAreForgiven(t *testing.T) {
	l := newLeading()
	for _, want := range []time.Duration{firstRest, 2 * firstRest, 4 * firstRest, longestRest, longestRest} {
		l.run(Work{Late: true}, time.Second)
		l.run(Work{Late: true}, time.Second) // its first try came to nothing
		if rest := l.restUntil - l.now; rest != want {
			t.Fatalf("it rests for %v, want %v", rest, want)
		}
		l.now = l.restUntil
	}
	l.now += longestRest
	l.run(Work{Late: true}, time.Second)
	if l.restUntil-l.now != firstRest {
		t.Fatalf("long after, it rests for %v", l.restUntil-l.now)
	}
}

func TestALeaderThatIsDeposedWhileFailingRests(t *testing.T) {
	l := newLeading()
	l.followers = [2]wire.Health{}
	l.run(Work{Late: true}, time.Second)
	l.NotePulse("", 0, Condition{}, l.now)
	if !l.Resting(l.now) {
		t.Fatal("it would stand again at once")
	}
}

// A change of sequencer holds up rounds, so a grace in seconds could keep any from being made.
func TestAFollowerTakesOverOnlyAfterRoundsWereMadeWithoutASpend(t *testing.T) {
	var p Policy
	takes := func(round uint64, used int, since time.Duration) bool {
		p.NotePulse("other", round, Condition{}, start+since)
		return p.TakeOver(used, false, start+since)
	}
	switch {
	case takes(10, 9, 0), takes(13, 9, time.Hour):
		t.Fatal("the leader had no four rounds")
	case takes(14, 9, time.Second):
		t.Fatal("the rounds were too short for it to have yielded")
	case takes(14, 6, time.Hour):
		t.Fatal("the spend has four rounds left")
	case p.TakeOver(8, true, start+time.Hour):
		t.Fatal("the shard is catching up")
	case !takes(14, 7, time.Hour):
		t.Fatal("it did not")
	case takes(15, 8, time.Hour):
		t.Fatal("it tried again at once")
	case takes(18, 0, time.Hour), !p.TakeOver(9, true, start+time.Hour):
		t.Fatal("catching up excused the spend's last round")
	}
}

func TestALeaderThatSickensAfterAFloodYieldsThoughAllRest(t *testing.T) {
	l := newLeading()
	bothRest(l)
	keepsUp(l)
	l.condition.Delay = 2 * time.Second
	if why, _, _ := l.run(Work{Surge: true}, never); why != Stay {
		t.Fatalf("while the flood itself slows it: %q", why)
	}
	if why, _, _ := l.run(Work{}, never); why != Slower {
		t.Fatalf("%q", why)
	}
}

// With disks that are all slow, each replica lags by turns. An election would only add to the wait.
func TestAFollowerThatIsSlowEnoughToLagIsJudgedAtItsRecentWorst(t *testing.T) {
	for delay, want := range map[time.Duration]time.Duration{1500 * ms: 1500*ms + unreadyCost, ms: ms} {
		var p Policy
		costAfter := func(pulses int, caughtUp bool) (cost time.Duration) {
			for range pulses {
				p.NotePulse("leader", 1, Condition{Delay: delay}, start)
				cost = p.Health(true, caughtUp, start).Cost
			}
			return cost
		}
		costAfter(worstOf, false)
		if cost := costAfter(1, true); cost != want {
			t.Errorf("with a delay of %v it costs %v just after it has lagged, want %v", delay, cost, want)
		}
		if cost := costAfter(worstOf, true); cost != delay {
			t.Errorf("with a delay of %v it still costs %v", delay, cost)
		}
	}
}

func TestALeaderThatStaysUnreadyYieldsThoughAllRest(t *testing.T) {
	l := newLeading()
	bothRest(l)
	for range 10 { // as when leading itself makes its tree lag
		if why, _, _ := l.run(Work{Unready: true}, 5*time.Second); why != Stay {
			t.Fatalf("after a short lag: %q", why)
		}
		keepsUp(l)
	}
	if why, to, _ := l.run(Work{Unready: true}, never); why != Unable || len(to) != 2 {
		t.Fatalf("%q to %v", why, to)
	}
}

// Its election would outlast the spend's rounds, and cost all the others that the leader has in hand.
func TestASlowFollowerTakesOverOnlyFromALeaderThatHasStopped(t *testing.T) {
	var p Policy
	slow := Condition{Delay: 1500 * ms}
	p.NotePulse("other", 10, slow, start)
	p.NotePulse("other", 14, slow, start+time.Hour)
	if p.TakeOver(7, false, start+time.Hour) || p.TakeOver(10, false, start+time.Hour) || !p.TakeOver(14, false, start+time.Hour) {
		t.Fatal("it took over too soon, or never")
	}
}

func TestAnOutageDoesNotExcuseTheSlownessThatCameFirst(t *testing.T) {
	catchingUp := Work{Excuse: 2 * time.Second}
	for before, want := range map[Work]Reason{{}: Slower, catchingUp: Stay} {
		l := newLeading()
		l.run(before, time.Second)
		l.condition.Delay = 400 * ms
		if why, _, _ := l.run(catchingUp, time.Second); why != want {
			t.Errorf("having turned slow after %+v, the verdict is %q", before, why)
		}
	}
}

func TestAFollowersQuietGatewaysOffsetOnlyThoseThatTheLeaderHasLost(t *testing.T) {
	var f Policy
	for range worstOf {
		f.NotePulse("leader", 1, Condition{Quiet: Gaps{Gateways: 2}}, start)
	}
	for c, want := range map[Condition]Reason{{Delay: 400 * ms}: Slower, {Lost: Gaps{Gateways: 2}}: Stay} {
		l, health := newLeading(), *f.Health(true, true, start)
		l.condition, l.followers = c, [2]wire.Health{health, health}
		if why, _, _ := l.run(Work{}, time.Second); why != want {
			t.Errorf("with %+v, the verdict is %q", c, why)
		}
	}
}
