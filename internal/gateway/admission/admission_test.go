package admission_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/proof"
)

// machine is a gateway, in steps of a millisecond. Half of a call's cost falls when it
// is read, and the rest when its round ends. Reading comes first, and refusing is free.
type machine struct {
	*admission.Controller
	capacity float64 // calls a second
	lots     *rand.Rand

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

func newMachine(capacity float64) *machine {
	return &machine{Controller: admission.New(time.Second), capacity: capacity, lots: rand.New(rand.NewPCG(1, 2))}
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
			if m.Greets(m.now, m.lots.Float64()) {
				m.unread = append(m.unread, arrival{1, m.now})
			} else {
				o.refused++
			}
		}
		halves := 2 * m.capacity / 1000
		for ; halves >= 1 && m.unread.take(1) > 0; halves-- {
			if m.Admit(m.now, admission.Client{}, m.lots.Float64()) == admission.Admitted {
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
	now      time.Duration
	finished int64
}

// observe shows the same signs for a time, while this many calls a second are judged and finished.
func (o *observer) observe(s admission.Signs, perSecond int, lasting time.Duration) float64 {
	for range lasting / o.Interval() {
		calls := perSecond * int(o.Interval()) / int(time.Second)
		o.now += o.Interval()
		for range calls {
			o.Admit(o.now, admission.Client{}, 1)
		}
		o.finished += int64(calls)
		s.Finished = o.finished
		o.Observe(o.now, s)
	}
	return o.Rate()
}

func TestTheRateFollowsTheSigns(t *testing.T) {
	const tick = 50 * time.Millisecond
	unlimited, calm, unread := math.Inf(1), admission.Signs{}, admission.Signs{Requests: time.Second}
	type spell struct {
		signs     admission.Signs
		perSecond int
		lasting   time.Duration
	}
	for name, c := range map[string]struct {
		spells []spell
		want   float64
	}{
		"requests wait":             {[]spell{{unread, 10_000, 11 * tick}}, 9500},
		"they wait only briefly":    {[]spell{{unread, 10_000, 10 * tick}}, unlimited},
		"answers are late":          {[]spell{{admission.Signs{Answers: 4 * time.Second}, 10_000, time.Second}}, 2375},
		"the link is full":          {[]spell{{admission.Signs{Link: 2 * time.Second}, 10_000, time.Second}}, 2375},
		"a stall":                   {[]spell{{admission.Signs{Requests: time.Second, Answers: 3 * time.Second}, 10_000, tick}}, unlimited},
		"a distant shard":           {[]spell{{admission.Signs{Link: 400 * time.Millisecond}, 10_000, time.Second}}, unlimited},
		"a collection":              {[]spell{{unread, 10_000, time.Second}, {calm, 10_000, 2 * time.Second}, {unread, 0, 4 * tick}}, 8550},
		"a collection at the onset": {[]spell{{unread, 10_000, time.Second}, {unread, 0, 2 * tick}}, 8595},
		"the rate is not reached":   {[]spell{{unread, 10_000, time.Second}, {calm, 20_000, 3500 * time.Millisecond}, {calm, 1000, 2 * time.Second}}, 9500},
		"nothing gets done":         {[]spell{{unread, 0, 3 * time.Second}}, 500},
		"clients are held back":     {[]spell{{unread, 10_000, time.Second}, {calm, 1000, 2 * time.Second}, {calm, 20_000, time.Second}}, 9500},
		"it is close to falling":    {[]spell{{unread, 10_000, time.Second}, {admission.Signs{Answers: 900 * time.Millisecond}, 20_000, 9 * time.Second}}, 9990},
	} {
		o := observer{Controller: admission.New(time.Second)}
		for _, s := range c.spells {
			o.observe(s.signs, s.perSecond, s.lasting)
		}
		if rate := o.Rate(); rate < 0.99*c.want || rate > 1.01*c.want {
			t.Errorf("%s: the rate is %.0f, want %v", name, rate, c.want)
		}
	}
}

// Several rounds' answers come faster than they can be passed on, while their clients ask again.
func TestRepeatsDoNotMakeAnOverloadOfCatchingUp(t *testing.T) {
	o := observer{Controller: admission.New(time.Second)}
	for waited := time.Duration(0); waited < 2*time.Second; waited += o.Interval() * 6 / 10 {
		for range 50 {
			o.Admit(o.now, admission.Client{}, 1)
		}
		if rate := o.observe(admission.Signs{Answers: waited}, 10_000, o.Interval()); !math.IsInf(rate, 1) {
			t.Fatalf("when answers have waited %v, the rate is %.0f", waited, rate)
		}
	}
}

// A gateway has been gaining on its late answers for three rounds, when the clients who wait all ask again.
func TestOneRoundOfRepeatsDoesNotEndCatchingUp(t *testing.T) {
	o := observer{Controller: admission.New(time.Second)}
	play := func(repeats, gained int, span time.Duration) (rate float64) {
		for range span / o.Interval() {
			o.finished += int64(gained)
			for range repeats {
				o.Admit(o.now, admission.Client{}, 1)
			}
			rate = o.observe(admission.Signs{Answers: 1500 * time.Millisecond}, 10_000, o.Interval())
		}
		return rate
	}
	play(0, 100, 3*time.Second)
	if rate := play(50, 0, time.Second); !math.IsInf(rate, 1) {
		t.Fatalf("the rate is %.0f", rate)
	}
	if rate := play(50, 0, 2*time.Second); math.IsInf(rate, 1) {
		t.Fatal("a lasting excess gets no limit")
	}
}

func TestTheWastefulAreRefusedFirst(t *testing.T) {
	for _, c := range []struct {
		signs              admission.Signs
		ordinary, wasteful admission.Verdict
	}{
		{admission.Signs{Memory: 0.5}, admission.Admitted, admission.Admitted},
		{admission.Signs{Memory: 0.75}, admission.Admitted, admission.Wasteful},
		{admission.Signs{ShardsRefuse: true}, admission.Admitted, admission.Wasteful},
		{admission.Signs{Memory: 1}, admission.Busy, admission.Busy},
	} {
		controller := admission.New(time.Second)
		controller.Observe(0, c.signs)
		ordinary, wasteful := controller.Admit(0, admission.Client{}, 0.001), controller.Admit(0, admission.Client{Waste: 0.98}, 0.9)
		if ordinary != c.ordinary || wasteful != c.wasteful {
			t.Errorf("%+v: got %v and %v", c.signs, ordinary, wasteful)
		}
	}
}

func stateID(n int) proof.Hash { return sha256.Sum256(fmt.Append(nil, n)) }

func TestWaste(t *testing.T) {
	var ordinary, forger, grinder admission.Waste
	for n := range 2000 {
		id := stateID(n)
		ordinary.Note(id, n%10 == 0)
		forger.Note(id, true)
		id[0] = byte(n % 3)
		grinder.Note(id, false)
	}
	if ordinary.Share() != 0 || forger.Share() < 0.9 || grinder.Share() < 0.9 {
		t.Fatalf("ordinary %v, forger %v, grinder %v", ordinary.Share(), forger.Share(), grinder.Share())
	}
	for n := range 500 {
		forger.Note(stateID(n), false)
	}
	if forger.Share() != 0 {
		t.Fatalf("one that has stopped has %v", forger.Share())
	}
}

func TestRefusalsStartGentlyAndWithHellos(t *testing.T) {
	overRate, unread := observer{Controller: admission.New(time.Second)}, observer{Controller: admission.New(time.Second)}
	overRate.observe(admission.Signs{Link: 501 * time.Millisecond}, 0, time.Second)
	for range 65 { // 130 ms at the least rate
		overRate.Charge(overRate.now)
	}
	unread.observe(admission.Signs{Requests: 195 * time.Millisecond}, 0, time.Second)
	for name, o := range map[string]observer{"over the rate": overRate, "waiting for a core": unread} {
		if o.Greets(o.now, 0.7) || o.Admit(o.now, admission.Client{}, 0.01) != admission.Busy || o.Admit(o.now, admission.Client{}, 0.05) != admission.Admitted {
			t.Errorf("a little %s, want a few calls refused, and most hellos", name)
		}
	}
}

func TestAFloodOfBundlesIsHeldToTheRate(t *testing.T) {
	const states, seconds = 64, 10
	c, admitted := admission.New(time.Second), 0
	for range 20 {
		c.Observe(0, admission.Signs{Requests: time.Second})
	}
	c.Observe(0, admission.Signs{})
	for now := time.Duration(0); now < seconds*time.Second; now += time.Millisecond {
		if c.Admit(now, admission.Client{}, rand.Float64()) == admission.Admitted {
			c.ChargeRest(states - 1)
			admitted += states
		}
	}
	if rate := int(c.Rate()); admitted < seconds*rate || admitted > (seconds+1)*rate {
		t.Fatalf("%d lookups were admitted in %d s", admitted, seconds)
	}
}
