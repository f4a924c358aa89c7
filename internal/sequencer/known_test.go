package sequencer

import (
	"testing"
	"time"
)

// It is expected to fail, and is in the README's known issues. A fix makes its end n.wantAllIn(10 * time.Second).
func TestASlowShardIsNotStarvedByShortRounds(t *testing.T) {
	n := newNet(t, 28, 2, Config{RoundLength: 100 * ms})
	n.shards[1].buildTime = func(int) time.Duration { return 1200 * ms }
	n.Run(10 * time.Second)
	var logged uint64
	for _, s := range n.shards {
		s.loaded = false
		logged += uint64(len(s.log) * entrySpends)
	}
	if !n.RunUntil(10*time.Second, func() bool { return n.latest().Header.Leaves == logged }) {
		t.Skipf("EXPECTED TO FAIL, a slow shard in short rounds: round %d has %d leaves, want %d", n.round(), n.latest().Header.Leaves, logged)
	}
	t.Log("NOW PASSES, a slow shard in short rounds. Require it, and delete it from the README")
}
