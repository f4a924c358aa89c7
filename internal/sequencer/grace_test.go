package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestARoundWaitsALittleLongerOnlyForAShardThatIsUsuallyInTime(t *testing.T) {
	n := newNet(t, 21, 2, Config{})
	n.wantRounds(mostCredit+1, 20*time.Second)
	first := n.round() + 1
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Offer); ok && m.Final && p.From == n.shards[1].node {
			p.Delay = 150 * ms
		}
	}
	n.wantRounds(8, 9*time.Second)
	moved := func(round uint64) uint64 { return n.rounds[round].Cut[1].Index - n.rounds[round-1].Cut[1].Index }
	if moved(first) < 2 || n.wait(first) > 255*ms {
		t.Errorf("the first round that it was late for took %v, and %d of its entries", n.wait(first), moved(first))
	}
	for round := first + mostCredit/lateCost; round <= n.round(); round++ {
		if n.wait(round) > 130*ms {
			t.Errorf("after %d late rounds, one still took %v", round-first, n.wait(round))
		}
	}
}
