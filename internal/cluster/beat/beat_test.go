package beat

import (
	"slices"
	"testing"
	"time"
)

// beatsOf returns how long before its cut-off each beat of a round is.
func beatsOf(g Grid, cutOff time.Duration) (early []time.Duration) {
	for at := cutOff - g.Round; at < cutOff; {
		at, _ = g.Next(at)
		early = append(early, cutOff-at)
	}
	return early
}

func TestASecondHasNineBeatsWhicheverCutOffIsKnown(t *testing.T) {
	const ms = time.Millisecond
	want := []time.Duration{800 * ms, 600 * ms, 400 * ms, 200 * ms, 100 * ms, 50 * ms, 25 * ms, 25 * ms / 2, 0}
	for _, known := range []time.Duration{-700 * ms, 300 * ms, 5300 * ms, time.Hour + 300*ms} {
		if got := beatsOf(Grid{CutOff: known, Round: time.Second}, 5300*ms); !slices.Equal(got, want) {
			t.Errorf("from a cut-off at %v: %v", known, got)
		}
	}
}

func TestGapsAreShortForAnyLengthOfRound(t *testing.T) {
	for _, round := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 333 * time.Millisecond, time.Minute} {
		before := round
		for _, early := range beatsOf(Grid{Round: round}, 3*round) {
			if gap := before - early; gap <= 0 || gap > min(max(early, lastGap), round/minBeats, LongestGap) {
				t.Errorf("in rounds of %v, a gap of %v ends %v before the cut-off", round, gap, early)
			}
			before = early
		}
		if before != 0 {
			t.Errorf("rounds of %v have no beat at the cut-off", round)
		}
	}
}
