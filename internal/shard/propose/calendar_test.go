package propose

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

func TestACalendarKeepsTheCutsOfRoundsThatAreCertifiedButNotApplied(t *testing.T) {
	cuts := func(first, last uint64) (all []proof.Position) {
		for round := first; round <= last; round++ {
			all = append(all, proof.Position{Term: 1, Index: 10 * round})
		}
		return all
	}
	var c Calendar
	for _, step := range []struct {
		certified, sealed, applied uint64
		known                      bool
	}{
		{5, 6, 3, false}, {5, 6, 4, true},
		{7, 8, 4, true}, {8, 8, 4, true}, {8, 8, 7, true}, {8, 8, 9, true}, {8, 8, 3, false},
		{10, 11, 8, false}, {10, 11, 9, true}, // it has missed the agenda with round 9
	} {
		c.Take(roster.Node{}, &wire.Agenda{Certified: step.certified, Cuts: cuts(step.certified, step.sealed)}, 0)
		got, known := c.cutsAfter(step.applied)
		if known != step.known || known && !slices.Equal(got, cuts(step.applied+1, step.sealed)) {
			t.Errorf("%+v: %v, %v", step, got, known)
		}
	}
}

func TestALateCopyOfAnAgendaDoesNotPutOffTheClose(t *testing.T) {
	const ms = time.Millisecond
	var c Calendar
	for _, came := range []struct{ sent, at, close time.Duration }{
		{0, 300 * ms, 1300 * ms}, // through a far follower
		{400 * ms, 400 * ms, 1000 * ms},
		{200 * ms, 500 * ms, 1000 * ms},
	} {
		c.Take(roster.Node{}, &wire.Agenda{Cuts: make([]proof.Position, 1), ClosesIn: time.Second - came.sent}, came.at)
		if got := c.slot(1, false, time.Second, came.at).Close; got != came.close {
			t.Errorf("%+v: it closes at %v", came, got)
		}
	}
}

func TestClosesThatWaitForCertificatesAreExpectedAsLateAgain(t *testing.T) {
	const ms = time.Millisecond
	for name, want := range map[string]struct {
		uncertified int
		late, close time.Duration
	}{
		"held by the committee":  {3, 600 * ms, 5600 * ms},
		"held by something else": {1, 600 * ms, 5000 * ms},
		"in time":                {3, 0, 5000 * ms},
	} {
		var c Calendar
		var now time.Duration
		for round := range uint64(4) {
			now = time.Duration(round+1)*time.Second + want.late
			cuts := make([]proof.Position, want.uncertified)
			c.Take(roster.Node{}, &wire.Agenda{Certified: round, Cuts: cuts, ClosesIn: -want.late}, now)
			c.Take(roster.Node{}, &wire.Agenda{Certified: round, Cuts: cuts, Closed: true, ClosesIn: time.Second - want.late}, now)
		}
		if got := c.slot(c.agenda.Round()+1, false, time.Second, now).Close; got != want.close {
			t.Errorf("%s: the next closes at %v, want %v", name, got, want.close)
		}
	}
}
