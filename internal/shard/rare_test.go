package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/store/history"
)

// The simulation meets the cases in this file only once in thousands of seeds.

// limitRate restarts shard 0 with a limit on its rate.
func (n *network) limitRate(rate int) {
	n.limits.MaxRate = rate
	for _, node := range n.Roster.Replicas(0) {
		n.Node(node.Name).Kill()
		n.Node(node.Name).Restart()
	}
	n.until("it takes spends", n.open)
}

func TestOneLargeBatchLeavesNoDebtOnTheRate(t *testing.T) {
	const rate = 20
	n := newNetwork(t, 1)
	n.limitRate(rate)
	n.await("all are answered", n.submit(n.fresh(50*rate)...), answered)
	n.Run(2 * time.Second)
	n.certify(1, 1)
}

func TestClientsThatComeBackTogetherGetTheWholeRate(t *testing.T) {
	const rate, gap, tries = 100, 1500 * time.Millisecond, 10
	n := newNetwork(t, 1)
	n.limitRate(rate)
	l, weight := n.replica(n.leader(0)).ledger, 0
	for range tries {
		n.submit(n.fresh(3 * rate)...)
		before := l.End()
		n.Run(100 * time.Millisecond)
		for _, e := range l.Between(max(before, l.Span().Index), l.End()) {
			weight += e.Weight()
		}
		n.Run(gap - 100*time.Millisecond)
	}
	if want := int(rate * (tries - 1) * gap / time.Second); weight < want {
		t.Fatalf("it admitted a weight of %d, and its rate allows %d", weight, want)
	}
}

// A round's repair reads the one before, and a reader may meet the later one first.
func TestDamagedRoundsAreMendedWhicheverIsFoundFirst(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(12, 1)
	name := n.follower(0)
	for at := int64(1500); at < 5000; at += 500 {
		n.must(n.Node(name).Disk.FlipBit(rounds.Dir+"/"+history.RoundsFile, 8*at))
	}
	r := n.replica(name)
	if _, err := r.rounds.Get(5); !rounds.IsDamage(err) {
		t.Fatalf("round 5 gave %v", err)
	}
	n.Run(time.Second)
	if !r.readsEveryRound() {
		t.Fatal("some rounds are still damaged")
	}
}

func TestALeaderThatCannotStoreRoundsYields(t *testing.T) {
	n := newNetwork(t, 2)
	name := n.leader(1)
	n.Node(name).Disk.SetFull(true)
	n.until("a round finds no room", n.replica(name).rounds.OutOfRoom)
	if n.replica(name).eligible() { // its log may have room for a long time yet
		t.Fatal("it would go on leading")
	}
	n.until("another leads", func() bool { return n.leader(1) != name && n.open() })
	n.expect(wire.Bound, n.submit(n.fresh(20)...))
}
