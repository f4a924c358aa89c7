package admission_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
)

// phones has 2,000 Hellos come in each of some seconds. One Key in every draws a Request, which is
// repeated. It returns how many were greeted in the last second.
func (o *observer) phones(seconds, every int, trip time.Duration) (greeted int) {
	keys := 0
	for range seconds {
		greeted = 0
		for range time.Second / o.Interval() {
			for range 100 {
				if !o.WantsScout() && !o.Greets(o.now) {
					continue
				}
				o.NoteGreeted()
				if greeted, keys = greeted+1, keys+1; keys%every == 0 && o.Believes(admission.Sender{Caller: new(admission.Account), Worth: 1}) {
					o.NoteThrough(1)
					o.NoteTrip(trip)
					o.NoteRepeat()
				}
			}
			o.carryFor(o.Interval())
		}
	}
	return greeted
}

func TestAJamLastsOnlyWhileLateRequestsAreLost(t *testing.T) {
	const usual, late, never = 60 * time.Millisecond, 100 * time.Millisecond, 1 << 30
	for name, c := range map[string]struct {
		then func(*observer)
		ends bool
	}{
		"few get through, for minutes": {func(o *observer) { o.phones(200, 50, late) }, false},
		"all get through, late":        {func(o *observer) { o.phones(2, 1, late) }, true},
		"a few are quick":              {func(o *observer) { o.phones(3, 10, usual) }, true},
		"no phone comes":               {func(o *observer) { o.carry(2) }, true},
		"only Hellos come":             {func(o *observer) { o.phones(31, never, late) }, true},
	} {
		o := observer{Controller: newController()}
		o.phones(2, 1, usual)
		if greeted := o.phones(3, 5, late); greeted > 40 || o.Greets(o.now) {
			t.Fatalf("a jammed link greeted %d phones in a second, or a handshake", greeted)
		}
		if c.then(&o); o.Greets(o.now) != c.ends {
			t.Errorf("%s: the jam has ended: %v", name, !c.ends)
		}
	}
}
