package client

import (
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/client/internal/carrier"
	"keelstone.example/keelstone/internal/client/machine"
)

// lapsedSpend is a stream's spend with a try at each of two gateways, of which the first has shown it absent at its deadline.
// Its links have no connection, so the test gives the answers.
type lapsedSpend struct {
	*story
	t        *testing.T
	stream   *Stream
	outcomes []Outcome
}

func newLapsedSpend(t *testing.T) *lapsedSpend {
	l := &lapsedSpend{story: newStory(), t: t}
	c := l.client(t, &pb.Answer{}, &pb.Answer{})
	c.options.Timeout = time.Minute
	s := c.newStream(StreamOptions{OnResult: func(r *Result) { l.outcomes = append(l.outcomes, r.Outcome) }})
	t.Cleanup(s.stop)
	l.stream = s
	for turn := range s.links {
		s.links[turn] = &link{
			stream: s, turn: turn, gateway: s.route.gateway(turn), up: true, redialAt: machine.Never,
			pulse: carrier.NewPulse(func() {}, &s.caution),
		}
	}
	if err := s.Spend(0, &l.rival); err != nil {
		t.Fatal(err)
	}
	l.hear(0, 1, &pb.Answer{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Acceptance: &pb.Acceptance{Index: 5, Deadline: 1}})
	s.links[0].tell(func() {}, func(*slot, *streamTry) machine.Event { return machine.Event{Kind: machine.Silent} })
	time.Sleep(10 * time.Second)
	l.hear(0, 1, l.answer(pb.Outcome_OUTCOME_EXPIRED, 1, l.rival))
	if p := s.slots[0]; !p.Lapsed() || p.Confirming() {
		t.Fatal("the spend is not waiting for its second try")
	}
	return l
}

func (l *lapsedSpend) round(n int) *round {
	c := l.stream.client
	r, err := c.takeRound(l.t.Context(), l.stream.links[0].gateway, c.contactNow(), l.Rounds[n].Checkpoint().Append(nil))
	if err != nil {
		l.t.Fatal(err)
	}
	return r
}

// hear answers a try as of a round.
func (l *lapsedSpend) hear(try, round int, a *pb.Answer) {
	to := l.stream.slots[0].tries[try]
	answer := &pb.StreamAnswer{Tag: to.wireTag, Outcome: a.Outcome, Proof: a.Proof, Acceptance: a.Acceptance, Failure: a.Failure}
	if err := l.stream.take(to.link, answer, evidence{round: l.round(round)}); err != nil {
		l.t.Fatal(err)
	}
}

func TestAStreamGoesOnWhenALapsedSpendsOtherTryEndsUnproven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLapsedSpend(t)
		l.hear(1, 1, &pb.Answer{Outcome: pb.Outcome_OUTCOME_EXPIRED, Failure: &pb.Failure{Cut: pb.EncodeCut(l.Rounds[1].Cut)}})
		if len(l.outcomes) != 0 || !l.stream.slots[0].Confirming() {
			t.Fatalf("the spend ended as %v, with no lookup to confirm its expiry", l.outcomes)
		}
	})
}

func TestAnExpiryFoundInTheRoundsDoesNotReplaceALapsedSpendsProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLapsedSpend(t)
		l.stream.slots[0].suspected = true // as after a third try's refusal
		l.stream.endExpired(l.round(1), pb.EncodeCut(l.Rounds[1].Cut))
		l.hear(1, 2, l.answer(pb.Outcome_OUTCOME_CERTIFIED, 2, l.rival))
		if len(l.outcomes) != 1 || l.outcomes[0] != Certified {
			t.Fatalf("the spend ended as %v", l.outcomes)
		}
	})
}
