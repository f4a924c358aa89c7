package main

import "keelstone.example/keelstone/test/sim"

const (
	rekeyFile   = "internal/cluster/roster/rekey.go"
	hearsayFile = fenceFolder + "/hearsay.go"
	newlogDir   = "internal/ops/recovery/newlog"
)

func init() {
	bugs = append(bugs,
		plant("forgotten-key-signs-no-mark", rekeyFile, `case n.ForgottenKeys > 0:`, `case false:`).in(sim.ForgottenKeys),
		plant("forgotten-key-stops-a-recovery", rekeyFile, `case n.ForgottenKeys > 0:`, `case false:`).
			by(newlogDir, "TestAShardIsRecoveredThoughTheRosterHasForgottenWhoMarkedIt"),
		plant("forgotten-key-counts-as-present", "internal/cluster/roster/roster.go",
			`{ return verifies(n.Key, message, sig) }`, `{ return n.ForgottenKeys > 0 || verifies(n.Key, message, sig) }`).
			by("internal/cluster/roster", "TestAForgottenKeyGainsNoAuthority"),
		plant("forgotten-key-leads-a-recovery-far", newlogDir+"/plan.go", `return 0, term`, `return term, term`).
			by(newlogDir, "TestALiarWithNoKeyLeadsARecoveryNowhereFar"),
		plant("forgotten-key-leads-a-ballot-far", "internal/sequencer/attempt.go", ` && fence.Plausible(open.Ballot.Term, s.ballot.Term)`, ``).
			by(sequencerFolder, "TestAPromiseThatCannotBeVerifiedIsOutbidOnlyIfItIsNear"),
		plant("forgotten-key-ends-a-slow-recovery", newlogDir+"/enact.go", `e.age()-e.foundAt`, `e.age()`).
			by(newlogDir, "TestALiarDoesNotEndARecoveryWhoseSearchIsSlow"),
		plant("former-keys-mark-is-passed-over", hearsayFile, `held = false`, ``).in(sim.MovedMarks),
		plant("former-keys-mark-is-dropped", hearsayFile, `r.hearsay.onLapse()`, ``).in(sim.MovedMarks),
		plant("former-keys-mark-is-a-liars", hearsayFile, `sharedMark(reports)}`, `Vouched(reports, byMark).Mark}`).
			by(fenceFolder, "TestALiarsMarkIsNotStoredBesideTrueOnes"),
		plant("forgotten-grant-goes-to-a-rival", hearsayFile, `return c, true`, `return c, false`).
			by(fenceFolder, "TestAWipedSeatGivesNoTermASecondMandate"),
	)
}
