package shard

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/sys/disk"
)

// These leaders lie once, and die. What they leave in the logs must do their honest successors no harm.

// Followers take a deadline of up to twenty rounds, as they may be behind.
func TestAnEntryWithADistantDeadlineHoldsUpNoLaterSpend(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	liar := n.leader(1)
	n.Hook = loseShardOnes[wire.SlicePart]
	e := entryOf(n.round+2*flow.DeadlineRounds-1, n.freshIn(1, 1)...)
	if !n.replica(liar).ledger.Propose(e, nil) {
		t.Fatal("the lie was not logged")
	}
	n.until("it is marked", e.Marked)
	n.Node(liar).Kill()
	n.Hook = nil
	n.until("there is a new leader", n.open)
	sentIn := n.round
	if bound := n.expect(wire.Bound, n.submit(n.freshIn(1, 5)...)); bound[0].answer.Round > sentIn+3 {
		t.Fatalf("a spend that was sent in round %d waited for round %d", sentIn, bound[0].answer.Round)
	}
}

// One follower cosigns the true entry. The other is sent a spoiled signature, which gives the same leaf, and then leads.
func TestASpoiledSignatureUnderACertifiedCutIsNotArchived(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	place := n.startArchive()
	liar, victim := n.leader(1), n.follower(1)
	n.untilArchived()
	n.Hook = func(p *simloop.Packet) {
		if a, is := p.Message.(*shardlog.Append); is && p.To.Name == victim && ledger.SpendsOf(a.Data) != nil {
			spoiled := *a
			spoiled.Data = slices.Clone(a.Data)
			spoiled.Data[len(a.Data)-2] ^= 1
			spoiled.Sum, p.Message = disk.Checksum(0, spoiled.Data), &spoiled
		}
	}
	bound := n.expect(wire.Bound, n.submit(n.freshIn(1, 100)...))
	n.Node(liar).Kill()
	n.Hook = func(p *simloop.Packet) {
		if s, is := p.Message.(*shardlog.Signal); is && p.From.Name != victim && inShardOne(p.From) {
			p.Drop = s.Type == pb.MsgPreVote
		}
	}
	n.until("the victim leads", func() bool { return n.leader(1) == victim })
	n.Run(30 * time.Second)
	n.checkWholeArchive(place, bound)
}
