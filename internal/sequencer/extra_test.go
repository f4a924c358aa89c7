package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestANewLeaderGetsOneExtraRoundOffTheGrid(t *testing.T) {
	n := newNet(t, 1, 2, Config{})
	n.shards[1].loaded = true
	n.wantRounds(3, 4*time.Second)
	n.hook = func(p *simloop.Packet) {
		if o, ok := p.Message.(*wire.Offer); ok {
			first := *o
			first.NewLeader = true
			p.Message = &first
		}
	}
	n.wantRounds(1, 2*time.Second)
	first, grid := n.round(), n.closed[n.round()]

	n.wantRounds(1, extraNotice+50*ms)
	n.wantRounds(1, time.Second)
	if late := n.closed[n.round()] - grid - time.Second; late.Abs() > 5*ms {
		t.Fatalf("the grid has moved by %v", late)
	}

	// However often the lead moves, ten rounds take at least nine seconds.
	n.Run(grid + 9*time.Second - 100*ms - n.Elapsed())
	if got := n.round() - first; got != 9 {
		t.Fatalf("%d rounds were certified in just under nine seconds", got)
	}
}
