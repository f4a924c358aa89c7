package aggregator

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/history"
	"keelstone.example/keelstone/internal/wire"
)

// The simulation meets the cases in this file only once in thousands of seeds.

func TestOneLargeBatchLeavesNoDebtOnTheRate(t *testing.T) {
	const rate = 20
	n := newNetwork(t, 1)
	gate := &n.replica(n.leader(0)).leader.gate
	gate.spends = newAllowance(rate, spendBurst)
	n.await("all are answered", n.submit(n.fresh(50*rate)...), answered)
	n.Run(2 * time.Second)
	n.certify(1, 1)
}

func TestClientsThatComeBackTogetherGetTheWholeRate(t *testing.T) {
	const rate, gap, tries = 100, 1500 * time.Millisecond, 10
	n := newNetwork(t, 1)
	leader := n.replica(n.leader(0)).leader
	leader.gate.spends = newAllowance(rate, spendBurst)
	weight := 0
	for range tries {
		n.submit(n.fresh(3 * rate)...)
		before := leader.gate.spends.credit(n.Elapsed())
		n.Run(20 * time.Millisecond)
		weight += int(before - leader.gate.spends.credit(n.Elapsed()))
		n.Run(gap - 20*time.Millisecond)
	}
	if want := int(rate * (tries - 1) * gap / time.Second); weight < want {
		t.Fatalf("it admitted a weight of %d, and its rate allows %d", weight, want)
	}
}

func TestTheLowestDamagedRoundIsFetchedFirst(t *testing.T) {
	n := newNetwork(t, 1)
	rounds := n.replica(n.follower(0)).rounds
	for _, round := range []uint64{5, 3, 5} {
		rounds.noteDamage(&history.DamageError{Round: round})
	}
	if rounds.damaged != 3 {
		t.Fatalf("it fetches round %d, whose repair needs round 3", rounds.damaged)
	}
}

func TestALeaderThatCannotStoreRoundsHandsOver(t *testing.T) {
	n := newNetwork(t, 2)
	name := n.leader(1)
	n.Node(name).Disk.SetFull(true)
	n.until("a round finds no room", n.replica(name).rounds.blocked)
	if n.replica(name).eligible() { // its log may have room for a long time yet
		t.Fatal("it would go on leading")
	}
	n.until("another leads", func() bool { return n.leader(1) != name && n.open() })
	n.expect(wire.Bound, n.submit(n.fresh(20)...))
}
