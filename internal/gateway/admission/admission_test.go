package admission_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
)

// machine is a gateway, in steps of a millisecond. Half of a call's cost falls when it
// is read, and the rest when its round ends. Reading comes first, and refusing is free.
type machine struct {
	*admission.Controller
	capacity float64 // calls a second
	caller   admission.Account
	paused   bool // no round ends

	now             time.Duration
	unread, ready   queue
	waiting         float64 // for their round
	finished        float64
	used            float64 // the seconds for which it has been busy since the last signs
	admitted, shown int     // calls in all, and those finished by the last signs
}

// queue holds calls, by when they joined it.
type queue []arrival

type arrival struct {
	calls float64
	at    time.Duration
}

func (q queue) age(now time.Duration) time.Duration {
	if len(q) == 0 {
		return 0
	}
	return now - q[0].at
}

// take removes up to this many of the oldest, and returns how many.
func (q *queue) take(most float64) float64 {
	if len(*q) == 0 {
		return 0
	}
	taken := min(most, (*q)[0].calls)
	(*q)[0].calls -= taken
	if (*q)[0].calls == 0 {
		*q = (*q)[1:]
	}
	return taken
}

func newController() *admission.Controller {
	return admission.New(admission.Config{Round: time.Second, Random: rand.New(rand.NewPCG(1, 2)).Float64})
}

func noPass() bool  { return false }
func hasPass() bool { return true }

func spend(c *admission.Controller, now time.Duration, from *admission.Account) admission.Verdict {
	_, verdict := c.Admit(now, admission.Request{From: from, States: 1}, noPass)
	return verdict
}

func newMachine(capacity float64) *machine {
	return &machine{Controller: newController(), capacity: capacity}
}

type outcome struct {
	served  float64 // in a second
	refused int
	// The longest waits.
	request, answer time.Duration
}

// offer plays newcomers, who say hello first.
func (m *machine) offer(perSecond float64, seconds int) (o outcome) {
	before := m.finished
	for range seconds * 1000 {
		m.now += time.Millisecond
		for range int(perSecond) / 1000 {
			if m.Greets(m.now) {
				m.unread = append(m.unread, arrival{1, m.now})
			} else {
				o.refused++
			}
		}
		halves := 2 * m.capacity / 1000
		for ; halves >= 1 && m.unread.take(1) > 0; halves-- {
			if spend(m.Controller, m.now, &m.caller) == admission.Admitted {
				m.waiting++
				m.admitted++
			} else {
				o.refused++
			}
		}
		if m.now%time.Second == 0 && !m.paused {
			m.ready, m.waiting = append(m.ready, arrival{m.waiting, m.now}), 0
		}
		answered := m.ready.take(halves)
		m.finished, m.used = m.finished+answered, m.used+0.001-(halves-answered)/2/m.capacity
		signs := admission.Signs{Requests: m.unread.age(m.now), Answers: m.ready.age(m.now), InFlight: m.admitted - int(m.finished)}
		o.request, o.answer = max(o.request, signs.Requests), max(o.answer, signs.Answers)
		if m.now%m.Interval() == 0 {
			signs.Finished, m.shown = int(m.finished)-m.shown, int(m.finished)
			signs.Cores, signs.Processor, m.used = max(m.capacity/30_000, 1), time.Duration(m.used*max(m.capacity/30_000, 1)*float64(time.Second)), 0
			m.Observe(m.now, signs)
		}
	}
	o.served = (m.finished - before) / float64(seconds)
	return o
}

func TestAnOverloadIsServedAtCapacityWhateverTheMachine(t *testing.T) {
	for _, capacity := range []float64{2000, 6000, 24_000} {
		for _, times := range []float64{1.5, 2, 4} {
			m := newMachine(capacity)
			onset := m.offer(times*capacity, 3)
			next := m.offer(times*capacity, 7)
			later := m.offer(times*capacity, 20)
			if min(next.served, later.served) < 0.9*capacity || onset.request > 500*time.Millisecond || later.answer > 1200*time.Millisecond {
				t.Errorf("%v times %v: %+v, then %+v, then %+v", times, capacity, onset, next, later)
			}
			m.offer(capacity*2/3, 3)
			if after := m.offer(capacity*2/3, 10); after.refused > 0 || !math.IsInf(m.Rate(), 1) {
				t.Errorf("3 s after %v times %v, it refused %d, and its rate is %v", times, capacity, after.refused, m.Rate())
			}
		}
	}
}

