package client

import (
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

func TestAnUnprovenExpiryIsRecentAndOfTheStatesShard(t *testing.T) {
	s := newStory()
	const century = 100 * 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		shard  uint32
		maxAge time.Duration
		told   bool
	}{
		"recent":        {0, century, true},
		"too old":       {0, -century, false},
		"no such shard": {999, century, false},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			client := s.client(t, &pb.Answer{
				Outcome: pb.Outcome_OUTCOME_EXPIRED, Checkpoint: s.Rounds[1].Checkpoint().Append(nil),
				Acceptance: &pb.Acceptance{Shard: c.shard, Index: 5, Deadline: 1}, Failure: &pb.Failure{Cut: pb.EncodeCut(s.Rounds[1].Cut)},
			})
			client.options.MaxAge = c.maxAge
			if r, _ := client.Spend(t.Context(), s.mine); r.Outcome != Unknown || r.Unproven != c.told {
				t.Fatalf("got %v: %s", r.Outcome, r.Reason)
			}
		})
	}
}

// The story's rival is certified in round 2. A new client has seen no round, so only proofs can protect it.
func TestACertifiedSpendIsNeverCalledExpired(t *testing.T) {
	s := newStory()
	for name, lie := range map[string]*pb.Answer{
		"a made-up place in the log": {
			Outcome: pb.Outcome_OUTCOME_EXPIRED, Checkpoint: s.Rounds[2].Checkpoint().Append(nil),
			Acceptance: &pb.Acceptance{Index: 1 << 60, Deadline: 1}, Failure: &pb.Failure{Cut: pb.EncodeCut(s.Rounds[2].Cut)},
		},
		"the round before it was certified": s.answer(pb.Outcome_OUTCOME_EXPIRED, 1, s.rival),
	} {
		synctest.Test(t, func(t *testing.T) { // a bubble would take this long a sleep for a hang
			time.Sleep(time.Until(time.UnixMilli(s.Rounds[2].Header.Time)))
			c := s.client(t, lie, s.answer(pb.Outcome_OUTCOME_CERTIFIED, 2, s.rival))
			first, _ := c.Spend(t.Context(), s.rival)
			again, _ := c.Spend(t.Context(), s.rival)
			if first.Outcome != Unknown || !first.Unproven || again.Outcome != Certified {
				t.Errorf("%s: the spend was %v, and then %v", name, first.Outcome, again.Outcome)
			}
		})
	}
}

func TestAnExpiryIsNotBeforeTheDeadlineOfAnEarlierCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStory()
		accepted := &pb.Answer{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Acceptance: &pb.Acceptance{Index: 1, Deadline: 10}}
		c := s.client(t, accepted, s.answer(pb.Outcome_OUTCOME_EXPIRED, 1, s.rival))
		first, _ := c.Submit(t.Context(), s.rival)
		c.route.Move(c.route.Current(), 1)
		if again, _ := c.Spend(t.Context(), s.rival); first.Outcome != Accepted || again.Outcome != Unknown {
			t.Errorf("the spend was %v, and then %v as of round %d", first.Outcome, again.Outcome, again.AsOfRound)
		}
	})
}

func TestAMadeUpDeadlineDoesNotHideThatASpendIsDead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStory()
		spend, err := proof.Sign(s.Network.ID, chaintest.Key("owner"), proof.Hash{1}, proof.Hash{1}, 1)
		if err != nil {
			t.Fatal(err)
		}
		accepted := &pb.Answer{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Acceptance: &pb.Acceptance{Index: 1, Deadline: 1 << 60}}
		c := s.client(t, accepted, s.answer(pb.Outcome_OUTCOME_EXPIRED, 1, s.mine))
		first, _ := c.SubmitSigned(t.Context(), spend)
		c.route.Move(c.route.Current(), 1)
		if again, _ := c.SpendSigned(t.Context(), spend); first.Outcome != Accepted || !again.Dead {
			t.Errorf("the spend was %v, and then %v: %s", first.Outcome, again.Outcome, again.Reason)
		}
	})
}

// The gateway shows the state unspent in round 1, which is the newest, and may have the spend certified in round 2.
func TestAnExpiryTakesSixRoundsAndAConfirmationWhateverTheClockSays(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		dated, takes time.Duration // from the request's start, by the device's clock
		confirmed    bool
		want         Outcome
	}{
		"a true deadline":            {9 * second, 10 * second, true, Expired},
		"the earliest true deadline": {6 * second, 6 * second, true, Expired},
		"a made-up deadline":         {9 * second, 5 * second, true, Unknown},
		"no confirmation":            {9 * second, 10 * second, false, Unknown},
		"a clock that is ahead":      {-time.Hour, 10 * second, true, Expired},
		"a clock that is behind":     {time.Hour, 10 * second, true, Expired},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStory()
			if s.spendTakes = c.takes; c.confirmed {
				s.confirm = confirmedBy(s.Keys, s.Rounds[1].Header)
			}
			time.Sleep(time.Until(time.UnixMilli(s.Rounds[1].Header.Time).Add(-c.dated)))
			client := s.client(t, s.answer(pb.Outcome_OUTCOME_EXPIRED, 1, s.mine))
			client.options.MaxAge, client.options.Timeout = 30*second, 15*second // an age stands in for no expiry's confirmation
			if r, _ := client.Spend(t.Context(), s.mine); r.Outcome != c.want || r.Unproven != (c.want == Unknown) {
				t.Errorf("%s: the spend is %v: %s", name, r.Outcome, r.Reason)
			}
		})
	}
}

// Round 2 has certified the spend. The device's clock says that round 1 is still 9 s away.
func TestASlowClockIsNotToldExpiredOfACertifiedSpend(t *testing.T) {
	for name, confirm := range newStory().falseConfirmations() {
		synctest.Test(t, func(t *testing.T) {
			s := newStory()
			s.spendTakes, s.confirm = 10*time.Second, confirm
			time.Sleep(time.Until(time.UnixMilli(s.Rounds[1].Header.Time).Add(-9 * time.Second)))
			lie := s.answer(pb.Outcome_OUTCOME_EXPIRED, 1, s.rival)
			for want, answers := range map[Outcome][]*pb.Answer{Unknown: {lie}, Certified: {lie, s.answer(pb.Outcome_OUTCOME_SPENT, 2, s.rival)}} {
				client := s.client(t, answers...)
				client.options.MaxAge, client.options.Timeout = 0, 15*time.Second
				if r, _ := client.Spend(t.Context(), s.rival); r.Outcome != want {
					t.Errorf("with %s, the spend is %v: %s", name, r.Outcome, r.Reason)
				}
			}
		})
	}
}
