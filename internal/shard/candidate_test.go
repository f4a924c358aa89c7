package shard

import (
	"testing"
	"time"
)

func TestACandidateWhoseDiskHangsLeavesTheLeaseToASoundOne(t *testing.T) {
	n := newNetwork(t, 3)
	first, next := n.Roster.Candidates()[0].Name, n.Roster.Candidates()[1].Name
	n.slowJobs[next].each = time.Hour
	if n.Run(8 * time.Second); !n.replica(first).Status().Sequencer {
		t.Fatal("the script is wrong: the first candidate is not the sequencer")
	}
	n.Node(first).Kill()
	before := n.round
	if !n.RunUntil(2*time.Second, func() bool { return n.round > before+1 }) {
		t.Fatal("no sound candidate has taken over")
	}
}