func TestAnIdleGatewayTakesItsFullLoadAtOnce(t *testing.T) {
	m := newMachine(120_000)
	m.offer(0, 60)
	if o := m.offer(110_000, 10); o.refused > 0 {
		t.Fatalf("it refused %d", o.refused)
	}
}

func TestAGatewayThatGetsItsCoresBackUsesThem(t *testing.T) {
	m := newMachine(2000)
	m.offer(6000, 10)
	m.capacity = 8000
	m.offer(6000, 15)
	if o := m.offer(6000, 5); o.refused > 0 {
		t.Fatalf("it refused %d", o.refused)
	}
}

// observer shows a controller its signs.
type observer struct {
	*admission.Controller
	caller             admission.Account
	now                time.Duration
	inFlight, finished int // the latter since the last signs
}

// spend reports whether one is admitted.
func (o *observer) spend(from *admission.Account) bool {
	admitted := spend(o.Controller, o.now, from) == admission.Admitted
	if admitted {
		o.inFlight++
	}
	return admitted
}

// spell is a time with the same signs, and so many new spends, polls with passes and final answers in a second.
type spell struct {
	signs                   admission.Signs
	spends, polls, finished int
	lasting                 time.Duration
}

// play returns how many spends were refused.
func (o *observer) play(spells ...spell) (refused int) {
	for _, s := range spells {
		for range s.lasting / time.Millisecond {
			o.now += time.Millisecond
			for range s.polls / 1000 {
				o.Admit(o.now, admission.Request{From: &o.caller, Lookup: true, States: 1}, hasPass)
			}
			for range s.spends / 1000 {
				if !o.spend(&o.caller) {
					refused++
				}
			}
			finished := min(s.finished/1000, o.inFlight)
			o.inFlight, o.finished = o.inFlight-finished, o.finished+finished
			if o.now%o.Interval() == 0 {
				s.signs.InFlight, s.signs.Finished, s.signs.Cores, o.finished = o.inFlight, o.finished, 4, 0
				o.Observe(o.now, s.signs)
			}
		}
	}
	return refused
}

var queued, late = admission.Signs{Answers: 450 * time.Millisecond}, admission.Signs{Answers: 4 * time.Second}

// usual is a load that is carried.
var usual = spell{spends: 8000, finished: 10_000, lasting: 3 * time.Second}

func TestSpendsAreAdmittedAsFastAsAnswersLeave(t *testing.T) {
	const second, ms = time.Second, time.Millisecond
	unlimited, calm, over := math.Inf(1), admission.Signs{}, spell{queued, 20_000, 0, 10_000, 3 * time.Second}
	for name, c := range map[string]struct {
		spells []spell
		want   float64
	}{
		"an overload":                {[]spell{over, over}, 10_000},
		"polls with passes come too": {[]spell{over, {queued, 20_000, 30_000, 10_000, 2 * second}}, 10_000},
		"every shard is full":        {[]spell{{admission.Signs{Flooded: true}, 20_000, 0, 10_000, 20 * second}}, 10_000},
		"one shard is full":          {[]spell{{admission.Signs{ShardsRefuse: true}, 20_000, 0, 10_000, 3 * second}}, unlimited},
		"the gateway keeps up":       {[]spell{usual, {queued, 9000, 0, 10_000, 3 * second}}, unlimited},
		"it keeps up from its start": {[]spell{{admission.Signs{Answers: 800 * ms}, 9000, 0, 10_000, 3 * second}}, unlimited},
		"a stall":                    {[]spell{{late, 10_000, 0, 0, 400 * ms}}, unlimited},
		"clients hold back":          {[]spell{over, {queued, 1000, 0, 10_000, second}, over}, 10_000},
		"the overload has gone":      {[]spell{over, {calm, 9000, 0, 10_000, 4 * second}, {calm, 80_000, 0, 0, second}}, unlimited},
		"nothing gets done":          {[]spell{{late, 20_000, 0, 0, 3 * second}}, 0},
	} {
		o := observer{Controller: newController()}
		o.play(c.spells...)
		if rate := o.Rate(); rate < 0.99*c.want || rate > 1.01*c.want {
			t.Errorf("%s: the rate is %.0f, want %v", name, rate, c.want)
		}
	}
}

