package flow

import (
	"slices"
	"testing"
	"time"
)

func TestALeaderWhoseRoundsHaveFallenIsNotSaturatedThoughItRefuses(t *testing.T) {
	for lately, want := range map[int]bool{20_000: true, 11_000: false} {
		g := afterRounds(slices.Concat(slices.Repeat([]int{20_000}, 10), slices.Repeat([]int{lately}, 5))...)
		c := NewController(Limits{}, time.Second, g, start)
		c.Land(c.Launch(lately, start), start)
		if flood(c, start); c.Saturated(start) != want {
			t.Errorf("with rounds of %d after 20,000, saturated is %v", lately, !want)
		}
	}
}

func TestANewLeaderHasSomeSecondsBeforeItFallsShort(t *testing.T) {
	c := NewController(Limits{}, time.Second, afterRounds(10_000, 10_000, 10_000), start)
	offer(c, Load{}, 10_000, 1, start, start+2*time.Second)
	if early, later := c.FallsShort(start+2*time.Second), c.FallsShort(start+settlesIn+ms); early || !later {
		t.Fatalf("with nothing attested it falls short after 2 s: %v, and later: %v", early, later)
	}
}
