package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

func TestAShardThatAwaitsARestartHasNoOfferTaken(t *testing.T) {
	n := newNet(t, 1, 2, Config{})
	n.wantRounds(3, 5*time.Second)
	n.untilClosed() // the round before is sealed
	n.Roster = n.Roster.Next()
	restart := roster.Restart{Shard: 1, Replaces: 5, At: proof.Position{Term: 9, Index: 1000}}
	n.Roster.SetRestart(restart)
	before := n.latest()
	span, _ := before.Cut.Of(1)

	silence := fence.Silence(n.Network.RoundLength) // the stand-in shard goes on offering, and never marks
	n.RunUntil(2*silence, func() bool { return !restart.Awaits(n.latest().Cut) })
	now, _ := n.latest().Cut.Of(1)
	if now.Position != restart.At || n.Elapsed() < silence || !n.latest().AddsNothing(before.Block, span.First, span.Last) {
		t.Fatalf("at %v the shard is at %+v, or its roots have changed", n.Elapsed(), now)
	}
	if !n.includes(n.round()-1, 0) {
		t.Error("the other shard was held up")
	}
}
