package machine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// modelTry is what a carrier knows of an open try.
type modelTry struct {
	carrier     Carrier
	ready, sent bool
	cleared     bool // the gateway has refused it, or it is known not to have left
}

// model drives one request with random events, and judges it from its actions alone.
type model struct {
	t    *testing.T
	rng  *rand.Rand
	ask  Ask
	r    Request
	now  Time
	log  []any
	open map[int]*modelTry

	inDoubt, finished bool
	// news counts the events about tries. Without any, a request must send and open little.
	news, transmitted, opened int
}

func (m *model) require(ok bool, what string) {
	if !ok {
		m.t.Fatalf("%s: %+v\n%+v", what, m.ask, m.log)
	}
}

func (m *model) step(e *Event) {
	m.log = append(m.log, m.now, *e)
	m.r.Step(m.now, e)
}

// tell gives a try an event that its carrier could give.
func (m *model) tell(number int, kinds ...EventKind) {
	t, rng := m.open[number], m.rng
	e := &Event{Kind: kinds[rng.IntN(len(kinds))], Try: number, RoundTrip: ms(rng.Int64N(300)), Expect: ms(rng.Int64N(7000))}
	switch e.Kind {
	case Ready, Key:
		t.ready = true
	case Lost:
		e.Unsent = !t.sent
	case Refused:
		e.Refusal, e.RetryAfter = pb.Refusal_REFUSAL_OVERLOADED+pb.Refusal(rng.IntN(6)), ms(rng.Int64N(3)*1500)
		if !t.sent { // a Busy, which anyone can forge
			e.Refusal = pb.Refusal_REFUSAL_OVERLOADED
		}
		e.Busy = e.Refusal == pb.Refusal_REFUSAL_OVERLOADED && (!t.sent || rng.IntN(2) == 0)
		e.NotLogged = !e.Busy && e.Refusal != pb.Refusal_REFUSAL_UNAUTHORIZED && e.RoundTrip%ms(2) == 0
		e.HTTPSRoom, t.cleared = e.Busy && rng.IntN(2) == 0, true
	case Answered:
		e.Finding, m.inDoubt = Lapsed, true
		if m.ask.Lookup || m.r.Confirming() {
			e.Kind = Inconclusive
		}
	case Notice:
		if rng.IntN(4) == 0 {
			e.Deadline, m.inDoubt = 11, true
		}
	default:
	}
	m.news++
	m.step(e)
}

func (m *model) tellAny() {
	numbers := slices.Sorted(maps.Keys(m.open))
	number := numbers[m.rng.IntN(len(numbers))]
	switch t := m.open[number]; {
	case t.sent && m.rng.IntN(30) == 0:
		m.tell(number, Answered)
	case t.sent && t.carrier == Datagram:
		m.tell(number, Heard, Cookie, Notice, Part, Stale, Lost, Inconclusive, Overdue, Refused, Refused)
	case t.sent:
		m.tell(number, Heard, Notice, Silent, Silent, Lost, Inconclusive, Overdue, Refused, Refused)
	case t.carrier == Datagram:
		m.tell(number, Key, Key, Key, Key, Cookie, Heard, Lost, Refused)
	default:
		m.tell(number, Ready, Ready, Heard, Silent, Lost, Refused)
	}
}

// act follows the actions. Like a real carrier, it may answer one before it has read the next.
func (m *model) act() {
	for a, ok := m.r.Next(); ok; a, ok = m.r.Next() {
		m.log = append(m.log, a)
		t := m.open[a.Try]
		m.require(!m.finished && (a.Kind > Close || (t == nil) == (a.Kind == Open)), "an action makes no sense")
		switch a.Kind {
		case Open:
			m.open[a.Try] = &modelTry{carrier: a.Carrier}
			m.opened++
			if m.rng.IntN(4) == 0 && a.Carrier == Datagram {
				m.tell(a.Try, Lost)
			} else if m.rng.IntN(3) == 0 && a.Carrier != Datagram {
				m.tell(a.Try, Ready, Lost)
			}
		case Send:
			m.require(t.ready && !t.sent, "a try is sent twice, or before it is ready")
			t.sent = true
			m.transmitted++
			if t.carrier == Stream && m.rng.IntN(4) == 0 {
				m.tell(a.Try, Silent)
			}
		case Repeat:
			m.require(t.carrier == Datagram, "a connection is told to repeat")
			m.transmitted++
		case Close:
			m.inDoubt = m.inDoubt || t.sent && !t.cleared
			delete(m.open, a.Try)
		case CheckRounds:
		case Finish:
			m.finished = true
		}
	}
}

// run plays the request to its end. gap is the longest time between events, and stall the most by which a tick is late.
func (m *model) run(c *Client, gap, stall time.Duration) {
	giveUp := m.now + m.ask.Timeout
	m.r.Start(c, m.now, &m.ask)
	for m.act(); !m.finished; m.act() {
		wake := m.r.Wake()
		m.require(m.now < wake && wake <= giveUp, "it wakes in the past, or after its timeout")
		m.require(len(m.open) <= maxTries && (len(m.open) > 0 || m.r.nextAt != Never), "it has too many tries, or waits for nothing")
		m.now += 1 + time.Duration(m.rng.Int64N(int64(gap)))
		switch {
		case m.now >= wake:
			m.now = wake + time.Duration(m.rng.Int64N(int64(stall)+1))
			m.step(&Event{Kind: Tick})
		case m.rng.IntN(200) == 0:
			m.step(&Event{Kind: Cancel})
		case len(m.open) > 0:
			m.tellAny()
		}
	}
	allowed := 10 + 2*int(m.ask.Timeout/time.Second) + m.news
	m.require(m.opened <= allowed && m.transmitted <= allowed, fmt.Sprint("it opened ", m.opened, " and sent ", m.transmitted))
	m.require(len(m.open) == 0 && m.r.Wake() == Never, "it left a try open")
}

func TestWhateverHappensARequestEndsInTimeAndIsRefusedOnlyIfEveryTryWas(t *testing.T) {
	refused := 0
	for seed := range uint64(10_000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		c := NewClient(Settings{1 + rng.IntN(10), time.Second, rng.IntN(4) == 0, rng.Float64, new(Sent)})
		c.budget.earn(rng.Int32N(4 * extraTryCost))
		gap, stall := ms(20<<rng.IntN(9)), ms(rng.Int64N(2)*rng.Int64N(16_000))
		now, inDoubt := Time(0), false
		for range 3 { // the same spend each time, or a lookup of it
			m := &model{t: t, rng: rng, now: now, open: map[int]*modelTry{}, log: []any{"seed", seed}, ask: Ask{
				Lookup: rng.IntN(5) == 0, UntilAccepted: rng.IntN(5) == 0,
				Carrier: Carrier(rng.IntN(3)), MayUseHTTPS: rng.IntN(2) == 0, Timeout: ms(1 + rng.Int64N(60_000)),
			}}
			m.run(c, gap, stall)
			now, inDoubt = m.now, inDoubt || m.inDoubt && !m.ask.Lookup
			m.require(m.ask.Lookup || !m.r.Ending.Clean || !m.inDoubt, "it is clean, but may have been logged")
			if m.r.Ending.Outcome == AsRefused && !m.ask.Lookup {
				m.require(!inDoubt, "it is refused, but may have been logged")
				refused++
			}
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
