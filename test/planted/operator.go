package main

import "keelstone.example/keelstone/test/sim"

const operatorFolder = "internal/ops/operator"

// These bugs are in what the operator, a thief and the liars can get the chain of rosters to do.
func init() {
	const commands, stepsFile = "internal/cli", "internal/cluster/roster/steps.go"
	bugs = append(bugs,
		plant("racing-rosters-pass-over-a-lock", chainSignFile, `Locked: s.lockedIn()`, `Locked: 0`).in(sim.RacingChanges),
		plant("stolen-key-outlasts-its-rotation", requestsFile, `next.Entry().Operator = r.Key`, `_ = r.Key`).in(sim.StolenKeys),
		plant("seats-ask-for-no-approval", chainJudgeFile, `err = s.cfg.Approves(now, next)`, `_ = s.cfg.Approves(now, next)`).in(sim.StolenKeys),
		plant("liars-rejoin-at-will", chainJudgeFile, `admissionEvery   = time.Minute`, `admissionEvery   = time.Millisecond`).in(sim.EndlessGenerations),

		plant("step-ignores-sites", stepsFile, `m.Site != "" && !stays && 2*inSite > size`, `m.Site != "" && !stays && 2*inSite > 9*size`).in(sim.DesiredStates),
		plant("step-fills-a-drained-machine", stepsFile, `case r.Drains(m.Name):`, `case false:`).in(sim.DesiredStates),
		plant("drain-moves-nothing", "internal/cluster/roster/desired.go", `return departs || r.Drains(holder.Home())`, `return departs`).in(sim.DesiredStates),

		plant("overtaken-change-is-carried-out", operatorFolder+"/change.go", `if !r.isIn(o.View) {`, `if false {`).by(commands, "TestTwoMovesAtOnceRetireOneReplica"),
		plant("move-shuts-out-first", operatorFolder+"/changes/move.go", `direct := atOnce ||`, `direct := true ||`).
			by(commands, "TestAMoveKeepsTheOldReplicaUntilItsLearnerHasCaughtUp"),
		plant("thiefs-roster-passes-for-a-step", operatorFolder+"/follow.go", `foreign := view.Origin() != origin ||`, `foreign := view.Origin() != origin && false ||`).
			by(commands, "TestARotationKeepsWhatTheSeatsRepairedAndNotWhatAThiefDid"),
		plant("old-backup-forgets-when-its-archive-was-left", operatorFolder+"/archive_former.go", `case next.ArchiveSince > 0:`, `case false:`).
			by(commands, "TestARecoveryFromAnOldBackupAsksForNoArchiveThatWasLeftLongAgo"),
	)
}