func TestALateQueueIsWorkedOffWhileAnOverloadLasts(t *testing.T) {
	o := observer{Controller: newController()}
	if o.play(spell{late, 80_000, 0, 10_000, 10 * time.Second}); o.inFlight < 5000 || o.inFlight > 11_000 {
		t.Errorf("%d are in flight, and 10,000 a second finish", o.inFlight)
	}
}

func TestAnOverloadStaysLimitedThoughAnswersQueueOnlyHalfTheTime(t *testing.T) {
	o, longQueue := observer{Controller: newController()}, admission.Signs{Answers: 800 * time.Millisecond}
	o.play(spell{longQueue, 20_000, 0, 10_000, 3 * time.Second})
	if refused := o.play(spell{spends: 20_000, lasting: time.Second}, spell{longQueue, 20_000, 0, 10_000, time.Second}); refused < 20_000 || refused > 30_000 {
		t.Errorf("%d of 40,000 were refused, and 10,000 finished", refused)
	}
}

func TestNothingIsRefusedSoonAfterTheQueueHasGone(t *testing.T) {
	o := observer{Controller: newController()}
	o.play(spell{admission.Signs{Answers: 800 * time.Millisecond}, 20_000, 0, 10_000, 3 * time.Second})
	calm := spell{spends: 20_000, polls: 20_000, finished: 40_000, lasting: 1600 * time.Millisecond}
	if o.play(calm); !math.IsInf(o.Rate(), 1) || o.play(calm) > 0 {
		t.Errorf("the rate is %.0f", o.Rate())
	}
}

func TestLookupsGetTheRoomThatSpendsLeave(t *testing.T) {
	o := observer{Controller: newController()}
	for _, c := range []struct {
		signs               admission.Signs
		spends, least, most int
	}{{queued, 30_000, 800, 1300}, {admission.Signs{}, 5000, 20_000, 20_000}} {
		var admitted int // in the last second
		for i := range 8000 {
			o.play(spell{c.signs, c.spends, 0, 10_000, time.Millisecond})
			for range 20 {
				if _, verdict := o.Admit(o.now, admission.Request{From: &o.caller, Lookup: true, States: 1}, noPass); verdict == admission.Admitted && i >= 7000 {
					admitted++
				}
			}
		}
		if admitted < c.least || admitted > c.most {
			t.Errorf("beside %d spends a second, %d lookups of 20,000 were admitted", c.spends, admitted)
		}
	}
}

func TestLookupsGiveWayToSlowAnswersOnlyAfterASurge(t *testing.T) {
	for _, surged := range []bool{false, true} {
		o := observer{Controller: newController()}
		refusedLookups := func(signs admission.Signs, lasting time.Duration) (refused int) {
			for range lasting / time.Millisecond {
				o.play(spell{signs, 2000, 0, 10_000, time.Millisecond})
				if _, verdict := o.Admit(o.now, admission.Request{From: &o.caller, Lookup: true, States: 1}, noPass); verdict != admission.Admitted {
					refused++
				}
			}
			return refused
		}
		refusedLookups(admission.Signs{}, 20*time.Second)
		refusedLookups(admission.Signs{Flooded: surged}, time.Second)
		refusedLookups(admission.Signs{}, 4*time.Second)
		if refused := refusedLookups(admission.Signs{Answers: 300 * time.Millisecond}, 5*time.Second); surged != (refused > 0) {
			t.Errorf("with surged %v, %d of 5,000 lookups were refused", surged, refused)
		}
	}
}

