package rollback

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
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

func TestADoubtGoesToEveryReplicaIfTheCandidatesDoNotSettleIt(t *testing.T) {
	round := newWorld(t).latest(2)
	wide, asked := simloop.New(1, simloop.Options{Shards: 8}), 0
	for _, n := range wide.Roster.Aggregators() {
		wide.AddStub(n.Name, func(_ roster.Node, m any) {
			if _, ok := m.(*Recall); ok {
				asked++
			}
		})
	}
	var w *watch
	wide.Add("gateway-0", func(env loop.Env) (loop.Handler, error) {
		w = newWatch(env, roster.Aggregator, round)
		return simloop.HandlerFunc(func(roster.Node, any) {}), nil
	})
	wide.Run(showEvery)
	w.doubt(round)
	for turn, want := range []int{len(wide.Roster.Candidates()), 24, 24} {
		asked = 0
		w.tick()
		if wide.Run(showEvery); asked != want {
			t.Errorf("in turn %d it asked %d replicas, want %d", turn, asked, want)
		}
	}
}
