package certifier

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// A shard with no leader sends no marks, and its replicas can still sequence.
func TestASeatHeedsTheOperatorOnlyLongAfterItsLastCommitVoteForAReplica(t *testing.T) {
	r := newRig(t, Config{})
	r.AddStub(roster.OperatorName, func(_ roster.Node, m any) { r.heard = append(r.heard, m) })
	open := ballot.SignOpen(r.epoch, proof.Ballot{Term: 9, Attempt: 1}, roster.OperatorName, r.Keys[roster.OperatorName])
	half := fence.Silence(r.Network.RoundLength) / 2
	r.Run(half)
	r.prepareAndLock()
	r.Roster = r.Roster.Next()
	r.Roster.SetRestart(roster.Restart{Replaces: 1, At: proof.Position{Term: 9, Index: 99}})
	r.Run(half)
	r.send(roster.OperatorName, &open)
	wantNo[ballot.Promised](r)
	r.Run(half)
	r.send(roster.OperatorName, &open)
	want[ballot.Promised](r)
}

func TestAWipedSeatHeedsNoReplicaUntilFiveIntactPeersHaveAnswered(t *testing.T) {
	r, reach := wipedRig(t, 4, func(*rig, int, *Knowledge) {})
	r.openBallot(2)
	wantNo[ballot.Promised](r)
	reach()
	r.openBallot(3)
	want[ballot.Promised](r)
}
