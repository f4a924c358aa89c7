package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/test/known"
)

func TestOpenARestartDoesNotPutOffADeadShardsLastDeadline(t *testing.T) {
	known.Skip(t)
	r := newRig(t, Config{})
	r.send(shard1, r.dueNote(1))
	r.wantExtent(wire.Extent{Index: 1, LastDue: 1})
	r.Node(subject).Restart()
	r.wantExtent(wire.Extent{Index: 1, LastDue: 1})
}

func TestOpenTwoPeersCannotMakeAStartingCertifierWaitForADeadShard(t *testing.T) {
	r := newRig(t, Config{})
	idle := shardtest.Note(r.World, fence.SignClaim(r.Network.ID, r.Keys[sequencer], 0, 1, 0, 0), 1)
	idle.KnowsDues = true
	loop.Broadcast(r.Node(shard1).Env, r.Roster.Certifiers(), r.dueNote(1))
	r.Run(10 * time.Second)
	loop.Broadcast(r.Node(shard1).Env, r.Roster.Certifiers()[1:3], r.dueNote(1)) // so that these say what liars would
	loop.Broadcast(r.Node(sequencer).Env, r.Roster.Certifiers()[1:], idle)
	r.Run(beat)
	r.Node(subject).Kill()
	r.Node(subject).Restart()
	r.Run(300 * time.Millisecond)
	r.send(sequencer, idle)
	held := r.heldFor(time.Minute, func() {})
	known.Check(t, held == 0, "it held the rounds for %v", held)
}

func TestOpenASeatBecomesIntactThoughTwoReplicasClaimedADeadShardsLastTerm(t *testing.T) {
	r := newRig(t, Config{})
	const rival = "aggregator-1-1"
	loop.Broadcast(r.Node(shard1).Env, r.Roster.Certifiers()[:4], &fence.Ask{Claim: r.claimOf(shard1, 1, 0)})
	loop.Broadcast(r.Node(rival).Env, r.Roster.Certifiers()[4:], &fence.Ask{Claim: r.claimOf(rival, 1, 0)})
	r.Run(beat)
	r.wipe(6, nil)
	known.Check(t, r.RunUntil(2*rejoinTime, r.data[0].Intact), "it says: %s", r.subject().Status().Doing)
}
