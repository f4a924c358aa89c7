package bench

import (
	"testing"
	"time"

	"keelstone.example/keelstone/client"
)

func TestUnrulyClientsPileOnDuringAStall(t *testing.T) {
	c := Config{Rate: 600, Duration: 20 * time.Second, Connections: 8, Unruly: 0.5}
	calm := newFake().run(t, c, maxInFlight, 0).Summary()
	if calm.Unruly["retry"].Offered+calm.Unruly["hang-up"].Offered != 0 || calm.Wrong != 0 {
		t.Errorf("with nothing overdue:\n%v", calm)
	}

	f := newFake()
	f.stall = func(now time.Duration) bool { return now > 10*time.Second && now < 16*time.Second }
	f.phase = 500 * time.Millisecond
	s := f.run(t, c, maxInFlight, 0).Summary()
	if s.Wrong != 0 || s.Certified != 12_000 || len(f.leaves) != 13_000 {
		t.Fatalf("%d leaves after\n%v", len(f.leaves), s)
	}
	// No round comes from 9.5 s to 16.5 s, and each habit has 100 spends a second.
	retries, polls, hangUps := s.Unruly["retry"], s.Unruly["poll"], s.Unruly["hang-up"]
	near(t, "retries", retries.Certified+retries.Conflicts, 50+150+250+350+450, 0.15)
	near(t, "polls", polls.Unspent, 12*50+(50+150+250+350+450+550+650), 0.15)
	near(t, "hang-ups", hangUps.Unknown, 50+150+250+350+450, 0.15)
	if opened := len(f.connections) - c.Connections; opened < 5 || opened > 5*maxHangUps {
		t.Errorf("%d connections were opened to hang up on", opened)
	}
}

func TestRefusedSpendsAreRetriedAndStillCountAsRefused(t *testing.T) {
	f := newFake()
	f.phase = 500 * time.Millisecond
	f.tamper = func(r *client.Result) {
		if time.Since(f.start) < 2*time.Second {
			*r = client.Result{Tag: r.Tag, Outcome: client.Refused, Refusal: client.Overloaded}
		}
	}
	s := f.run(t, Config{Rate: 300, Duration: 6 * time.Second, Unruly: 1, UnrulyHabits: []string{"retry"}}, maxInFlight, 0).Summary()
	near(t, "refused", s.Seconds[0].Refused, 300, 0.2)
	near(t, "certified by a retry", s.Unruly["retry"].Certified, float64(s.Refused), 0.05)
	var proofs uint64
	for _, second := range s.Seconds {
		proofs += second.RetryProofs
	}
	near(t, "their proofs", proofs, float64(s.Refused), 0.05)
	if len(s.Unruly) != 1 || s.P99 != nil {
		t.Errorf("got\n%v", s)
	}
}

func TestAPollsAnswerIsChecked(t *testing.T) {
	f := newFake()
	f.phase = 500 * time.Millisecond
	f.tamper = func(r *client.Result) {
		if r.Outcome == client.Unspent {
			r.AsOfRound++ // the round that will bind a polled state
		}
	}
	s := f.run(t, Config{Rate: 200, Duration: 5 * time.Second, Unruly: 1, UnrulyHabits: []string{"poll"}}, maxInFlight, 0).Summary()
	if polls := s.Unruly["poll"].Offered; polls == 0 || s.Wrong < polls {
		t.Errorf("got\n%v", s)
	}
}
