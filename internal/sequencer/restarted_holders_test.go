package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// needsUnsureLock is a hook under which two liars promise and never lock, so the unsure seat is needed only for its lock.
func (n *net) needsUnsureLock(p *simloop.Packet) {
	n.unsure(p)
	if p.From == n.certifier(5) || p.From == n.certifier(6) {
		drop[ballot.LockVote](p)
	}
}

// restartHolders leaves out the sequencer's own.
func (n *net) restartHolders() {
	for _, replica := range n.Roster.Replicas(0) {
		if replica.Name != n.leader.Name {
			n.Node(replica.Name).Restart()
		}
	}
}

func TestRestartedHoldersMakeUpForAnUnsureLockOnceFiveSureSeatsHavePromised(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hook = n.needsUnsureLock
	n.restartHolders()
	n.elect()
	n.wantRounds(2, 3*time.Second)
}

func TestHoldersThatRestartInABallotDoNotMakeUpForAnUnsureLock(t *testing.T) {
	n := newNet(t, 40, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.hook = n.needsUnsureLock
	n.restartHolders()
	n.elect()
	untilSent[ballot.Prepare](n)
	n.restartHolders()
	opened := n.sequencer.ballot
	if n.wantRounds(1, 15*time.Second); n.latest().Certificate.Ballot == opened {
		t.Fatal("the round rests on holders that may have forgotten a higher ballot")
	}
}
