package node

import (
	"testing"
	"time"
)

func TestThreadsComeAtOnceAndGoOnlyAfterSeveralRounds(t *testing.T) {
	box := gearbox{round: time.Second}
	for _, step := range []struct {
		what     string
		periods  int
		neededMs int
		want     int
	}{
		{"idle", 1, 2, 1},
		{"a burst", 1, 40, 4},
		{"a whole core", 1, 120, allThreads},
		{"between late rounds", 32, 2, allThreads},
		{"a moderate load", 40, 80, 4},
		{"idle again", 40, 2, 1},
	} {
		var threads int
		for range step.periods {
			threads = box.shift(time.Duration(step.neededMs) * time.Millisecond)
		}
		if threads != step.want {
			t.Errorf("%s: %d threads, want %d", step.what, threads, step.want)
		}
	}
}

func TestALightNodeHasThreadsForEachCloseAndFewBetween(t *testing.T) {
	const periods, learnt = 200, 40
	for round, most := range map[time.Duration]int{time.Second: 40, 2 * time.Second: 20, 1300 * time.Millisecond: 64, 500 * time.Millisecond: 80} {
		box, threads, several := gearbox{round: round}, 1, 0
		for period := range periods {
			needed, began := 5*time.Millisecond, time.Duration(period)*threadsEvery
			if closes := (began+threadsEvery)/round > began/round; closes {
				if needed = 40 * time.Millisecond; threads == 1 && period >= learnt {
					t.Errorf("a round of %v closed on one thread, in period %d", round, period)
				}
			}
			if threads = box.shift(needed); threads > 1 && period >= learnt {
				several++
			}
		}
		if several > most {
			t.Errorf("rounds of %v had several threads in %d periods, want at most %d", round, several, most)
		}
	}
}
