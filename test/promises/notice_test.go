package promises

import (
	"testing"
	"time"
)

// Rounds that catch up close as soon as the fourth before them is certified, which leaves a client no time at all.
func TestAnExpiryHasThreeRoundsOfTimeThoughRoundsCatchUp(t *testing.T) {
	for ended, late := range map[float64]bool{14.5: false, 17.3: false, 17.5: true} {
		s := honestStory()
		s.editHeader = func(h *header) {
			if h.Round > 14 && h.Round <= 18 {
				h.Time = startMs + 14_000 + 100*int64(h.Round-14)
			}
		}
		s.requests["expired"].ended = ended
		if r := s.judge(t, true); (r.Broken[Unanswered] > 0) != late {
			t.Errorf("an expiry at %v s: %v", ended, r)
		}
	}
}

// The spend was accepted with deadline 14, and is certified in round 15.
func TestALateBindingStandsOnlyAfterALossAndAnExpiryThatWasToldInTime(t *testing.T) {
	for name, c := range map[string]struct {
		lost, told bool
		ended      float64
		unanswered bool
	}{
		"its client heard of the expiry": {true, true, 15.1, false},
		"it never did":                   {true, false, 15.1, true},
		"the binding comes late":         {true, true, 16.5, true},
		"no log was lost":                {false, true, 15.1, true},
	} {
		s := honestStory()
		s.requests["poll"] = &exchange{id: s.requests["first"].spend.stateID(), sent: 14.05, ended: 14.1, outcome: spent, asOf: 14}
		certifiedIn("expired", 15)(s)
		s.requests["expired"].ended, s.requests["expired"].says = c.ended, object{"revived": c.told}
		if c.lost {
			s.options.Losses = []Loss{{1, time.UnixMilli(startMs + 4300)}}
		}
		if r := s.judge(t, true); (r.Broken[Unanswered] > 0) != c.unanswered || r.Clean() == c.unanswered {
			t.Errorf("%s: %v", name, r)
		}
	}
}
