package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func (n *network) killThreeCertifiers() {
	for seat := range 3 {
		n.Node(roster.CertifierName(seat)).Kill()
	}
}

// provesOnlySpent asks a replica, as of its own round, about bound states and one beside them that is not.
func (n *network) provesOnlySpent(name string, bound []*request) {
	n.t.Helper()
	unspent, round := &request{id: bound[0].id}, n.replica(name).ledger.Round()
	unspent.id[1]++
	n.expect(wire.Proof, n.sendLookup(name, &wire.Lookup{MinRound: round, Stranded: true}, bound))
	n.expect(wire.Again, n.sendLookup(name, &wire.Lookup{MinRound: round, Stranded: true}, []*request{unspent}))
}

func TestAReplicaThatRestartsInAPauseProvesSpentStates(t *testing.T) {
	n := newNetwork(t, 1)
	bound, follower := n.certify(1, 5), n.follower(0)
	n.Run(time.Second)
	n.killThreeCertifiers()
	n.Node(follower).Restart()
	n.Run(3 * time.Second)
	n.provesOnlySpent(follower, bound)
}

func TestALoneReplicaThatMissedAnEntryProvesSpentStates(t *testing.T) {
	n := newNetwork(t, 3)
	var bound []*request
	for _, q := range n.certify(1, 30) {
		if n.cut.Owner(q.id[0]).Shard == 2 {
			bound = append(bound, q)
		}
	}
	survivor := n.follower(2)
	n.Run(time.Second)
	n.Node(survivor).Kill()
	n.certify(1, 30)
	for _, replica := range roster.Except(n.Roster.Replicas(2), survivor) {
		n.Node(replica.Name).Kill()
	}
	n.Node(survivor).Restart()
	n.Run(10 * time.Second)
	n.provesOnlySpent(survivor, bound)
}

// A gateway that has just started asks for no round. It would pass on a proof from long ago.
func TestAReplicaThatMayBeBehindProvesNothingUnlessItsShardIsStranded(t *testing.T) {
	n := newNetwork(t, 1)
	bound, follower := n.certify(1, 5), n.follower(0)
	n.Run(time.Second)
	n.killThreeCertifiers()
	n.Node(follower).Restart()
	n.Run(3 * time.Second)
	n.expect(wire.Again, n.sendLookup(follower, &wire.Lookup{}, bound))
}
