package client

import (
	"flag"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/puppet"
)

var open = flag.Bool("open", false, "also run the tests of the known issues, which are expected to fail")

func skipUnlessOpen(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
}

// Round 2 has certified the spend. The device's clock says that round 1 is still 9 s away.
func TestOpenASlowClockIsNotToldExpiredOfACertifiedSpend(t *testing.T) {
	skipUnlessOpen(t)
	synctest.Test(t, func(t *testing.T) {
		s := newStory()
		s.spendTakes = 10 * time.Second
		time.Sleep(time.Until(time.UnixMilli(s.Rounds[1].Header.Time).Add(-9 * time.Second)))
		client := s.client(t, s.answer(pb.Outcome_OUTCOME_EXPIRED, 1, s.rival))
		client.options.Timeout = 15 * time.Second
		if r, _ := client.Spend(t.Context(), s.rival); r.Outcome == Expired {
			t.Error("the spend is expired")
		}
	})
}

// Round 2 certified the spend 20 s ago, and the gateway answers from round 1.
func TestOpenALiarCannotCallASpentStateUnspent(t *testing.T) {
	skipUnlessOpen(t)
	synctest.Test(t, func(t *testing.T) {
		s := newStory()
		time.Sleep(time.Until(time.UnixMilli(s.Rounds[2].Header.Time).Add(20 * time.Second)))
		client := s.client(t, s.answer(pb.Outcome_OUTCOME_PROOF, 1, s.rival))
		client.options.MaxAge = 0 // the default
		if r, _ := client.Lookup(t.Context(), s.rival.StateID(), 0); r.Outcome == Unspent {
			t.Error("the state is unspent")
		}
	})
}

func TestOpenAProofWithFiveVotesOutlastsOneReplacement(t *testing.T) {
	skipUnlessOpen(t)
	history := puppet.NewHistory("bob").Wait(1).Replace(1)
	five := history.Rounds[1].Checkpoint()
	if _, err := proof.NewVerifier(history.Network).Verify(five); err != nil {
		t.Errorf("with %d votes: %v", len(five.Votes), err)
	}
}
