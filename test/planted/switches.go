package main

import "keelstone.example/keelstone/test/sim"

const (
	continuityFile = vouch + "/continuity.go"
	falseSwitch    = "TestASwitchIsAFullStopUnlessTheNodesKeptRunningOnTheirData"
)

// switchBugs take a full stop for a change of program, or the reverse.
var switchBugs = []bug{
	plant("a-switch-is-a-full-stop", continuityFile, `return g.live || g.inherited`, `return g.live`,
		continuityFile, `if g.inherited {`, `if false {`).in(sim.Switches),
	plant("continuity-vouches-for-an-old-disk", continuityFile, `+unsyncedRounds >= c.Round`, `+unsyncedRounds > 0`).in(sim.FalseSwitches),
	plant("continuity-lasts-for-ever", continuityFile, `.Abs() >= LongSleep`, `.Abs() < 0`).in(sim.FalseSwitches),
	plant("continuity-vouches-for-restored-data", continuityFile, ` || !g.whole()`, ``).by(vouch, falseSwitch),
	plant("continuity-needs-no-round", continuityFile, `if g.keptRunning() {`, `if true {`).by(vouch, falseSwitch),
	plant("ready-seat-passes-for-recovered", continuityFile, `if g.keptRunning() {`, `if g.keptRunning() || g.logic != nil && g.caughtUp() {`).by(vouch, falseSwitch),
	plant("switch-counts-a-doubtful-seat", "internal/ops/operator/switching/plan.go", `!a.Doubtful || !roundsRun`, `true || !roundsRun`).
		by("internal/ops/operator/switching", "TestASeatOnDoubtfulDataCountsAsAbsentWhileRoundsRun"),
	plant("continuity-outlasts-a-sleep", vouch+"/wake.go", `g.leaders = false, false,`, `g.leaders = false, g.inherited,`).by(vouch, falseSwitch),
	plant("continuity-is-dated-after-a-sleep", continuityFile, `awakeAt.UnixMilli()`, `g.env.Now().UnixMilli()`).
		by(vouch, "TestASleepInTheMiddleOfATickDoesNotRenewANodesWord"),
	plant("new-program-paces-its-questions", vouch+"/gate.go", `g.poll.level = g.inherited`, ``).
		by(vouch, "TestANewProgramRepeatsItsLostQuestionsAtEachTick"),
}
