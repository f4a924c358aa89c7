package node

import (
	"testing"
	"time"
)

func TestThreadsComeAtOnceAndGoOnlyAfterSeveralRounds(t *testing.T) {
	var box gearbox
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
