package main

const (
	catchUpFile = "internal/shard/flow/catchup.go"
	gaugesFile  = "internal/shard/flow/gauges.go"
	screenFile  = "internal/shard/admit/screen.go"
)

// catchUpRules are those of a shard in an outage and after it, and of one whose seats are slow to sync.
var catchUpRules = []bug{
	without("outage-of-rounds", pulseFile, `r.gauges.NoteOutage(late, round, now)`, `_ = late`).
		by(shardFolder, "TestAPausedLeaderChecksOnlyTheSpendsThatItCannotCallNotLogged"),
	without("outage-of-the-lead", "internal/shard/loading.go", `r.log.TakeVacancy()`, `0`).
		by(shardFolder, "TestTheSuccessorOfASilentLeaderIsCatchingUp"),
	without("outage-of-seats", catchUpFile, `c.gauges.NoteOutage(silence, c.round, now)`, ``).under("outage-of-one-shard"),
	without("outage-of-a-split", pulseFile, `r.gauges.NoteOutage(round, round, now)`, ``).under("slower-split"),
	without("outage-restarts-the-waits", catchUpFile, `c.silentAt = now`, ``).
		by(flowFolder, "TestAWaitThroughALongSilenceOfTheSeatsDoesNotCount"),
	without("outage-counts-twice", catchUpFile, `timesOutage*lasted`, `lasted`).
		by(flowFolder, "TestAStallOfTheCommitteeIsNoWaitAndGetsAsLongAgainToCatchUp"),
	without("outage-keeps-the-window", catchUpFile, `c.window.stall()`, ``).
		by(flowFolder, "TestAStallOfTheCommitteeIsNoWaitAndGetsAsLongAgainToCatchUp"),
	without("outage-keeps-the-usual-rate", gaugesFile, `if !g.CatchingUp(now) {`, `{`).by(flowFolder, "TestTheSmallRoundsAroundAnOutageDoNotLowerTheUsualRate"),
	without("catching-up-ends-early", catchUpFile, `up.excuse = 0`, ``).by(flowFolder, "TestCatchingUpLastsAsLongAsItsBacklog"),
	without("catching-up-puts-off", bucketFile, ` || c.gauges.CatchingUp(now) && !c.gauges.Flooded(now)`, ``).under("slower-split"),
	without("catching-up-takes-the-usual", admissionFile, `overUsual*c.demand.served.amount`, `0`).
		by(flowFolder, "TestAFloodAfterAnOutageIsCutToTheUsualTrafficAndNoFurther"),
	without("catching-up-keeps-the-lead", policyFile, `if p.catchingUp && !w.Light && !p.slowFirst && !w.FallsShort {`, `if false {`).by(policyFolder, "TestWhenALeaderYields"),
	without("catching-up-is-not-taken-over", policyFile, ` || excused ||`, ` || excused && false ||`).under("slower-split"),
	without("catching-up-needs-no-rescue", "internal/gateway/dispatch/route.go", `rt.catchingUp = leader.CatchingUp`, ``).
		by("internal/gateway", "TestTheSeatsAreNotAskedForTheProofsOfAShardThatIsCatchingUp"),
	without("quiet-shard-puts-off", bucketFile, ` || c.untried(now)`, ``).
		by(flowFolder, "TestOnlyAQuietShardPutsOffASuddenLoad"),
	without("syncs-of-marks", gaugesFile, `2*g.syncs[seat].mark`, `0`).under("slow-seat-disks-with-no-archive"),
	without("syncs-of-steps", gaugesFile, `2*g.syncs[seat].step`, `0`).under("slow-seat-disks-with-an-archive"),
	without("cheap-refusals", screenFile, `refusing := `, `refusing := false && `).
		by(shardFolder, "TestAPausedLeaderChecksOnlyTheSpendsThatItCannotCallNotLogged"),
	without("check-after-a-glance", "internal/shard/admit/admit.go", `(pending || refusal == 0)`, `pending`).
		by(shardFolder, "TestAForgeryIsNotLoggedIfThePauseEndsWhileItIsScreened"),
	without("check-before-joining", "internal/shard/admit/admit.go", `(pending || refusal == 0)`, `refusal == 0`).
		by(shardFolder, "TestAPausedLeaderChecksOnlyTheSpendsThatItCannotCallNotLogged"),
}
