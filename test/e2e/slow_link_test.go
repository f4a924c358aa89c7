package e2e

import (
	"testing"
	"time"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/simhost"
)

func TestASplitEndsThoughItsThreeNewReplicasShareTwoMegabits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const bitsPerSecond, copied = 2_000_000, 3 * 2_000_000 / 32 * proof.LeafSize
		const linkNeeds = 8 * copied * time.Second / bitsPerSecond
		n := start(t, "--leaves", "2000000")
		n.Patience = 3 * linkNeeds
		simhost.Narrow("aggregator-1-", bitsPerSecond)
		began := time.Now()
		n.change("split", "--shard", "0", "--at", "248").is("shard", 1)
		t.Logf("it took %v, and the leaves alone need %v", time.Since(began), linkNeeds)
	})
}