// Several rounds' answers come faster than they can be passed on, while their clients ask again.
func TestABacklogAndItsPollsGetNoNewSpendRefused(t *testing.T) {
	o := observer{Controller: newController()}
	if refused := o.play(usual, spell{spends: 8000, lasting: 3 * time.Second}, spell{late, 8000, 30_000, 10_000, 10 * time.Second}); refused > 0 {
		t.Fatalf("%d were refused", refused)
	}
	if refused := o.play(spell{late, 12_000, 0, 10_000, 20 * time.Second}); refused == 0 {
		t.Fatal("a lasting excess gets no limit")
	}
}

func TestAnExcessOnTopOfLateAnswersIsLimitedInFiveSeconds(t *testing.T) {
	o := observer{Controller: newController()}
	if refused := o.play(spell{late, 8000, 30_000, 10_000, 10 * time.Second}); refused > 0 {
		t.Fatalf("%d were refused before the excess", refused)
	}
	if o.play(spell{late, 12_000, 0, 10_000, 5 * time.Second}) == 0 {
		t.Fatal("none was refused")
	}
}

func TestAShardThatTakesInItsBacklogGetsNoSteadyLoadRefused(t *testing.T) {
	o, behind := observer{Controller: newController()}, admission.Signs{Answers: time.Second, Backlog: true}
	if refused := o.play(spell{spends: 9000, finished: 9000, lasting: 2 * time.Second}, spell{behind, 9000, 0, 1000, 4 * time.Second}); refused > 0 {
		t.Fatalf("%d were refused", refused)
	}
}

func TestTheUsualLoadPassesWhileItPilesUp(t *testing.T) {
	const second = time.Second
	catchingUp := admission.Signs{Answers: late.Answers, Backlog: true}
	for name, spells := range map[string][]spell{
		"in a stall":              {usual, {spends: 8000, lasting: 4 * second}, {late, 8000, 0, 0, 8 * second}},
		"after an outage's crowd": {usual, {catchingUp, 40_000, 0, 12_000, 8 * second}, {catchingUp, 8000, 0, 12_000, second}, {catchingUp, 8000, 0, 0, 3 * second}},
	} {
		o, last := observer{Controller: newController()}, len(spells)-1
		o.play(spells[:last]...)
		if refused := o.play(spells[last]); refused > 0 {
			t.Errorf("%s, %d were refused", name, refused)
		}
	}
}

func TestRequestsMayWaitHalfARoundToBeRead(t *testing.T) {
	for wait, refuses := range map[time.Duration]bool{600 * time.Millisecond: false, 800 * time.Millisecond: true} {
		o := observer{Controller: newController()}
		if refused := o.play(usual, spell{admission.Signs{Requests: wait}, 8000, 0, 0, time.Second}); (refused > 0) != refuses {
			t.Errorf("after a wait of %v, it refused %d", wait, refused)
		}
	}
}

func TestRefusalsStartGentlyAndWithHellos(t *testing.T) {
	overRate, unread := observer{Controller: newController()}, observer{Controller: newController()}
	overRate.play(spell{queued, 30_000, 0, 10_000, 2 * time.Second}, spell{queued, 11_000, 0, 10_000, 10 * time.Second})
	unread.play(usual, spell{signs: admission.Signs{Requests: 695 * time.Millisecond}, lasting: time.Second})
	for name, o := range map[string]*observer{"over the rate": &overRate, "waiting for a core": &unread} {
		var hellos, calls int
		for range 100 {
			if !o.Greets(o.now) {
				hellos++
			}
			if spend(o.Controller, o.now, &o.caller) == admission.Busy {
				calls++
			}
		}
		if hellos < 70 || calls == 0 || calls > 20 {
			t.Errorf("a little %s, it refuses %d hellos and %d calls of 100", name, hellos, calls)
		}
	}
}

func TestAFloodOfBundlesIsHeldToTheRate(t *testing.T) {
	const states, seconds = 64, 10
	o, admitted := observer{Controller: newController()}, 0
	o.play(usual, spell{late, 8000, 0, 0, 2 * time.Second}, spell{signs: late, finished: 20_000, lasting: time.Second})
	for end := o.now + seconds*time.Second; o.now < end; o.now += time.Millisecond {
		if _, verdict := o.Admit(o.now, admission.Request{From: &o.caller, Lookup: true, States: states}, noPass); verdict == admission.Admitted {
			admitted += states
		}
	}
	if rate := 500; admitted < seconds*rate || admitted > (seconds+1)*rate {
		t.Fatalf("%d lookups were admitted in %d s", admitted, seconds)
	}
}

