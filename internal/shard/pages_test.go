package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// askForLeaves gives shard 0's leader some requests of a follower's at once, and counts the pages that it serves.
func (n *network) askForLeaves(count int, subtree uint8, round uint64) (served int) {
	n.t.Helper()
	follower, _ := n.Roster.Node(n.follower(0))
	answers := 0
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Leaves); ok && p.To.Name == follower.Name {
			answers++
			if !m.Cannot {
				served++
			}
		}
	}
	for range count {
		n.replica(n.leader(0)).Handle(follower, &wire.LeavesRequest{ID: 2, Start: proof.Hash{subtree}, To: round})
	}
	n.until("each is answered", func() bool { return answers == count })
	n.Hook = nil
	return served
}

func TestAReplicaRunsOnlyAFewScansAtOnceAndQueuesABoundedNumber(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(2, 60)
	for range 2 {
		if served := n.askForLeaves(200, 7, 1); served != 3+128 {
			t.Fatalf("%d of 200 scans ran", served)
		}
	}
}

func TestACededRangeIsServedOnlyForRoundsThatAddedNothingToIt(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(2, 60)
	n.Hook = func(p *simloop.Packet) { // so that the range is never released
		m, progress := p.Message.(*wire.SplitProgress)
		p.Drop = progress && m.Settled
	}
	n.startSplit()
	n.until("both shards take spends", func() bool { return len(n.cut) == 2 && n.open() })
	n.Run(2 * time.Second)
	idle, subtree := n.round, uint8(0)
	for _, q := range n.certify(1, 60) {
		subtree = max(subtree, q.id[0])
	}
	n.Run(time.Second)
	keepCeded := n.Hook
	for _, c := range []struct {
		round uint64
		want  int
	}{{n.round - 1, 0}, {idle, 1}} {
		if served := n.askForLeaves(1, subtree, c.round); served != c.want {
			t.Errorf("%d pages of round %d were served, want %d", served, c.round, c.want)
		}
		n.Hook = keepCeded
	}
}

func TestTheReadsThatWaitAreBounded(t *testing.T) {
	n := newNetwork(t, 1)
	prover, queued, done := n.replica(n.leader(0)).prover, 0, 0
	read := func() bool {
		return prover.Read(proof.Hash{}, func(ledger.View, *tree.Batch, *answer.Replies) error { return nil }, func(error) { done++ })
	}
	for read() {
		queued++
		if queued > 1<<16 {
			t.Fatal("the queue takes any number")
		}
	}
	n.until("all are done", func() bool { return done == queued })
	if queued == 0 || !read() {
		t.Fatalf("after %d reads, no more are taken", queued)
	}
}

// Such a shard may be following the range at a round before the split, and must know to copy a later one.
func TestAShardThatIsNotBornYetIsToldThatAnEarlierSplitsRangeIsGone(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(2, 60)
	n.startSplit()
	n.until("the range is dropped", func() bool {
		_, held := n.replica(n.leader(0)).ledger.Store().Round(255)
		return !held
	})
	asker, _ := n.Roster.Node(n.follower(0))
	for shard, want := range []bool{true, false, true} { // a peer, the range's owner, and one to come
		var answer *wire.Leaves
		n.Hook = func(p *simloop.Packet) {
			if m, ok := p.Message.(*wire.Leaves); ok && p.To.Name == asker.Name {
				answer = m
			}
		}
		asker.Shard = uint16(shard)
		n.replica(n.leader(0)).Handle(asker, &wire.LeavesRequest{ID: 2, Start: proof.Hash{255}, From: 1, To: 2})
		n.until("it is answered", func() bool { return answer != nil })
		if answer.Gone != want {
			t.Errorf("shard %d is told %+v", shard, answer)
		}
	}
}
