package rollback

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/rounds"
)

func TestACopyingReplicaRaisesNoAlarmWhileRoundsGoOn(t *testing.T) {
	w := newWorld(t)
	w.add(proven, w.latest(2), "aggregator-0-0")
	watch := newWatch(w.gate("aggregator-0-0").env, roster.Aggregator, w.latest(2))
	for seat := range 3 {
		watch.noteCommittee(roster.Node{Role: roster.Certifier, Index: seat}, 2)
	}
	pause := rounds.PausedAfter(watch.env.Network.RoundLength) + time.Second
	w.Run(pause)
	watch.advance(w.latest(3))
	if why := watch.behind(); why != "" {
		t.Fatalf("rounds go on, and it says: %s", why)
	}
	w.Run(pause)
	if watch.behind() == "" {
		t.Fatal("rounds have stopped beyond its own, and it says nothing")
	}
}
