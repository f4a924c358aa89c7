package newlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
)

// Two of the five locks name only shard 0's replicas, whose record no other replica can read once they are lost.
func TestOpenTheOperatorSequencesIfAShardIsLostAsTheRecordMoves(t *testing.T) {
	w := simloop.New(1, simloop.Options{Shards: 3})
	s := newSurvey(w.AddStub(roster.OperatorName, func(roster.Node, any) {}).Env, w.Genesis)
	w.Run(time.Minute)
	for seat, shards := range []int{2, 2, 3, 3, 3} {
		holders := ballot.Holders{ballot.NewHolderSet(w.Roster.SequencingShards(proof.EvenCut(shards)))}
		lock := &ballot.Prepared{Endorsement: &ballot.Endorsement{Holders: holders}}
		s.reports[seat] = report{Knowledge: &certifier.Knowledge{Lock: lock, Intact: true}, until: time.Hour}
	}
	known.Check(t, s.stoppedWithout([]uint16{0}), "it waits for the replicas to sequence")
}
