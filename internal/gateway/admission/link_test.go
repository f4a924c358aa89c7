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
	signs := int(time.Second / o.Interval())
	for range seconds * signs {
		o.now += o.Interval()
		for _, c := range clients {
			for range c.requests / signs {
				o.Charge(o.now)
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
		o := observer{Controller: admission.New(time.Second)}
		o.carry(2, traffic{2000, 80, usual})
		if rate := o.carry(10, c.clients...); math.IsInf(rate, 1) == c.full {
			t.Errorf("%s: the rate is %.0f", name, rate)
		}
		if rate := o.carry(6, traffic{40, 0, usual}); !math.IsInf(rate, 1) {
			t.Errorf("%s: afterwards the rate is %.0f", name, rate)
		}
	}
}
