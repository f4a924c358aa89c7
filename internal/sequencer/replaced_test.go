package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// Meanwhile that seat may have been restored, and have voted among the old replicas.
func TestAMovedHolderWaitsAfreshOnceItsFifthSeatHasBeenAway(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	const moved = "aggregator-0-2"
	n.Node(moved).Key = n.Rekey(moved)
	n.wipe(moved)
	c, silence := n.candidates[moved], fence.Silence(n.Network.RoundLength)
	hear := func(seats int, d time.Duration) {
		for range d / time.Second {
			for _, seat := range n.Roster.Certifiers()[:seats] {
				c.Handle(seat, new(wire.Echo))
			}
			n.Run(time.Second)
			c.reviewWait()
		}
	}
	hear(5, time.Second)
	hear(4, silence)
	if hear(5, silence/2); c.MayHold() {
		t.Fatal("it holds the record, though the old replicas' last round may be recent")
	}
	if hear(5, silence/2); !c.MayHold() {
		t.Fatal("it still waits")
	}
}

func TestAHolderThatMovedWithItsDataWaitsOnceLikeAnyOther(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	const moved = "aggregator-0-2"
	n.wantRounds(2, 2*time.Second)
	n.certifier(5).Crash()
	n.certifier(6).Crash()
	n.Node(moved).Key = n.Rekey(moved)
	n.Node(moved).Restart()
	if n.Run(time.Second); n.candidates[moved].MayHold() {
		t.Fatal("it holds the record at once, on a promise that its old machine made")
	}
	for _, seat := range n.Roster.Certifiers() {
		n.candidates[moved].Handle(seat, new(wire.Echo))
	}
	n.wantRounds(2, 5*time.Second)
	n.Node(moved).Restart()
	if n.Run(time.Second); !n.candidates[moved].MayHold() {
		t.Fatal("it waits again after a restart")
	}
}

// A seat that fell silent before then may have been restored, and been told that the old replicas' last round is recent.
func TestAMovedHolderHearsItsFifthSeatOnceNoOldRoundIsRecent(t *testing.T) {
	for _, roundLength := range []time.Duration{time.Second, 250 * time.Millisecond} {
		n := newNet(t, 40, 1, Config{}, func(o *simloop.Options) { o.RoundLength = roundLength })
		const moved, step = "aggregator-0-2", 100 * time.Millisecond
		n.Node(moved).Key = n.Rekey(moved)
		n.wipe(moved)
		c, silence := n.candidates[moved], fence.Silence(roundLength)
		for waited := time.Duration(0); waited < 2*silence; waited += step {
			seats := n.Roster.Certifiers()[:5]
			if waited >= silence*4/5 {
				seats = seats[:4]
			}
			for _, seat := range seats {
				c.Handle(seat, new(wire.Echo))
			}
			n.Run(step)
		}
		if c.MayHold() {
			t.Errorf("in rounds of %v, it holds the record", roundLength)
		}
	}
}
