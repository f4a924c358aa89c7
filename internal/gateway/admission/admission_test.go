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

	now           time.Duration
	unread, ready queue
	waiting       float64 // for their round
	finished      float64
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
	return admission.New(time.Second, rand.New(rand.NewPCG(1, 2)).Float64)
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
			} else {
				o.refused++
			}
		}
		if m.now%time.Second == 0 {
			m.ready, m.waiting = append(m.ready, arrival{m.waiting, m.now}), 0
		}
		m.finished += m.ready.take(halves)
		signs := admission.Signs{Requests: m.unread.age(m.now), Answers: m.ready.age(m.now), Finished: int64(m.finished)}
		o.request, o.answer = max(o.request, signs.Requests), max(o.answer, signs.Answers)
		if m.now%m.Interval() == 0 {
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
	caller   admission.Account
	now      time.Duration
	finished int64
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
				if spend(o.Controller, o.now, &o.caller) != admission.Admitted {
					refused++
				}
			}
			o.finished += int64(s.finished / 1000)
			if s.signs.Finished = o.finished; o.now%o.Interval() == 0 {
				o.Observe(o.now, s.signs)
			}
		}
	}
	return refused
}

var queued, late = admission.Signs{Answers: 800 * time.Millisecond}, admission.Signs{Answers: 4 * time.Second}

func TestTheRateIsThePaceAtWhichQueuedAnswersLeave(t *testing.T) {
	const second, ms = time.Second, time.Millisecond
	unlimited, calm, over := math.Inf(1), admission.Signs{}, spell{queued, 20_000, 0, 10_000, 3 * time.Second}
	for name, c := range map[string]struct {
		spells []spell
		want   float64
	}{
		"an overload":                  {[]spell{over}, 10_000},
		"answers queue half the time":  {[]spell{over, {calm, 20_000, 0, 0, second}, {queued, 20_000, 0, 10_000, second}}, 10_000},
		"other work fills the cores":   {[]spell{{admission.Signs{Answers: 50 * ms}, 40_000, 0, 10_000, 3 * second}}, 17_100},
		"the gateway keeps up":         {[]spell{{queued, 9000, 0, 10_000, 3 * second}}, unlimited},
		"a stall":                      {[]spell{{late, 10_000, 0, 0, 400 * ms}}, unlimited},
		"a backlog under a light load": {[]spell{{late, 8000, 0, 10_000, 3 * second}}, 10_000},
		"a backlog under an overload":  {[]spell{{late, 80_000, 0, 10_000, 3 * second}}, 3600},
		"clients hold back":            {[]spell{over, {calm, 1000, 0, 1000, second}, {late, 1000, 0, 10_000, second}}, 11_000},
		"the queue has gone":           {[]spell{over, {calm, 20_000, 20_000, 1000, 1600 * ms}}, unlimited},
		"nothing gets done":            {[]spell{{late, 0, 0, 0, 3 * second}}, 500},
	} {
		o := observer{Controller: newController()}
		o.play(c.spells...)
		if rate := o.Rate(); rate < 0.99*c.want || rate > 1.01*c.want {
			t.Errorf("%s: the rate is %.0f, want %v", name, rate, c.want)
		}
	}
}

// Several rounds' answers come faster than they can be passed on, while their clients ask again.
func TestABacklogAndItsPollsGetNoNewSpendRefused(t *testing.T) {
	o := observer{Controller: newController()}
	if refused := o.play(spell{late, 8000, 30_000, 10_000, 10 * time.Second}); refused > 0 {
		t.Fatalf("%d were refused", refused)
	}
	if refused := o.play(spell{late, 12_000, 0, 10_000, 5 * time.Second}); refused == 0 {
		t.Fatal("a lasting excess gets no limit")
	}
}

func TestAShardThatTakesInItsBacklogGetsNoSteadyLoadRefused(t *testing.T) {
	o, behind := observer{Controller: newController()}, admission.Signs{Answers: time.Second, Backlog: true}
	if refused := o.play(spell{spends: 9000, lasting: 2 * time.Second}, spell{behind, 9000, 0, 1000, 4 * time.Second}); refused > 0 {
		t.Fatalf("%d were refused", refused)
	}
}

func TestAWaitToBeReadRefusesARisingLoadAndNotASteadyOne(t *testing.T) {
	heldUp := admission.Signs{Requests: 300 * time.Millisecond}
	for spends, refuses := range map[int]bool{10_000: false, 30_000: true} {
		o := observer{Controller: newController()}
		if refused := o.play(spell{spends: 10_000, lasting: 3 * time.Second}, spell{heldUp, spends, 0, 0, time.Second}); (refused > 0) != refuses {
			t.Errorf("from 10,000 to %d a second, it refused %d", spends, refused)
		}
	}
}

func TestRefusalsStartGentlyAndWithHellos(t *testing.T) {
	overRate, unread := observer{Controller: newController()}, observer{Controller: newController()}
	overRate.play(spell{queued, 0, 0, 10_000, 2 * time.Second}, spell{queued, 11_000, 0, 10_000, 10 * time.Second})
	unread.play(spell{signs: admission.Signs{Requests: 195 * time.Millisecond, ShardsRefuse: true}, lasting: time.Second})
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
	o.play(spell{signs: late, lasting: time.Second})
	for end := o.now + seconds*time.Second; o.now < end; o.now += time.Millisecond {
		if _, verdict := o.Admit(o.now, admission.Request{From: &o.caller, Lookup: true, States: states}, noPass); verdict == admission.Admitted {
			admitted += states
		}
	}
	if rate := int(o.Rate()); admitted < seconds*rate || admitted > (seconds+1)*rate {
		t.Fatalf("%d lookups were admitted in %d s", admitted, seconds)
	}
}
