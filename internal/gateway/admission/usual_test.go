package admission_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
)

// The signs of an outage, and of a shard that is slow to take in its backlog.
var (
	outage     = admission.Signs{Backlog: true}
	struggling = admission.Signs{Backlog: true, Flooded: true, Shards: 1500 * time.Millisecond}
)

// These are the signs that a gateway had in an upgrade. Its clients send again all that they had in flight.
// The new leader answers for those that are certified, and only then says that it is catching up.
func TestANewGatewaysFirstAnswersAreNotItsUsualLoad(t *testing.T) {
	const ms = time.Millisecond
	for _, firstAnswers := range []int{0, 1000, 20_000, 60_000} {
		o := observer{Controller: newController()}
		refused := o.play(
			spell{outage, 0, 0, 0, 300 * ms},
			spell{outage, 60_000, 0, 0, 400 * ms},
			spell{admission.Signs{}, 15_000, 0, firstAnswers, 150 * ms},
			spell{struggling, 15_000, 0, 1000, 1500 * ms},
			spell{outage, 15_000, 0, 30_000, 20 * time.Second},
			spell{admission.Signs{}, 15_000, 0, 30_000, 3 * time.Second},
		)
		if refused > 0 {
			t.Errorf("with %d answers a second at first, it refused %d", firstAnswers, refused)
		}
	}
}

func TestAGatewayThatStartsInASurgeDoesNotTakeItAsUsual(t *testing.T) {
	o, over := observer{Controller: newController()}, spell{queued, 20_000, 0, 10_000, 8 * time.Second}
	if o.play(spell{outage, 20_000, 0, 0, 300 * time.Millisecond}, over); o.Rate() > 10_100 {
		t.Errorf("the rate is %.0f, and 10,000 a second finish", o.Rate())
	}
}

func TestAGatewayPresumesNoMoreThanItsCoresCanDo(t *testing.T) {
	const capacity = 20_000
	o, full := observer{Controller: newController()}, admission.Signs{Backlog: true, Processor: 4 * 50 * time.Millisecond}
	flood := spell{full, 10 * capacity, 0, capacity, 10 * time.Second}
	o.play(flood, flood)
	if admitted := 100*capacity - o.play(flood); admitted > 20*capacity {
		t.Errorf("in 10 s it admitted %d, and finishes %d a second", admitted, capacity)
	}
}

// A lost gateway's clients come with all that they had in flight, just before the shards miss a round.
func TestALostSitesClientsAreNoSurge(t *testing.T) {
	const ms = time.Millisecond
	o := observer{Controller: newController()}
	refused := o.play(usual, usual,
		spell{admission.Signs{}, 40_000, 0, 0, 150 * ms},
		spell{struggling, 11_000, 0, 0, 2 * time.Second},
		spell{outage, 11_000, 0, 20_000, 10 * time.Second},
	)
	if refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

// If the limit lasted for as long as it refused anything, it would keep itself in place.
func TestTheLimitOnAnOutagesCrowdEndsOnceNothingIsLate(t *testing.T) {
	o, twice := observer{Controller: newController()}, spell{outage, 16_000, 0, 40_000, 2 * time.Second}
	o.play(usual, spell{outage, 8000, 0, 0, time.Second})
	if o.play(spell{struggling, 40_000, 0, 40_000, 2 * time.Second}) == 0 {
		t.Fatal("the crowd was not limited")
	}
	if o.play(twice); o.play(twice) > 0 {
		t.Errorf("2 s after the shards caught up, the rate is %.0f", o.Rate())
	}
}

func TestAStreamMayBeOwedAnOutagesProofs(t *testing.T) {
	for _, c := range []struct {
		signs  admission.Signs
		unsent time.Duration
		want   admission.Verdict
	}{
		{admission.Signs{}, 3 * time.Second, admission.Busy},
		{outage, 3 * time.Second, admission.Admitted},
		{outage, 6 * time.Second, admission.Busy},
	} {
		o := observer{Controller: newController()}
		o.play(usual, spell{c.signs, 8000, 0, 0, time.Second})
		r := admission.Request{From: &o.caller, States: 1, Connection: admission.Connection{Unsent: c.unsent}}
		if _, verdict := o.Admit(o.now, r, noPass); verdict != c.want {
			t.Errorf("%+v: the verdict is %v", c, verdict)
		}
	}
}

func TestAPresumptionEndsOnceTheLoadIsCarried(t *testing.T) {
	o := observer{Controller: newController()}
	o.play(spell{outage, 8000, 0, 0, time.Second}, spell{outage, 8000, 0, 12_000, 4 * time.Second})
	if admitted := 200_000 - o.play(spell{struggling, 40_000, 0, 40_000, 5 * time.Second}); admitted > 100_000 {
		t.Errorf("of a flood of 200,000, it admitted %d", admitted)
	}
}

func TestTheBacklogOfAPauseGoesBeforeItsCrowd(t *testing.T) {
	const second = time.Second
	for _, paused := range []bool{false, true} {
		o := observer{Controller: newController()}
		o.play(usual, spell{outage, 8000, 0, 0, 5 * second}, spell{admission.Signs{Backlog: true, Paused: paused}, 0, 0, 0, second})
		o.play(spell{struggling, 40_000, 0, 0, second})
		behind := 40_000 - o.play(spell{struggling, 40_000, 0, 0, second})
		o.play(spell{struggling, 40_000, 0, 80_000, 2 * second})
		later := 40_000 - o.play(spell{struggling, 40_000, 0, 80_000, second})
		if paused && (behind > 2000 || later < 40_000) || !paused && (behind < 8000 || later > 16_000) {
			t.Errorf("paused: %v; in a second it admitted %d behind the backlog, and %d once that had gone", paused, behind, later)
		}
	}
}
