package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// Its marks and claims are lost for longer than a dead shard is waited for, as in a slow election.
func TestShortRoundsWaitForAShardWhoseReplicasAreHeard(t *testing.T) {
	t.Parallel()
	n := newNetworkOf(t, simloop.Options{Shards: 2, Replicas: 3, RoundLength: 250 * time.Millisecond})
	n.Hook = loseShardOnes[wire.SlicePart]
	spends := n.submit(n.freshIn(1, 5)...)
	n.await("they are marked", spends, marked)
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.SlicePart, *fence.Note, *fence.Ask:
			p.Drop = inShardOne(p.From)
		}
	}
	n.Run(4 * time.Second)
	if n.round >= spends[0].markedFor {
		t.Fatalf("round %d was certified without spends that are due in round %d", n.round, spends[0].markedFor)
	}
}
