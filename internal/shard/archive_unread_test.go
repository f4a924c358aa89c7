package shard

import (
	"testing"
	"time"
)

func TestAReplicaThatReplaysItsLogDoesNotSayThatTheArchiveLacksThoseRounds(t *testing.T) {
	t.Parallel()
	n, _, _ := archivedWithoutParts(t, 1)
	archived := n.archivedAtLeader().Round
	for _, replica := range n.Roster.Replicas(0) {
		n.Node(replica.Name).Kill()
		n.Node(replica.Name).Restart()
	}
	name := n.Roster.Replicas(0)[0].Name
	n.RunUntil(time.Minute, func() bool {
		known := n.replica(name).Status().Archived
		return known.Place != "" && !known.Unread
	})
	if known := n.replica(name).Status().Archived; known.Unread || known.Round < archived {
		t.Errorf("of an archive that has round %d, it says %+v", archived, known)
	}
}
