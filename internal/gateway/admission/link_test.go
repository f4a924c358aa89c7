package admission_test

import (
	"math"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
)

// traffic is a second's requests from one kind of client.
type traffic struct {
	requests int
	missing  int           // Keys that draw no Request
	trip     time.Duration // zero for a stream
}

// carry returns the rate after some seconds of these clients.
func (o *observer) carry(seconds int, clients ...traffic) float64 {
	return o.carryFor(time.Duration(seconds)*time.Second, clients...)
}

func (o *observer) carryFor(span time.Duration, clients ...traffic) float64 {
	return o.carryWith(admission.Signs{}, span, clients...)
}

func (o *observer) carryWith(s admission.Signs, span time.Duration, clients ...traffic) float64 {
	signs := int(time.Second / o.Interval())
	for range span / o.Interval() {
		o.now += o.Interval()
		for _, c := range clients {
			for range c.requests / signs {
				o.Admit(o.now, admission.Request{From: &o.caller, States: 1}, hasPass)
				if c.trip > 0 {
					o.NoteKey()
					o.NoteTrip(c.trip)
				}
			}
			for range c.missing / signs {
				o.NoteKey()
			}
		}
		o.Observe(o.now, s)
	}
	return o.Rate()
}

func TestALinkIsFullOnlyIfAllTripsAreLateAndManyKeysGoUnanswered(t *testing.T) {
	const usual, late = 60 * time.Millisecond, 100 * time.Millisecond
	for name, c := range map[string]struct {
		clients []traffic
		full    bool
	}{
		"both":                       {[]traffic{{2000, 1000, late}}, true},
		"the near phones have left":  {[]traffic{{2000, 80, late}}, false},
		"Hellos flood it":            {[]traffic{{2000, 2000, usual}}, false},
		"some callers are not late":  {[]traffic{{2000, 2000, late}, {100, 0, usual}}, false},
		"three tokens pretend":       {[]traffic{{300, 300, late}, {200, 0, 0}}, false},
		"a tenth of callers pretend": {[]traffic{{1000, 1000, late}, {9000, 0, 0}}, false},
		"only streams are left":      {[]traffic{{2000, 0, 0}}, false},
	} {
		o := observer{Controller: newController()}
		o.carry(2, traffic{2000, 80, usual})
		if rate := o.carry(10, c.clients...); math.IsInf(rate, 1) == c.full {
			t.Errorf("%s: the rate is %.0f", name, rate)
		}
		if rate := o.carry(6, traffic{40, 0, usual}); !math.IsInf(rate, 1) {
			t.Errorf("%s: afterwards the rate is %.0f", name, rate)
		}
	}
}

func TestASurgeThatOverflowsTheLinkIsActedOnInHalfARound(t *testing.T) {
	const usual, late = 60 * time.Millisecond, 100 * time.Millisecond
	for name, c := range map[string]struct {
		before, phones, missing, streams, signs int
		full                                    bool
	}{
		"a flood":                    {500, 2000, 2000, 0, 10, true},
		"a round's proofs":           {500, 2000, 2000, 0, 7, false},
		"a surge that gets through":  {500, 2000, 80, 0, 40, false},
		"several rounds' proofs":     {2000, 1400, 700, 0, 30, false},
		"three tokens pretend":       {200, 300, 1000, 200, 40, false},
		"a tenth of callers pretend": {200, 1000, 1000, 9000, 40, false},
	} {
		o, streams := observer{Controller: newController()}, traffic{requests: c.streams}
		o.carry(2, traffic{c.before, 0, usual}, streams)
		if rate := o.carryFor(time.Duration(c.signs)*o.Interval(), traffic{c.phones, c.missing, late}, streams); math.IsInf(rate, 1) == c.full {
			t.Errorf("%s: the rate is %.0f", name, rate)
		}
	}
}

func TestTheRateFollowsTheShareOfEachRoundThatHasAQueue(t *testing.T) {
	const usual = 60 * time.Millisecond
	for busy, rises := range map[time.Duration]bool{400 * time.Millisecond: true, 900 * time.Millisecond: false} {
		o := observer{Controller: newController()}
		o.carry(2, traffic{2000, 80, usual})
		o.carry(2, traffic{2000, 1000, 2 * usual})
		first := o.carry(1, traffic{2000, 80, usual})
		for range 4 {
			o.carryFor(busy, traffic{2000, 80, 3 * usual})
			o.carryFor(time.Second-busy, traffic{2000, 80, usual})
		}
		last := o.Rate()
		if math.IsInf(last, 1) || last > first != rises {
			t.Errorf("a queue for %v of each round took the rate from %.0f to %.0f", busy, first, last)
		}
		if rate := o.carry(2, traffic{2000, 80, 3 * usual}); rate > last/2 {
			t.Errorf("a queue that stood took the rate from %.0f only to %.0f", last, rate)
		}
	}
}

func TestALimitedLinkRecoversWhenItsNearPhonesLeave(t *testing.T) {
	const near, far = 20 * time.Millisecond, 150 * time.Millisecond
	o := observer{Controller: newController()}
	o.carry(2, traffic{2000, 80, near})
	o.carry(2, traffic{2000, 1000, 3 * near})
	before := o.carry(1, traffic{2000, 80, near})
	rate := o.carry(7, traffic{2000, 80, far})
	if rate < before || math.IsInf(before, 1) {
		t.Errorf("7 s later, the rate has gone from %.0f to %.0f", before, rate)
	}
}

func TestADeepQueueCutsAKnownRateAtOnce(t *testing.T) {
	const usual = 60 * time.Millisecond
	o := observer{Controller: newController()}
	o.carry(2, traffic{2000, 80, usual})
	o.carry(2, traffic{2000, 1000, 2 * usual})
	before := o.carry(1, traffic{2000, 80, usual})
	if rate := o.carryFor(4*o.Interval(), traffic{2000, 80, 3 * usual}); rate < before {
		t.Errorf("a round's proofs took the rate from %.0f to %.0f", before, rate)
	}
	if rate := o.carryFor(4*o.Interval(), traffic{2000, 80, 5 * usual}); rate >= before*2/3 {
		t.Errorf("a deep queue took the rate from %.0f only to %.0f", before, rate)
	}
}

func TestALinkThatPassesFewRequestsIsFullIfAnswersAreStuckToo(t *testing.T) {
	const usual, late = 60 * time.Millisecond, 130 * time.Millisecond
	o := observer{Controller: newController()}
	o.carry(3, traffic{400, 0, usual})
	if rate := o.carry(4, traffic{100, 200, late}); !math.IsInf(rate, 1) {
		t.Errorf("on the word of a few phones, the rate is %.0f", rate)
	}
	if rate := o.carryWith(admission.Signs{InFlight: 700}, o.Interval(), traffic{100, 200, late}); rate > 50 {
		t.Errorf("with its answers stuck, the rate is %.0f", rate)
	}
	for second := range 10 {
		o.carryFor(o.Interval(), traffic{20, 0, late})
		if rate := o.carry(1, traffic{0, 40, late}); rate > 50 {
			t.Fatalf("after %d s in which next to no Request came, the rate is %.0f", second+1, rate)
		}
	}
	if rate := o.carry(1, traffic{400, 0, usual}); rate < 0.8*400 {
		t.Errorf("once the queue has gone, the rate is only %.0f", rate)
	}
}