func TestANewGatewayRefusesNoSteadyLoadWhileAShardCatchesUp(t *testing.T) {
	o, behind := observer{Controller: newController()}, admission.Signs{Answers: time.Second, Backlog: true}
	if refused := o.play(spell{spends: 9000, lasting: 2 * time.Second}, spell{behind, 9000, 0, 1000, 4 * time.Second}); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

func TestAWaitToBeReadRefusesARisingLoad(t *testing.T) {
	o, heldUp := observer{Controller: newController()}, admission.Signs{Requests: 300 * time.Millisecond}
	if o.play(spell{spends: 10_000, finished: 10_000, lasting: 3 * time.Second}, spell{heldUp, 30_000, 0, 0, time.Second}) == 0 {
		t.Error("from 10,000 to 30,000 a second, it refused none")
	}
}

func TestASurgeIsLimitedThoughOtherWorkFillsTheCores(t *testing.T) {
	o := observer{Controller: newController()}
	if o.play(spell{admission.Signs{Answers: 50 * time.Millisecond}, 40_000, 0, 10_000, 3 * time.Second}); o.Rate() > 1.01*17_100 {
		t.Errorf("the rate is %.0f, and 10,000 a second finish", o.Rate())
	}
}

func TestOnlyAConnectionThatIsFarBehindIsRefused(t *testing.T) {
	o := observer{Controller: newController()}
	for unread, refuses := range map[time.Duration]bool{0: false, 600 * time.Millisecond: false, time.Second: true} {
		refused, r := 0, admission.Request{From: &o.caller, States: 1, Connection: admission.Connection{Unread: unread}}
		for range 100 {
			if _, verdict := o.Admit(o.now, r, noPass); verdict == admission.Busy {
				refused++
			}
		}
		if refuses && refused < 50 || !refuses && refused > 0 {
			t.Errorf("%v behind, it had %d of 100 refused", unread, refused)
		}
	}
}

func TestAnUploadThatMeetsAStallIsNotRefused(t *testing.T) {
	o, heldUp := observer{Controller: newController()}, admission.Signs{Requests: 400 * time.Millisecond}
	if refused := o.play(spell{spends: 1000, finished: 1000, lasting: 3 * time.Second}, spell{heldUp, 7000, 0, 0, time.Second}); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

func TestASurgeThatMakesARoundLateGetsNoRoomForABacklog(t *testing.T) {
	o, behind := observer{Controller: newController()}, admission.Signs{Answers: late.Answers, Backlog: true}
	o.play(usual, spell{spends: 30_000, lasting: time.Second}, spell{behind, 30_000, 0, 20_000, 2 * time.Second})
	before := o.inFlight
	if o.play(spell{behind, 30_000, 0, 20_000, 5 * time.Second}); o.inFlight > before*2/3 {
		t.Errorf("its queue went from %d to %d", before, o.inFlight)
	}
}

func TestAWindowGrowsOnlyWhileItIsFull(t *testing.T) {
	o, unread := observer{Controller: newController()}, admission.Signs{Requests: time.Second}
	o.play(spell{queued, 20_000, 0, 10_000, 3 * time.Second})
	before := o.inFlight
	if o.play(spell{unread, 20_000, 0, 10_000, 20 * time.Second}, spell{queued, 40_000, 0, 10_000, 5 * time.Second}); o.inFlight > 3*before {
		t.Errorf("it held %d, and later %d", before, o.inFlight)
	}
}

func TestAWaitToBeReadRefusesNoSteadyLoad(t *testing.T) {
	o, heldUp := observer{Controller: newController()}, admission.Signs{Requests: 300 * time.Millisecond}
	if refused := o.play(spell{spends: 10_000, finished: 10_000, lasting: 3 * time.Second}, spell{heldUp, 10_000, 0, 0, time.Second}); refused > 0 {
		t.Errorf("at 10,000 a second, it refused %d", refused)
	}
}
