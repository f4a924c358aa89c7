package operator

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// surveyAt is a survey that every certifier answered, and in which so many were running at a round.
func surveyAt(cast simloop.Cast, round uint64, running int) *Survey {
	s := &Survey{Current: map[string]bool{}, Ready: map[string]bool{}, down: map[string]bool{}}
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

func TestACancellationCountsRoundsOnlyFromOneThatFiveCertifiersGave(t *testing.T) {
	cast := simloop.NewCast(1, simloop.Options{})
	ruledOut := new(Operator).handoverRuledOut()
	for _, s := range []*Survey{surveyAt(cast, 0, 0), surveyAt(cast, 0, 0), surveyAt(cast, 90, 4), surveyAt(cast, 100, 5), surveyAt(cast, 103, 5)} {
		if ruledOut(s) {
			t.Fatalf("a handover is ruled out at round %d, and rounds stopped at 100", s.Latest.Header.Round)
		}
	}
	if !ruledOut(surveyAt(cast, 104, 5)) {
		t.Fatal("a handover is not ruled out past the rounds that were in flight")
	}
}

func TestARotationWaitsForFiveCertifiersRounds(t *testing.T) {
	cast := simloop.NewCast(1, simloop.Options{})
	f := &findings{own: cast.Roster, answered: map[string]bool{}, bearers: 4}
	for _, n := range cast.Roster.Servers() {
		f.answered[n.Name] = true
	}
	for range roster.Seats {
		f.certifiers = append(f.certifiers, cast.Roster)
	}
	if f.awaited(true, nil) == "" {
		t.Fatal("it would judge which restarts have happened by four certifiers' rounds")
	}
}

func TestNothingIsConcludedFromNodesThatDidNotAnswer(t *testing.T) {
	cast := simloop.NewCast(1, simloop.Options{})
	replicas := cast.Split(0, 100)
	if surveyAt(cast, 0, 4).unborn(1) || !surveyAt(cast, 0, 5).unborn(1) {
		t.Fatal("it takes five running certifiers to show that a shard is not born")
	}
	if surveyAt(cast, 0, 7).caughtUp(replicas) {
		t.Fatal("replicas that did not answer were taken to have caught up")
	}
}
