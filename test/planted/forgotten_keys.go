package main

import "keelstone.example/keelstone/test/sim"

const rekeyFile = "internal/cluster/roster/rekey.go"

func init() {
	bugs = append(bugs,
		plant("forgotten-key-signs-no-mark", rekeyFile, `n.ForgottenKeys > 0 || `, ``).in(sim.ForgottenKeys),
		plant("forgotten-key-stops-a-recovery", rekeyFile, `n.ForgottenKeys > 0 || `, ``).
			by("internal/ops/recovery/newlog", "TestAShardIsRecoveredThoughTheRosterHasForgottenWhoMarkedIt"),
		plant("forgotten-key-counts-as-present", "internal/cluster/roster/roster.go",
			`{ return verifies(n.Key, message, sig) }`, `{ return n.ForgottenKeys > 0 || verifies(n.Key, message, sig) }`).
			by("internal/cluster/roster", "TestAForgottenKeyGainsNoAuthority"),
	)
}
