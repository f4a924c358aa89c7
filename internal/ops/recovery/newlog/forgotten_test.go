package newlog

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// Each recovery that is given up takes another key for every replica, and marks nothing.
func TestAShardIsRecoveredThoughTheRosterHasForgottenWhoMarkedIt(t *testing.T) {
	const term = 5000
	r := newRig(t)
	leader := r.AddStub(roster.AggregatorName(0, 2), nil)
	r.markLastIndex(leader, term, r.Roster.Certifiers())
	leader.Crash()
	for range 100 {
		r.Rekey(leader.Name)
	}
	restart := r.plan()
	if restart.Replaces != term {
		t.Errorf("it plans %+v", restart)
	}
	if err := r.enact(restart); err != nil {
		t.Fatal(err)
	}
}
