package machine

import (
	"testing"
	"time"
)

// A gateway tells of an expiry once, at a round. While rounds are paused that may be at any time.
func TestTheGatewayThatAcceptedASpendIsHeardHoweverLongRoundsPause(t *testing.T) {
	for gateways := 1; gateways <= 2; gateways++ {
		c := NewClient(Settings{gateways, time.Second, false, func() float64 { return 0.5 }, new(Sent)})
		var r Request
		r.Start(c, 0, &Ask{Carrier: Stream, Timeout: time.Minute})
		now, sentAgain := Time(0), false
		for now < 45*time.Second {
			for a, ok := r.Next(); ok; a, ok = r.Next() {
				switch {
				case a.Kind == Open:
					r.Step(now, &Event{Kind: Ready, Try: a.Try})
				case a.Kind == Send:
					sentAgain = sentAgain || now > 0 && r.tries[a.Try].gateway == 0
					r.Step(now, &Event{Kind: Notice, Try: a.Try, Deadline: 11})
				case a.Kind == Close && a.Try == 0:
					t.Fatalf("with %d gateways, it stopped listening at %v", gateways, now)
				}
			}
			now = r.Wake()
			r.Step(now, &Event{Kind: Tick})
		}
		if !sentAgain { // the address may be a proxy's, with a better gateway behind it
			t.Errorf("with %d gateways, the first was not asked again", gateways)
		}
		r.Step(now, &Event{Kind: Answered, Finding: Absent, Deadline: 11})
		if r.Ending.Outcome != WithAnswer {
			t.Errorf("with %d gateways, it ended as %+v", gateways, r.Ending)
		}
	}
}

// A call over HTTPS hears of its acceptance only with its outcome, so any that has been sent may be the one.
func TestTheFirstCallOfASpendIsHeardHoweverLongRoundsPause(t *testing.T) {
	for gateways := 1; gateways <= 2; gateways++ {
		c := NewClient(Settings{gateways, time.Second, false, func() float64 { return 0.5 }, new(Sent)})
		var r Request
		r.Start(c, 0, &Ask{Carrier: HTTPS, Timeout: 2 * time.Minute})
		for now, open := Time(0), 0; now < 100*time.Second; {
			for a, ok := r.Next(); ok; a, ok = r.Next() {
				switch {
				case a.Kind == Open:
					open++
					r.Step(now, &Event{Kind: Ready, Try: a.Try})
				case a.Kind == Close && a.Try == 0:
					t.Fatalf("with %d gateways, it stopped listening at %v", gateways, now)
				case a.Kind == Close:
					open--
				}
			}
			if open > gateways+1 {
				t.Fatalf("with %d gateways, %d calls are open at %v", gateways, open, now)
			}
			now = r.Wake()
			r.Step(now, &Event{Kind: Tick})
		}
	}
}

// The one address may be a proxy's, whose other gateways are not cut off from the shard.
func TestAnOverdueSpendIsAskedForOnceMoreAtTheOnlyAddress(t *testing.T) {
	c := NewClient(Settings{1, time.Second, false, func() float64 { return 0.5 }, new(Sent)})
	var r Request
	r.Start(c, 0, &Ask{Carrier: HTTPS, Timeout: time.Minute})
	sends := 0
	for a, ok := r.Next(); ok && sends < 5; a, ok = r.Next() {
		switch a.Kind {
		case Open:
			r.Step(10*time.Second, &Event{Kind: Ready, Try: a.Try})
		case Send:
			sends++
			r.Step(10*time.Second, &Event{Kind: Overdue, Try: a.Try, Deadline: 11})
		}
	}
	if sends != 2 || r.Ending.Outcome != AsUnknown {
		t.Errorf("it was sent %d times, and ended as %+v", sends, r.Ending)
	}
}
