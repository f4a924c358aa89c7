package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// callOff has some rounds certified under a roster that calls a split off. It returns the roster before that one.
func (n *net) callOff() (asked *roster.Roster) {
	n.wantRounds(2, 2*time.Second)
	n.Split(0, 128)
	asked = n.Roster
	n.Roster = asked.Next()
	n.Roster.Cancelled = []uint16{1}
	n.wantRounds(5, 6*time.Second)
	return asked
}

func (n *net) putBack(old *roster.Roster, nodes ...roster.Node) {
	for _, node := range nodes {
		n.Node(node.Name).Roster = old
	}
}

// offerSplit has a new sequencer take over, and shard 0 offer it the split.
func (n *net) offerSplit() (born bool) {
	n.t.Helper()
	n.elect()
	n.shards[0].split = &wire.Split{Shard: 1, First: 128}
	n.wantRounds(2, time.Minute)
	return len(n.latest().Cut) > 1
}

// Of the five seats in reach, two lie, two have missed the calling off, and one is restored.
func TestADroppedShardIsNotBornOfOldRosters(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.putBack(n.callOff(), append(n.Roster.Certifiers()[2:], n.Roster.Replicas(0)...)...)
	n.Isolate(n.certifier(0).Name, n.certifier(1).Name)
	n.hook = n.unsure
	for range 2 { // the second reads what the first has recorded
		if n.offerSplit() {
			t.Fatal("the shard is born")
		}
	}
}

// The holders that answer may all be restored, and an old roster may not know who endorsed a lock.
func TestASeatsLaterRosterMakesASuccessorReadEveryHolder(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.putBack(n.callOff(), append(n.Roster.Certifiers()[3:], n.Roster.Replicas(0)...)...)
	n.Roster = n.Roster.Next() // which no lock names
	n.hook = func(p *simloop.Packet) { p.Drop = p.From.Name == "aggregator-0-0" }
	n.elect()
	n.wantPause(3 * time.Second)
	n.hook = nil
	n.wantRounds(2, 5*time.Second)
}

func TestFiveSureSeatsShedARosterThatNobodyHas(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.Roster = n.callOff()
	if !n.offerSplit() {
		t.Fatal("no shard can be split any more")
	}
}
