package promises

import "testing"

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
