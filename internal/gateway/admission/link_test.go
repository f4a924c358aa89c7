package admission_test

import (
	"math"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
)

// traffic is a second's requests from one kind of client.
type traffic struct {
	requests, repeats int
	trip              time.Duration // zero for a stream
}

// carry returns the rate after some seconds of these clients.
func (o *observer) carry(seconds int, clients ...traffic) float64 {
	return o.carryFor(time.Duration(seconds)*time.Second, clients...)
}

func (o *observer) carryFor(span time.Duration, clients ...traffic) float64 {
	signs := int(time.Second / o.Interval())
	for range span / o.Interval() {
		o.now += o.Interval()
		for _, c := range clients {
			for range c.requests / signs {
				o.Admit(o.now, admission.Request{From: &o.caller, States: 1}, hasPass)
				if c.trip > 0 {
					o.NoteTrip(c.trip)
				}
			}
			for range c.repeats / signs {
				o.NoteRepeat()
			}
		}
		o.Observe(o.now, admission.Signs{})
	}
	return o.Rate()
}

func TestALinkIsFullOnlyIfAllTripsAreLateAndManyRepeat(t *testing.T) {
	const usual, late = 60 * time.Millisecond, 100 * time.Millisecond
	for name, c := range map[string]struct {
		clients []traffic
		full    bool
	}{
		"both":                       {[]traffic{{2000, 1000, late}}, true},
		"the near phones have left":  {[]traffic{{2000, 80, late}}, false},
		"a shard is slow":            {[]traffic{{2000, 2000, usual}}, false},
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

func TestAQueueThatKeepsGrowingIsActedOnInHalfARound(t *testing.T) {
	const usual = 60 * time.Millisecond
	for name, c := range map[string]struct {
		phones, streams, signs int
		step                   time.Duration
		full                   bool
	}{
		"a flood":                    {2000, 0, 10, 20 * time.Millisecond, true},
		"a round's proofs":           {2000, 0, 7, 40 * time.Millisecond, false},
		"trips drift":                {2000, 0, 30, 2 * time.Millisecond, false},
		"three tokens pretend":       {300, 200, 40, 20 * time.Millisecond, false},
		"a tenth of callers pretend": {1000, 9000, 40, 20 * time.Millisecond, false},
	} {
		o, streams := observer{Controller: newController()}, traffic{requests: c.streams}
		o.carry(2, traffic{c.phones, 0, usual}, streams)
		for sign := range c.signs {
			o.carryFor(o.Interval(), traffic{c.phones, 0, usual + time.Duration(sign+1)*c.step}, streams)
		}
		if math.IsInf(o.Rate(), 1) == c.full {
			t.Errorf("%s: the rate is %.0f", name, o.Rate())
		}
	}
}

func TestAQueueLikeThoseThatHaveClearedIsNoFlood(t *testing.T) {
	const usual, step = 60 * time.Millisecond, 20 * time.Millisecond
	o := observer{Controller: newController()}
	for _, signs := range []int{7, 10, 11, 25} {
		o.carry(2, traffic{2000, 0, usual})
		for sign := range signs {
			o.carryFor(o.Interval(), traffic{2000, 0, usual + time.Duration(sign+1)*step})
		}
		if math.IsInf(o.Rate(), 1) == (signs == 25) {
			t.Fatalf("after a queue that grew for %d signs, the rate is %.0f", signs, o.Rate())
		}
	}
}

func TestADeepQueueCutsAKnownRateAtOnce(t *testing.T) {
	const usual = 60 * time.Millisecond
	o := observer{Controller: newController()}
	o.carry(2, traffic{2000, 80, usual})
	o.carry(2, traffic{2000, 1000, 2 * usual})
	known := o.carry(1, traffic{2000, 80, usual})
	if rate := o.carryFor(4*o.Interval(), traffic{2000, 80, 3 * usual}); rate < known {
		t.Errorf("a round's proofs took the rate from %.0f to %.0f", known, rate)
	}
	if rate := o.carryFor(4*o.Interval(), traffic{2000, 80, 5 * usual}); rate >= known*2/3 {
		t.Errorf("a deep queue took the rate from %.0f only to %.0f", known, rate)
	}
}

func TestALimitedLinkRecoversWhenItsNearPhonesLeave(t *testing.T) {
	const near, far = 20 * time.Millisecond, 150 * time.Millisecond
	o := observer{Controller: newController()}
	o.carry(2, traffic{2000, 80, near})
	o.carry(2, traffic{2000, 1000, 3 * near})
	before := o.carry(1, traffic{2000, 80, near})
	rate := o.carry(7, traffic{2000, 80, far})
	if rate < before {
		t.Errorf("7 s later, the rate has gone from %.0f to %.0f", before, rate)
	}
}
