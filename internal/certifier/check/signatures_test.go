package check

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
)

func TestSpendsAreCheckedOnceAllShardsTogetherHaveABatch(t *testing.T) {
	r := newRig(t, Config{})
	r.Run(tickEvery / 10) // past one, which would flush them
	for shard, want := range []int{sigcheck.Batch / 2, 0} {
		r.Node(roster.AggregatorName(uint16(shard), 0)).Env.Send(subject, r.entry(uint16(shard), 1, sigcheck.Batch/2))
		if r.Run(time.Millisecond); r.subject().find(0).queued != want {
			t.Fatalf("after shard %d's entry, %d of the first wait, want %d", shard, r.subject().find(0).queued, want)
		}
	}
}
