package operator

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// surveyAt is a survey that every certifier answered, and in which so many were running at a round.
func surveyAt(cast simloop.Cast, round uint64, running int) *Survey {
	s := &Survey{Current: map[string]bool{}, Ready: map[string]bool{}, Down: map[string]bool{}}
	s.Latest = cast.Genesis
	s.Latest.Header.Round = round
	var replies []*gossip.Reply
	for seat, n := range cast.Roster.Certifiers() {
		s.Current[n.Name] = true
		replies = append(replies, &gossip.Reply{Latest: new(wire.Latest), Held: seat >= running})
	}
	s.countCertifiers(cast.Roster.Certifiers(), replies)
	return s
}

func TestNothingIsConcludedFromNodesThatDidNotAnswer(t *testing.T) {
	cast := simloop.NewCast(1, simloop.Options{})
	replicas := cast.Split(0, 100)
	if surveyAt(cast, 0, 4).Unborn(1) || !surveyAt(cast, 0, 5).Unborn(1) {
		t.Fatal("it takes five running certifiers to show that a shard is not born")
	}
	if surveyAt(cast, 0, 7).ReadyOrDown(replicas) {
		t.Fatal("replicas that did not answer were taken to have caught up")
	}
}
