package machine

import (
	"math/rand/v2"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// observer is what a carrier knows of a request, from its actions alone.
type observer struct {
	t        *testing.T
	carriers map[int]Carrier // of the open tries
	sent     map[int]bool    // the request has left on these, and is not refused
	inDoubt  bool            // it left on a try that was closed unanswered, or was accepted
	finished bool
}

func (o *observer) watch(r *Request) {
	for a, ok := r.Next(); ok; a, ok = r.Next() {
		_, open := o.carriers[a.Try]
		if o.finished || a.Kind <= Close && open == (a.Kind == Open) || a.Kind == Send && o.sent[a.Try] {
			o.t.Fatalf("%+v makes no sense after %+v", a, o)
		}
		switch a.Kind {
		case Open:
			o.carriers[a.Try] = a.Carrier
		case Send:
			o.sent[a.Try] = true
		case Close:
			o.inDoubt = o.inDoubt || o.sent[a.Try]
			delete(o.carriers, a.Try)
			delete(o.sent, a.Try)
		case Finish:
			o.finished = true
		}
	}
}

// draw returns an event that a carrier could give for a try.
func (o *observer) draw(rng *rand.Rand, try int) *Event {
	kinds := []EventKind{Ready, Ready, Heard, Lost, Refused}
	switch sent, datagram := o.sent[try], o.carriers[try] == Datagram; {
	case sent && datagram:
		kinds = []EventKind{Heard, Cookie, Notice, Part, Stale, Lost, Inconclusive, Refused, Refused}
	case sent:
		kinds = []EventKind{Heard, Notice, Silent, Silent, Lost, Inconclusive, Refused, Refused}
	case datagram:
		kinds = append(kinds, Key, Key, Cookie)
	}
	e := &Event{Kind: kinds[rng.IntN(len(kinds))], Try: try, RoundTrip: ms(rng.Int64N(300)), Expect: ms(rng.Int64N(2000))}
	switch {
	case e.Kind == Refused:
		e.Refusal = pb.Refusal_REFUSAL_OVERLOADED + pb.Refusal(rng.IntN(6))
		e.Busy, e.HTTPSRoom = e.Refusal == pb.Refusal_REFUSAL_OVERLOADED, rng.IntN(2) == 0
		delete(o.sent, try)
	case e.Kind == Notice && rng.IntN(4) == 0:
		e.Deadline, o.inDoubt = 11, true
	}
	return e
}

func TestWhateverHappensARequestEndsInTimeAndIsRefusedOnlyIfEveryTryWas(t *testing.T) {
	const timeout = 20 * time.Second
	refused := 0
	for seed := range uint64(20_000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		c := NewClient(Settings{1 + rng.IntN(4), time.Second, rng.IntN(4) == 0, rng.Float64, new(Sent)})
		c.budget.earn(rng.Int32N(2 * extraTryCost))
		o, now := &observer{t: t, carriers: map[int]Carrier{}, sent: map[int]bool{}}, Time(0)
		var r Request
		r.Start(c, now, &Ask{Carrier: Carrier(rng.IntN(3)), MayUseHTTPS: rng.IntN(2) == 0, Timeout: timeout})
		for o.watch(&r); !o.finished; o.watch(&r) {
			idle := len(o.carriers) == 0 && r.nextAt == Never
			if r.Wake() <= now || r.Wake() > timeout || len(o.carriers) > maxTries || idle {
				t.Fatalf("seed %d: at %v it waits until %v, with %d tries", seed, now, r.Wake(), len(o.carriers))
			}
			now = min(now+ms(rng.Int64N(200)), r.Wake())
			try := rng.IntN(4)
			if _, open := o.carriers[try]; now == r.Wake() {
				r.Step(now, &Event{Kind: Tick})
			} else if open {
				r.Step(now, o.draw(rng, try))
			}
		}
		if r.Ending.Outcome == AsRefused {
			refused++
		}
		if len(o.carriers) > 0 || r.Ending.Outcome == AsRefused && o.inDoubt {
			t.Fatalf("seed %d: it ended as %+v after %+v", seed, r.Ending, o)
		}
	}
	if refused < 1000 {
		t.Errorf("only %d were refused", refused)
	}
}

func TestARequestThatIsUsedAgainAllocatesNothing(t *testing.T) {
	c := NewClient(Settings{2, time.Second, false, rand.Float64, new(Sent)})
	var r Request
	allocations := testing.AllocsPerRun(1000, func() {
		r.Start(c, 0, &Ask{Carrier: Stream, Timeout: time.Minute})
		for _, kind := range []EventKind{Ready, Notice, Answered} {
			r.Step(0, &Event{Kind: kind, Deadline: 11})
		}
	})
	if allocations != 0 || r.Ending.Outcome != WithAnswer {
		t.Fatalf("%v allocations, and it ended as %+v", allocations, r.Ending)
	}
}
