package shard

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func TestOneRivalWinsAndTheRestGetItsProof(t *testing.T) {
	n := newNetwork(t, 1)
	var rivals []proof.Spend
	for i := range 20 {
		rivals = append(rivals, n.sign("hot", i))
	}
	requests := n.submit(rivals...)
	winner := n.expect(wire.Bound, requests[:1])[0]
	n.certify(8, 20) // until the leaf is only on disk
	for _, q := range append(n.expect(wire.Conflict, requests[1:]), n.expect(wire.Conflict, n.submit(rivals[1:]...))...) {
		if accepted(q) || q.answer.Payload != rivals[0].Payload() {
			t.Fatalf("a rival got %+v, accepted: %v", q.answer, accepted(q))
		}
	}
	if retry := n.expect(wire.Bound, n.submit(rivals[0]))[0]; retry.answer.Round != winner.answer.Round {
		t.Fatalf("the retry was bound in round %d, the first in %d", retry.answer.Round, winner.answer.Round)
	}
}

func TestForgeryIsRefusedAloneAndNeverLogged(t *testing.T) {
	n := newNetwork(t, 1)
	spends := n.fresh(30)
	spends[0][proof.SpendSize-1] ^= 1
	requests := n.submit(spends...)
	n.expect(wire.Bound, requests[1:])
	if q := n.expect(wire.Refused, requests[:1])[0]; q.reason != wire.Invalid {
		t.Fatalf("refused for reason %d", q.reason)
	}
	entries, err := n.replica(n.leader(0)).log.Read(0, n.cut[0].Index)
	logged := 0
	for _, e := range entries {
		logged += len(ledger.SpendsOf(e.Data)) / proof.SpendSize
		if bytes.Contains(e.Data, spends[0][:]) {
			t.Fatal("the forgery was logged")
		}
	}
	if err != nil || logged != 29 {
		t.Fatalf("%d spends logged, error %v", logged, err)
	}
}

func TestFailedAttemptRequeuesEachSpendOnce(t *testing.T) {
	n := newNetwork(t, 1)
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*ballot.Prepare) }
	r := n.replica(n.leader(0))
	var all []*request
	for depth := 1; depth <= 3; depth++ {
		all = append(all, n.submit(n.fresh(200)...)...)
		n.until("another round is built", func() bool { return len(r.ledger.Overlays()) == depth })
	}
	first := r.ledger.Overlays()[0]
	for _, q := range n.expect(wire.Pending, n.lookup(n.leader(0), all)) {
		if q.answer.Spent {
			t.Fatal("a proof shows speculative state")
		}
	}
	n.until("the overlays are dropped", func() bool { return len(r.ledger.Overlays()) == 0 || r.ledger.Overlays()[0] != first })
	n.Hook = nil
	for _, q := range n.expect(wire.Bound, all) {
		if q.answer.Round > q.deadline {
			t.Fatalf("bound in round %d, past deadline %d", q.answer.Round, q.deadline)
		}
	}
	if got := r.ledger.Applied().Header.Leaves; got != 600 {
		t.Fatalf("%d leaves, want 600", got)
	}
}

func TestAcceptedSpendsSurviveLosingPowerEverywhere(t *testing.T) {
	n := newNetwork(t, 2)
	bound := n.certify(3, 50)
	spends := n.fresh(50)
	pending := n.submit(spends...)
	n.await("all are accepted", pending, accepted)
	for _, node := range n.Nodes() {
		node.Crash()
	}
	for _, node := range n.Nodes() {
		node.Restart()
	}
	n.until("they are certified unasked", func() bool { return n.open() && n.replica(n.leader(0)).ledger.Applied().Header.Leaves == 200 })
	bound = append(bound, n.expect(wire.Bound, n.submit(spends...))...)
	for _, node := range n.Roster.Aggregators() {
		n.proves(node.Name, bound)
	}
}

func TestReplicaCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(node *simloop.Node, backup *disk.Mem){
		"empty disk": func(node *simloop.Node, _ *disk.Mem) { node.Disk = disk.NewMem() },
		"old disk":   func(node *simloop.Node, backup *disk.Mem) { node.Disk = backup },
		"flipped bits": func(node *simloop.Node, _ *disk.Mem) {
			for _, folder := range []string{ledger.Dir, rounds.Dir} {
				flipped := false
				for _, file := range node.Disk.Files() { // an index may be too short
					flipped = strings.HasPrefix(file, folder) && node.Disk.FlipBit(file, 8*40) == nil || flipped
				}
				if !flipped {
					t.Errorf("no bit was flipped under %s", folder)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			bound := n.certify(3, 40)
			node := n.Node(n.follower(0))
			backup := node.Disk.Clone()
			bound = append(bound, n.certify(60, 40)...)
			if n.replica(n.leader(0)).log.First() < 10 {
				t.Fatal("the leader's log was not truncated")
			}
			node.Kill()
			spoil(node, backup)
			node.Restart()
			n.expect(wire.Again, n.lookup(node.Name, bound[:1]))
			n.proves(node.Name, append(bound, n.certify(3, 40)...))
		})
	}
}

func TestSpendsOfADeadShardExpireWithProof(t *testing.T) {
	n := newNetwork(t, 2)
	var spends []proof.Spend
	for _, s := range n.fresh(20) {
		if s.StateID()[0] >= 128 {
			spends = append(spends, s)
		}
	}
	n.Hook = leaveOutShard1
	for _, q := range n.expect(wire.Expired, n.submit(spends...)) {
		if !accepted(q) || q.answer.Spent || q.answer.AsOf < q.deadline {
			t.Fatalf("expired with %+v, deadline %d", q.answer, q.deadline)
		}
	}
	n.Hook = nil
	n.Run(5 * time.Second)
	if got := n.replica(n.leader(1)).ledger.Applied().Header.Leaves; got != 0 {
		t.Fatalf("%d expired spends were certified later", got)
	}
	n.expect(wire.Bound, n.submit(spends...))
}

func TestRefusesWhileThreeCertifiersAreDown(t *testing.T) {
	n := newNetwork(t, 1)
	bound := n.certify(1, 5)
	for seat := range 3 {
		n.Node(roster.CertifierName(seat)).Kill()
	}
	n.Run(2500 * time.Millisecond)
	if q := n.expect(wire.Refused, n.submit(n.fresh(1)...))[0]; q.reason != wire.NoQuorum {
		t.Fatalf("refused for reason %d", q.reason)
	}
	n.expect(wire.Bound, n.submit(bound[0].spend))
	n.Node(roster.CertifierName(0)).Restart()
	n.until("rounds resume", n.open)
	n.certify(1, 5)
}

func TestSplitKeepsEveryLeafAndDropsTheOldCopy(t *testing.T) {
	n := newNetwork(t, 1)
	bound := n.certify(5, 60)
	children := n.Split(0, 100)
	for _, node := range children {
		n.addReplica(node.Name, nil)
	}
	var kept []*request
	for len(n.cut) == 1 && n.round < 60 {
		requests := n.submit(n.fresh(30)...)
		n.await("all are answered", requests, answered)
		for _, q := range requests {
			if accepted(q) || q.kind == wire.Bound {
				kept = append(kept, q)
			}
		}
	}
	n.until("both shards take spends", func() bool { return len(n.cut) == 2 && n.open() })
	if got, want := n.replica(n.leader(0)).ledger.Applied().Header.Leaves, uint64(len(bound)+len(kept)); got != want {
		t.Fatalf("%d leaves after the split, want %d", got, want)
	}
	bound = append(bound, n.certify(3, 60)...)
	n.until("the old shard drops the range", func() bool {
		_, held := n.replica(n.leader(0)).ledger.Store().Round(200)
		return !held
	})
	for _, node := range n.Roster.Aggregators() {
		n.Node(node.Name).Crash()
		n.Node(node.Name).Restart()
		n.proves(node.Name, bound)
	}
}
