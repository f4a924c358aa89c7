package changes

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
)

func TestACancellationCountsRoundsOnlyFromOneThatFiveCertifiersGave(t *testing.T) {
	// surveyAt is a survey in which so many certifiers have the roster, and run at a round.
	surveyAt := func(round uint64, running int) *operator.Survey {
		s := &operator.Survey{Current: map[string]bool{}}
		s.Latest.Header.Round = round
		for seat := range running {
			s.Running, s.Current[roster.CertifierName(seat)] = append(s.Running, roster.CertifierName(seat)), true
		}
		return s
	}
	ruledOut := flightsPassed()
	for _, s := range []*operator.Survey{surveyAt(0, 0), surveyAt(0, 0), surveyAt(90, 4), surveyAt(100, 5), surveyAt(103, 5)} {
		if ruledOut(s) {
			t.Fatalf("a handover is ruled out at round %d, and rounds stopped at 100", s.Latest.Header.Round)
		}
	}
	if !ruledOut(surveyAt(104, 5)) {
		t.Fatal("a handover is not ruled out past the rounds that were in flight")
	}
}
