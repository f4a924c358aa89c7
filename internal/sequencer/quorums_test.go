package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

func (n *net) crash(names ...string) {
	for _, name := range names {
		n.Node(name).Crash()
	}
}

func TestRoundsGoOnWithoutAMinorityOfEachShard(t *testing.T) {
	for _, shards := range []int{4, 7} {
		n := newNet(t, 40, shards, Config{})
		n.wantRounds(1, 2*time.Second)
		for shard := range uint16(shards) {
			n.crash(roster.AggregatorName(shard, 0))
		}
		n.wantRounds(2, 3*time.Second)
		n.crash("aggregator-1-1", "aggregator-1-2")
		n.elect()
		n.wantRounds(2, 3*time.Second)
	}
}

func TestTheRecordWaitsForASplitToHappen(t *testing.T) {
	n := newNet(t, 40, 2, Config{})
	n.wantRounds(1, 2*time.Second)
	n.Split(1, 200)
	n.wantRounds(3, 4*time.Second)
	n.crash("aggregator-0-0", "aggregator-1-0", "aggregator-1-1")
	n.wantRounds(2, 3*time.Second)
}

// That release named seven holders one by one. Four of them need not be a quorum of today's set.
func TestARecordOfTheSixthReleaseIsReadFromItsHoldersAndMoves(t *testing.T) {
	n := newNet(t, 40, 4, Config{})
	n.wantRounds(1, 2*time.Second)
	seven := ballot.HolderSet{"aggregator-0-0", "aggregator-1-0", "aggregator-2-0", "aggregator-3-0", "aggregator-0-1", "aggregator-1-1", "aggregator-2-1"}
	n.Run(100 * ms)
	s := n.sequencer
	stored := Record{Prepared: &ballot.SignCommit(s.epoch, s.attempt.open, *s.attempt.newest, s.env.Key, seven).Prepared, Serial: 9}
	for _, name := range seven {
		s.env.Send(name, &Write{Bid: s.attempt.bid, Record: stored})
	}
	n.Run(100 * ms)
	n.crash(seven[:4]...)
	n.elect()
	n.wantPause(2 * time.Second)
	n.Node("aggregator-3-0").Restart()
	n.wantRounds(3, 4*time.Second)
	n.crash("aggregator-3-0")
	n.wantRounds(2, 3*time.Second)
}
