package check

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
)

func TestSignaturesThatAStepWaitsForGoBeforeAnotherShards(t *testing.T) {
	for turn := range 2 {
		r := newRig(t, Config{})
		c := r.subject()
		c.running = c.cfg.Workers // all are busy
		r.deliver(r.slice(0, r.entry(0, 1, sigcheck.Batch)))
		r.send(roster.AggregatorName(1, 0), r.entry(1, 1, sigcheck.Batch))
		c.running, c.turn = c.running-1, turn
		if c.pump(); c.find(0).queued != 0 || c.find(1).queued == 0 {
			t.Errorf("after shard %d's turn, %d awaited spends are queued, and %d others", turn, c.find(0).queued, c.find(1).queued)
		}
	}
}
