package admission_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/proof"
)

// machine is a gateway of one core, in steps of a millisecond. A third of a call's
// cost falls on its arrival, and the rest when its round ends.
type machine struct {
	*admission.Controller
	capacity float64 // calls a second
	lots     *rand.Rand

	now      time.Duration
	waiting  float64 // for their round
	answers  []answered
	finished float64
	longest  time.Duration // that an answer has waited
}

type answered struct {
	calls float64
	at    time.Duration
}

func newMachine(capacity float64) *machine {
	return &machine{Controller: admission.New(1, time.Second), capacity: capacity, lots: rand.New(rand.NewPCG(1, 2))}
}

// offer returns how many calls a second were finished, and how many refused in all.
func (m *machine) offer(perSecond int, seconds int) (served float64, refused int) {
	before := m.finished
	m.longest = 0
	for range seconds * 1000 {
		m.now += time.Millisecond
		spare := m.capacity / 1000
		for range perSecond / 1000 {
			if m.Admit(m.now, admission.Call, 0, m.lots.Float64()) != admission.Admitted {
				refused++
				continue
			}
			m.waiting, spare = m.waiting+1, spare-1.0/3
		}
		if m.now%time.Second == 0 {
			m.answers, m.waiting = append(m.answers, answered{m.waiting, m.now}), 0
		}
		behind := m.answer(max(spare, 0) * 3 / 2)
		if m.now%m.Interval() == 0 {
			m.Observe(admission.Signs{Answers: behind, Finished: int64(m.finished)})
		}
	}
	return (m.finished - before) / float64(seconds), refused
}

// answer passes on up to this many, and returns the age of the oldest that is left.
func (m *machine) answer(calls float64) time.Duration {
	if len(m.answers) == 0 {
		return 0
	}
	oldest := &m.answers[0]
	done, age := min(calls, oldest.calls), m.now-oldest.at
	oldest.calls, m.finished, m.longest = oldest.calls-done, m.finished+done, max(m.longest, age)
	if oldest.calls == 0 {
		m.answers = m.answers[1:]
	}
	return age
}

func TestAnOverloadIsServedAtCapacityWhateverTheMachine(t *testing.T) {
	for _, capacity := range []float64{3000, 6000, 11_000, 25_000} {
		for _, times := range []int{2, 4} {
			m := newMachine(capacity)
			m.offer(times*int(capacity), 15)
			served, _ := m.offer(times*int(capacity), 20)
			if served < 0.9*capacity || m.longest > 1600*time.Millisecond {
				t.Errorf("%d times %v: served %.0f, and an answer waited %v", times, capacity, served, m.longest)
			}
			m.offer(int(capacity)*2/3, 3)
			if _, refused := m.offer(int(capacity)*2/3, 5); refused > 0 {
				t.Errorf("3 s after %d times %v, it refused %d", times, capacity, refused)
			}
		}
	}
}

func TestAnIdleGatewayTakesItsFullLoadAtOnce(t *testing.T) {
	m := newMachine(12_000)
	m.offer(0, 60)
	if _, refused := m.offer(10_000, 10); refused > 0 {
		t.Fatalf("it refused %d", refused)
	}
}

// rateAfter shows the same signs for five seconds, with a tenth of a core's calls finishing.
func rateAfter(signs func(sample int) admission.Signs) float64 {
	c := admission.New(1, time.Second)
	for sample := range 100 {
		s := signs(sample)
		s.Finished = int64(sample) * int64(c.Interval()/admission.Call) / 10
		c.Observe(s)
	}
	return c.Rate()
}

func TestEachStageCutsTheRate(t *testing.T) {
	for name, s := range map[string]admission.Signs{
		"requests": {Requests: 500 * time.Millisecond}, "link": {Link: time.Second}, "answers": {Answers: 1500 * time.Millisecond},
	} {
		if rate := rateAfter(func(int) admission.Signs { return s }); rate >= 0.1 || rate < 0.03 {
			t.Errorf("behind with its %s, it admits %.2f and finishes 0.1", name, rate)
		}
	}
}

func TestAStallOrADistantShardCutsNothing(t *testing.T) {
	rate := rateAfter(func(sample int) admission.Signs {
		if sample == 90 {
			return admission.Signs{Answers: 3 * time.Second}
		}
		return admission.Signs{Link: 250 * time.Millisecond}
	})
	if rate < 1 {
		t.Fatalf("it admits %.2f", rate)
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
		controller := admission.New(1, time.Second)
		controller.Observe(c.signs)
		ordinary, wasteful := controller.Admit(0, admission.Call, 0, 0.001), controller.Admit(0, admission.Call, 0.98, 0.9)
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

func TestPassesOutlastTenRoundsAndRunOut(t *testing.T) {
	passes := admission.NewPasses()
	for n := range 200_000 {
		passes.Grant(stateID(n))
	}
	kept := 0
	for n := range 1000 {
		if passes.Use(stateID(n)) {
			kept++
		}
	}
	uses := 0
	for last := stateID(199_999); uses < 100 && passes.Use(last); uses++ {
		passes.Grant(last) // a replay
	}
	if kept < 990 || uses != admission.PassesEach || passes.Use(stateID(-1)) {
		t.Fatalf("kept %d of the oldest 1,000, and the newest had %d passes", kept, uses)
	}
}

type observer struct {
	*admission.Controller
	finished float64
}

// observe shows the same signs for a time, while this share of a core's calls is being finished.
func (o *observer) observe(s admission.Signs, share float64, lasting time.Duration) float64 {
	for range lasting / o.Interval() {
		o.finished += share * float64(o.Interval()) / float64(admission.Call)
		s.Finished = int64(o.finished)
		o.Observe(s)
	}
	return o.Rate()
}

func TestTheRateMovesGentlyAndWithinBounds(t *testing.T) {
	behind, calm := admission.Signs{Answers: 2 * time.Second}, admission.Signs{}
	o := observer{Controller: admission.New(1, time.Second)}
	between := func(what string, rate, least, most float64) {
		t.Helper()
		if rate < least || rate > most {
			t.Errorf("%s: %.3f, want %v to %v", what, rate, least, most)
		}
	}
	between("calm, and far from full", o.observe(calm, 0.5, 10*time.Second), 1, 1)
	between("just fallen behind", o.observe(behind, 0.5, 200*time.Millisecond), 0.8, 0.9)
	between("a round behind", o.observe(behind, 0.5, 5*time.Second), 0.3, 0.4)
	between("through a late round", o.observe(behind, 0, 1500*time.Millisecond), 0.3, 0.4)
	between("finishing nothing", o.observe(behind, 0, time.Minute), 0.01, 0.02)
	between("just calm again", o.observe(calm, 0.01, 2*time.Second), 0.01, 0.03)
	between("long calm", o.observe(calm, 0.01, 20*time.Second), 1, 1)
}

func TestRefusalsStartGentlyAndWithHandshakes(t *testing.T) {
	c := admission.New(1, time.Second)
	c.Charge(0, 130*time.Millisecond)
	if c.AdmitHandshake(0, 0.3) || c.Admit(0, admission.Call, 0, 0.01) != admission.Busy || c.Admit(0, admission.Call, 0, 0.05) != admission.Admitted {
		t.Fatal("a little over the rate, want a few calls refused, and many handshakes")
	}
}
