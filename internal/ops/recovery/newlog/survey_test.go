package newlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

func TestTwoLiarsAndAWipedSeatCannotMakeTheOperatorSequence(t *testing.T) {
	w := simloop.New(1, simloop.Options{Shards: 3})
	s := newSurvey(w.AddStub(roster.OperatorName, func(roster.Node, any) {}).Env, w.Genesis)
	w.Run(time.Minute)
	var holders []string
	for _, n := range w.Roster.Candidates() {
		holders = append(holders, n.Name)
	}
	recorded := &ballot.Prepared{Endorsement: &ballot.Endorsement{Holders: ballot.Holders{holders}}}
	logged := &ballot.Prepared{Endorsement: new(ballot.Endorsement)}
	for name, c := range map[string]struct {
		locks   []*ballot.Prepared
		wiped   ballot.Seats
		stopped bool
	}{
		"three seats show no lock":        {[]*ballot.Prepared{nil, nil, nil, recorded, recorded}, 1, false},
		"three show an earlier release's": {[]*ballot.Prepared{logged, logged, logged, recorded, recorded}, 1, true},
		"five name no holders":            {[]*ballot.Prepared{nil, nil, nil, nil, logged}, 0, true},
		// A handover drops every lock, so the two honest seats that missed the next round have none either.
		"five show no lock, and one is wiped": {[]*ballot.Prepared{nil, nil, nil, nil, nil}, 1, false},
	} {
		for seat, lock := range c.locks {
			s.reports[seat] = report{Knowledge: &certifier.Knowledge{Lock: lock, Intact: !c.wiped.Has(seat)}, until: time.Hour}
		}
		if got := s.stoppedWithout([]uint16{0}); got != c.stopped {
			t.Errorf("%s: the record counts as lost with shard 0: %v", name, got)
		}
	}
}
