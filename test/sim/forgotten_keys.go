package sim

import (
	"keelstone.example/keelstone/internal/cluster/roster"
)

// ForgottenKeys is the theme in which a leader's name changes hands so often that the roster
// no longer lists the key that signed the seats' newest marks. Replayers forge under that key too.
const ForgottenKeys = 107 * themeSeeds

func init() {
	themes[ForgottenKeys] = []func(*run){
		(*run).moveLeaderOften, (*run).moveLeaderOften, (*run).moveLeaderOften, (*run).moveLeaderOften,
		(*run).loseCertifierDisk, (*run).stopOne, (*run).blackout, (*run).handOver, (*run).reorderMessages,
	}
}

// moveLeaderOften replaces a leader with a run of successors, of which only the last ever starts.
func (r *run) moveLeaderOften() {
	leader := r.leader(r.anyShard())
	if leader == nil || r.plan.mode == twoFaced || r.anyThatMayLose([]*machine{leader}) == nil {
		return
	}
	r.injected("leader-moved-often", leader)
	old := r.Roster
	for range roster.KeptKeys {
		r.Rekey(leader.Name)
	}
	r.rekey(leader)
	r.spread(old, leader)
}
