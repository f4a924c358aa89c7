package admission_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
)

// Nothing queues until the first round's answers come, so only the cost of earlier requests can show the limit.
func TestASurgeIsBoundedBeforeAnyAnswerIsLate(t *testing.T) {
	for _, capacity := range []int{16_000, 40_000, 240_000} {
		o := observer{Controller: newController()}
		halfUsed := admission.Signs{Processor: 2 * o.Interval()} // of four cores
		o.play(spell{halfUsed, capacity / 2, 0, capacity, 10 * time.Second})
		o.play(spell{admission.Signs{Processor: 4 * o.Interval()}, 4 * capacity, 0, 0, 2500 * time.Millisecond})
		if held := float64(o.inFlight) / float64(capacity); held < 2.5 || held > 5 {
			t.Errorf("with a capacity of %v, it holds %.1f s of work", capacity, held)
		}
	}
}

func TestALoadBelowCapacityPilesUpThroughAnOutage(t *testing.T) {
	m := newMachine(10_000)
	m.offer(4000, 10)
	m.paused = true
	if o := m.offer(8000, 6); o.refused > 0 {
		t.Errorf("it refused %d", o.refused)
	}
}

func TestAStatedCapacityHoldsFromTheFirstInstant(t *testing.T) {
	o := observer{now: -time.Hour, Controller: admission.New(admission.Config{Capacity: 2000, Random: rand.New(rand.NewPCG(1, 2)).Float64})}
	if refused := o.play(spell{spends: 1000, finished: 1000, lasting: time.Second}); refused > 0 {
		t.Errorf("below it, %d were refused", refused)
	}
	if admitted := 100_000 - o.play(spell{spends: 10_000, finished: 10_000, lasting: 10 * time.Second}); admitted < 20_000 || admitted > 22_000 {
		t.Errorf("%d were admitted in 10 s", admitted)
	}
	if pace := o.Room().Pace; pace < 490 || pace > 500 {
		t.Errorf("beside them, the line's pace is %v", pace)
	}
}

func TestOneSlowConnectionBeginsNoSurge(t *testing.T) {
	o := observer{Controller: newController()}
	r := admission.Request{From: &o.caller, States: 1, Connection: admission.Connection{Unsent: time.Minute}}
	if _, verdict := o.Admit(o.now, r, noPass); verdict != admission.Busy || o.Refusing() {
		t.Errorf("the verdict is %v, and refusing is %v", verdict, o.Refusing())
	}
}

func TestAnIdleGatewayTakesAnUploadOfOverASecondsWork(t *testing.T) {
	m := newMachine(30_000)
	m.offer(0, 3)
	for i := range 90_000 {
		if spend(m.Controller, m.now, &m.caller) != admission.Admitted {
			t.Fatalf("it took %d", i)
		}
	}
}

func TestTheCrowdAfterAnOutageIsLetInAtUnderTwiceTheUsualRate(t *testing.T) {
	o, catchingUp := observer{Controller: newController()}, admission.Signs{Backlog: true, Flooded: true}
	o.play(usual, spell{admission.Signs{Backlog: true}, 8000, 0, 0, time.Second}, spell{catchingUp, 40_000, 0, 40_000, 3 * time.Second})
	if admitted := 40_000 - o.play(spell{catchingUp, 40_000, 0, 40_000, time.Second}); admitted < 8000 || admitted > 16_000 {
		t.Errorf("%d were admitted in a second", admitted)
	}
}
