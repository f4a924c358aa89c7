package fair_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/fair"
)

// Three callers offer 1,000, 3,000 and 16,000.
func TestACutIsExactAndTakesTheTallestColumnsFirst(t *testing.T) {
	offered := [3]int{1000, 3000, 16_000}
	for share, want := range map[float64][3]float64{0: {1000, 3000, 16_000}, 0.5: {1000, 3000, 6000}, 0.75: {1000, 2000, 2000}, 1: {}} {
		var crowd fair.Crowd
		var kept [3]float64
		random := rand.New(rand.NewPCG(1, 2))
		for now := time.Duration(0); now < time.Second; now += time.Millisecond {
			for caller, count := range offered {
				for range count / 1000 {
					level := fair.LevelOf(random.Float64() * float64(count) / 20_000)
					crowd.Add(now, level, 1)
					kept[caller] += 1 - crowd.Cut(level, share)
				}
			}
		}
		for caller := range kept {
			if math.Abs(kept[caller]-want[caller]) > 0.05*want[caller] {
				t.Errorf("a cut of %v leaves %.0f, want %v", share, kept, want)
			}
		}
	}
}

func TestACrowdForgetsAFloodThatHasEnded(t *testing.T) {
	var crowd fair.Crowd
	crowd.Add(0, fair.LevelOf(1e12), 1000)
	crowd.Add(5*time.Second, fair.LevelOf(0), 1)
	if above, _ := crowd.Shares(fair.LevelOf(0)); above > 0.01 {
		t.Fatalf("it is still %v of the crowd", above)
	}
}
