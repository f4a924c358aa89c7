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

// Three certifiers start again, and must listen for the whole silence anew. Rounds go on meanwhile.
func TestARestartWaitsUntilFiveHonourIt(t *testing.T) {
	n := newNet(t, 1, 2, Config{})
	n.wantRounds(3, 5*time.Second)
	n.Isolate(n.shards[1].env.Name)
	n.Roster = n.Roster.Next()
	restart := roster.Restart{Shard: 1, Replaces: 5, At: proof.Position{Term: 9, Index: 1000}}
	n.Roster.SetRestart(restart)
	silence := fence.Silence(n.Network.RoundLength)
	n.Run(silence / 2)
	for seat := proof.Quorum - 1; seat < proof.CommitteeSize; seat++ {
		n.certifier(seat).Restart()
		n.wantRounds(1, 5*time.Second)
	}

	for n.Elapsed() < silence*3/2 {
		n.wantRounds(1, 2*n.Network.RoundLength)
	}
	if !restart.Awaits(n.latest().Cut) {
		t.Fatal("the shard was restarted on the word of four")
	}
	if !n.RunUntil(silence, func() bool { return !restart.Awaits(n.latest().Cut) }) {
		t.Fatal("the shard was not restarted once five honoured that")
	}
}
