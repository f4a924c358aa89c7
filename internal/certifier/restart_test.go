package certifier

import (
	"math"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/proof"
)

func TestTheOperatorSequencesOnlyARestartThatIsHonoured(t *testing.T) {
	r := newRig(t, Config{})
	r.AddStub(roster.OperatorName, func(_ roster.Node, m any) { r.heard = append(r.heard, m) })
	open := func(term uint64) {
		key := r.Keys[roster.OperatorName]
		m := ballot.SignOpen(r.epoch, proof.Ballot{Term: term, Attempt: 1}, roster.OperatorName, key)
		r.send(roster.OperatorName, &m)
	}
	restart := roster.Restart{Replaces: 1, At: proof.Position{Term: 9, Index: 99}}
	r.Roster = r.Roster.Next()
	r.Roster.SetRestart(restart)
	open(9)
	wantNo[ballot.Promised](r)

	r.Run(fence.Silence(r.Network.RoundLength))
	open(9)
	if honours := want[ballot.Promised](r).Honours; !slices.Equal(honours, []roster.Restart{restart}) {
		t.Fatalf("it honours %+v", honours)
	}

	r.send(sequencer, shardtest.Note(r.World, fence.SignClaim(r.Network.ID, r.Keys[sequencer], 0, 10, 0, 0), 100)) // the new log works
	open(10)
	wantNo[ballot.Promised](r)
}

// The operator may have found that a locked round's leaves are lost, and a replica would certify it.
func TestASplitLetsNoReplicaSequenceInTheOperatorsPlace(t *testing.T) {
	r := newRig(t, Config{})
	r.advance()
	r.send(sequencer, r.certified())
	r.Roster = r.Roster.Next()
	r.Roster.SetRestart(roster.Restart{Replaces: 1, At: proof.Position{Term: 9, Index: 99}})
	r.Split(1, 200) // so shard 0 has three of seven candidates, where it had three of five
	r.Run(ballot.LeaseTime)
	r.send(follower, new(r.signOpen(1, 2, 1)))
	wantNo[ballot.Promised](r)
}

func TestASeatLearnsOfARestartFromTheNewReplicas(t *testing.T) {
	r := newRig(t, Config{})
	r.advance()
	r.Roster = r.Roster.Next()
	r.Roster.SetRestart(roster.Restart{Replaces: 1, At: proof.Position{Term: 9, Index: 99}})
	latest := &wire.Latest{Round: r.certified().Round}
	if r.send(follower, latest); r.subject().latestRound().Header.Round != 0 {
		t.Fatal("it took an answer to no question")
	}
	r.Run(rounds.PausedAfter(r.Network.RoundLength))
	asked := len(take[wire.LatestRequest](r))
	if r.send(follower, latest); asked == 0 || r.subject().latestRound().Header.Round != 1 {
		t.Fatalf("after %d questions it has not learnt the round", asked)
	}
}

// Cuts never go back, so a thief of the operator's key could otherwise end a shard for good.
func TestARestartThatLeavesNoRoomIsNotHonoured(t *testing.T) {
	for _, at := range []proof.Position{{Term: math.MaxUint64, Index: 99}, {Term: 9, Index: math.MaxInt64}} {
		r := newRig(t, Config{})
		r.Roster = r.Roster.Next()
		r.Roster.SetRestart(roster.Restart{Shard: 1, Replaces: 1, At: at})
		r.Run(fence.Silence(r.Network.RoundLength))
		m := ballot.SignOpen(r.epoch, proof.Ballot{Term: 1, Attempt: 2}, sequencer, r.Keys["aggregator-0-0"])
		r.send("aggregator-0-0", &m)
		if honours := want[ballot.Promised](r).Honours; len(honours) > 0 {
			t.Errorf("it honours %+v", honours)
		}
	}
}

func TestTheOperatorDoesNotSequenceForOneLostShardWhileRoundsGoOn(t *testing.T) {
	r := newRig(t, Config{})
	r.AddStub(roster.OperatorName, func(_ roster.Node, m any) { r.heard = append(r.heard, m) })
	open := ballot.SignOpen(r.epoch, proof.Ballot{Term: 9, Attempt: 1}, roster.OperatorName, r.Keys[roster.OperatorName])
	r.advance()
	r.Roster = r.Roster.Next()
	r.Roster.SetRestart(roster.Restart{Shard: 1, Replaces: 1, At: proof.Position{Term: 9, Index: 99}})
	r.Run(fence.Silence(r.Network.RoundLength))
	r.send(sequencer, r.certified())
	r.send(roster.OperatorName, &open)
	wantNo[ballot.Promised](r)

	r.Run(rounds.PausedAfter(r.Network.RoundLength))
	r.send(roster.OperatorName, &open)
	want[ballot.Promised](r)
}
