package main

import "slices"

// The rules of flow and of the lead are taken away here, one at a time. A rule stays in the
// product only if clients are the worse without it, so each names a scenario under load, a
// theme, or a test of whole nodes. The few that name a unit test have not been shown to
// earn their place in that way: journal/rules-under-load.md lists them.
var rules = slices.Concat(admissionRules, catchUpRules, gatewayRules, windowRules, scheduleRules, leadRules, electionRules)

// without makes the bug of lacking a rule, from triples as plant does.
func without(rule string, triples ...string) bug { return plant("without-"+rule, triples...) }

const (
	flowFolder = "internal/shard/flow"

	windowFile   = "internal/shard/flow/window.go"
	scheduleFile = "internal/shard/flow/schedule.go"
)

var windowRules = []bug{
	without("window", windowFile, `max(w.rate, 2*w.shown)`, `max(w.rate, 1e9)`).under("narrow-links"),
	without("window-floor", windowFile, `max(w.rate, 2*w.shown)`, `w.rate`).
		by(flowFolder, "TestOneLateStepDoesNotShrinkTheWindowBelowWhatHasBeenGettingThrough"),
	without("window-falls-early", windowFile, `w.rate = min(w.rate, rate)`, `_ = rate`).
		by(flowFolder, "TestTheWindowIsWhatGetsThroughInTime"),
	without("window-overhead", windowFile, `max(c.gauges.Distance(), c.window.overhead)`, `c.gauges.Distance()`).
		by(shardFolder, "TestAShardWhoseSlicesAreLateLetsNothingExpire"),
	without("window-distance", windowFile, `max(c.gauges.Distance(), c.window.overhead)`, `c.window.overhead`).
		by(flowFolder, "TestADistantLeaderIsWokenForItsLastStep"),
}

var scheduleRules = []bug{
	without("early-steps", scheduleFile, `wanted := due ||`, `wanted := due && false ||`).
		by(flowFolder, "TestTheSchedule"),
	without("hurry", scheduleFile, ` || c.schedule.hurry`, ``).
		by(flowFolder, "TestAStepFollowsASkippedRoundAtOnce"),
	without("skip", scheduleFile, `case w.MaySkip &&`, `case false &&`).under("far-follower"),
	without("early-last-step", scheduleFile, `s.Patience/2 - reach`, `s.Patience/2`).under("far-shard"),
	without("last-round-ignores-window", "internal/shard/propose/steps.go", ` && !first && e.At.Index > due`, ` && !first`).
		by(shardFolder, "TestSpendsThatCannotBeScreenedInTimeAreRefused"),
	without("batches-shrink", "internal/shard/flow/screening.go", `return cmp.Or(s.batch, GatherSpends)`, `return cmp.Or(MaxBatch, 0)`).
		by(flowFolder, "TestBatchesFollowTheTimeThatJobsTake"),
	without("sequencer-distance", scheduleFile, ` + c.gauges.sequencer.time()`, ``).
		by(shardFolder, "TestADistantLeaderDelaysOnlyItsOwnSpends"),
}

const (
	admissionFile = "internal/shard/flow/admission.go"
	bucketFile    = "internal/shard/flow/bucket.go"
	demandFile    = "internal/shard/flow/demand.go"
	loadFile      = "internal/shard/admit/load.go"
	arrivalsFile  = "internal/shard/admit/arrivals.go"
	shareFile     = "internal/gateway/dispatch/share.go"
	gatewayFolder = "internal/gateway/admission"
	gatewayFile   = gatewayFolder + "/admission.go"
	inFlightFile  = gatewayFolder + "/window.go"
)

var admissionRules = []bug{
	without("light-load", flowFolder+"/bucket.go", `return rate < float64(`, `return false && rate < float64(`).
		by(flowFolder, "TestAStalledShardPutsOffALightLoadAndRefusesAHeavyOne"),
	without("shard-wait-for-screening", admissionFile, `usual, most := `, `load.Screening = 0; usual, most := `).
		by(flowFolder, "TestEachStageSlowsAdmissionAndThenStopsIt"),
	without("shard-wait-for-marks", loadFile, `load.Log = a.tempo.logWait(now - unmarked[0].ProposedAt)`, ``).under("quiet-shard-hangs"),
	without("shard-last-mark-counts", admissionFile, `c.marking.wait(load.Log, c.round)`, `load.Log`).
		by(flowFolder, "TestAVerySlowMarkCountsAgainstTheNextEntry"),
	without("shard-wait-for-steps", admissionFile, `min(c.window.age(now), answering)`, `0`).
		by(shardFolder, "TestALeaderWhoseSlicesGetNowhereYields"),
	without("shard-wait-in-the-queue", admissionFile, `float64(load.Queued)`, `float64(0)`).under("shard-surge-4x"),
	without("shard-wait-for-proofs", loadFile, `a.cfg.Prover.ProofWait(),`, `0,`).
		by(shardFolder, "TestAdmissionWaitsForLateProofs"),
	without("shard-rounds-left", admissionFile, `7-c.roundsUsed(load)`, `7`).
		by(shardFolder, "TestAdmissionStopsBeforeABacklogCanExpire"),
	without("shard-memory-left", admissionFile, `(1 - load.Memory)`, `1`).
		by(shardFolder, "TestUnansweredSpendsAreBoundedByTheMemoryThatIsSpare"),
	without("shard-rate-climbs", admissionFile, `float64(now-c.behindAt)/`, `0/`).
		by(flowFolder, "TestTheRateClimbsBackOnceNoStageIsBehind"),
	without("shard-window-as-capacity", admissionFile, `if !flooded ||`, `if`).
		by(flowFolder, "TestEachStageSlowsAdmissionAndThenStopsIt"),
	without("shard-one-step-is-no-queue", admissionFile, ` || load.Queued <= c.StepLimit()`, ``).
		by(flowFolder, "TestWhatOneStepTakesIsNoQueueEvenInAFlood"),
	without("shard-pace-of-steps", admissionFile, `cmp.Or(c.window.pace, most)`, `most`).
		by(flowFolder, "TestALargeStepThatWasBarelyInTimeShowsHowLongAQueueWillTake"),
	without("shard-aims-lower-in-a-flood", admissionFile, `excuse), floodWait)`, `excuse), stallWait)`).
		by(flowFolder, "TestGatewaysRefuseAFloodAndTheLeaderNone"),
	without("shard-settling", bucketFile, `c.bucket.credit += float64(paid - weight)`, ``).
		by(shardFolder, "TestForgeriesAndReplaysUseUpNoneOfTheRate"),
	without("shard-share", shareFile, `s.parts = leader.Share(now)`, ``).under("shard-surge-2x"),
	without("shard-crowd", flowFolder+"/catchup.go", `c.crowd.tooBig = true`, ``).by(flowFolder, "TestOnlyTheCrowdOfALongPauseLosesTheExcuse"),
	without("dispatch-swamped-leader", shareFile, `r.Leader && r.unanswered`, `false && r.unanswered`).
		by("internal/gateway/dispatch", "TestSlowLookupsAreAShortageOnceTheySwampTheLeader"),
	without("shard-share-of-lookups", shareFile, `s.lookupTook > idleLookup && `, `false && `).
		by("internal/gateway/dispatch", "TestSlowLookupsAreRefusedInTheLeadersShare"),
	without("shard-followers-told", loadFile, `if notice.Followers {`, `if false {`).by(shardFolder, "TestFollowersKnowOfAFloodOnlyWhileSpendsAreRefused"),
	without("shard-late-screening-shed", arrivalsFile, `q.oldest(now) > flow.ScreeningLimit`, `now < 0`).
		by(shardFolder, "TestSpendsThatCannotBeScreenedInTimeAreRefused"),
	without("shard-yield-sends-back", arrivalsFile, `yielding := `, `yielding := false && `).
		by(shardFolder, "TestALeaderThatIsYieldingRefusesNothing"),
	without("shard-proofs-wait-for-links", "internal/shard/answer/outlet.go", `return behind > keepingUp`, `return false`).
		by("internal/shard/answer", "TestProofsWaitForMostGatewaysButNotForASlowFew"),
	without("dispatch-clogged", "internal/gateway/dispatch/pipe.go", `	p.cloggedAt = now
	return true`, `return false`).
		by("internal/gateway/dispatch", "TestStallIsRiddenOutButAnOverloadKeepsTheQueueShort"),
	without("dispatch-window", "internal/gateway/dispatch/pipe.go", `p.sent-p.heard < p.window`, `true`).
		by("internal/gateway", "TestSlowShardGetsNoMoreThanItAnswers"),
}

var gatewayRules = []bug{
	without("gateway-forecast", gatewayFile, `headroom*c.capacity.forecast(), `, ``).by(gatewayFolder, "TestASurgeIsBoundedBeforeAnyAnswerIsLate"),
	without("gateway-shown-capacity", gatewayFile, `c.capacity.shown(), `, ``).by(gatewayFolder, "TestASurgeIsLimitedThoughOtherWorkFillsTheCores"),
	without("gateway-stated-capacity", gatewayFile, `cmp.Or(config.Capacity, math.Inf(1))`, `cmp.Or(math.Inf(1))`).
		by(gatewayFolder, "TestAStatedCapacityHoldsFromTheFirstInstant"),
	without("gateway-uploads", gatewayFolder+"/bucket.go", `-b.saves`, `0`).by(gatewayFolder, "TestAnIdleGatewayTakesAnUploadOfOverASecondsWork"),
	without("gateway-paces-the-crowd", gatewayFile, `crowdPasses*u.rate`, `rate`).by(gatewayFolder, "TestTheCrowdAfterAnOutageIsLetInAtUnderTwiceTheUsualRate"),
	without("gateway-usual-rate-passes", gatewayFile, `usualPasses*c.usual.rate`, `0`).by(gatewayFolder, "TestTheUsualLoadPassesWhileItPilesUp"),
	without("gateway-wait-for-a-core", gatewayFile, `min(c.signs.Requests, s.Requests)`, `0`).by(gatewayFolder, "TestAnOverloadIsServedAtCapacityWhateverTheMachine"),
	without("gateway-steady-load-waits", gatewayFile, `reading -= c.config.Round / 2`, ``).by(gatewayFolder, "TestRequestsMayWaitHalfARoundToBeRead"),
	without("gateway-a-crowds-hellos", gatewayFile, `if c.usual.times() > 1 {`, `if false {`).
		by(gatewayFolder, "TestAnOverloadIsServedAtCapacityWhateverTheMachine"),
	without("gateway-unsent-bytes", gatewayFile, `r.Unsent.Seconds() /`, `0 /`).under("gateway-link-surge"),
	without("gateway-window", inFlightFile, `case w.size == 0 && (`, `case false && (`).by(gatewayFolder, "TestAnOverloadIsServedAtCapacityWhateverTheMachine"),
	without("gateway-memory", gatewayFile, `1 + (c.signs.Memory-0.75)/0.2`, `0`).
		by("internal/gateway", "TestABusyGatewayAnswersOnlyForAcceptedSpends"),
	without("gateway-waste", gatewayFile, `wasteful && !c.waste.hasRoom(now)`, `false`).by(gatewayFolder, "TestWasteGivesWayToAShardsShortageOnlyWhileItLasts"),
	without("gateway-spends-before-lookups", gatewayFile, `!c.lookups.hasRoom(now)`, `false`).under("on-sale-in-four-sites"),
	without("gateway-polls-yield-after-a-surge", gatewayFile, `c.calm < aftermathSigns &&`, `false &&`).
		by(gatewayFolder, "TestLookupsGiveWayToSlowAnswersOnlyAfterASurge"),
	without("gateway-fairness", gatewayFile, `c.callers.byCount.Cut(place.Level, `, `(`).by(gatewayFolder, "TestTheRoomIsSharedFairly"),
	without("gateway-spares-the-light", gatewayFile, `if place.Light {`, `if false {`).under("gateway-heavy-caller"),
	without("gateway-spares-bystanders", gatewayFolder+"/account.go", ` || bystander`, ` || bystander && false`).under("shard-two-large-callers"),
	without("gateway-no-bystander-after-an-outage", gatewayFolder+"/account.go", ` && !afterOutage`, ``).
		by(gatewayFolder, "TestASmallCallerIsABystanderUnlessItWasHeldBackByAnOutage"),
	without("gateway-large-bystander", gatewayFolder+"/account.go", `sign < h.spared ||`, ``).under("two-large-callers-after-an-outage"),
	without("gateway-presumes-its-load", gatewayFolder+"/usual.go", `calm && u.rate < minRate`, `false`).
		by(gatewayFolder, "TestANewGatewaysFirstAnswersAreNotItsUsualLoad"),
	without("gateway-crowds-limit-ends", gatewayFile, ` && c.window.lately()`, ``).by(gatewayFolder, "TestTheLimitOnAnOutagesCrowdEndsOnceNothingIsLate"),
	without("gateway-backlog-goes-first", gatewayFile, `rate = behindBacklog * u.rate`, ``).by(gatewayFolder, "TestTheBacklogOfAPauseGoesBeforeItsCrowd"),
	without("gateway-polls-are-free", gatewayFile, `(verdict != Admitted || c.window.size > 0)`, `verdict != Admitted`).
		by(gatewayFolder, "TestSpendsAreAdmittedAsFastAsAnswersLeave"),
	without("gateway-stall-is-no-load", gatewayFolder+"/capacity.go", `>= longestStall.Seconds()`, `> 0`).
		by(gatewayFolder, "TestSpendsAreAdmittedAsFastAsAnswersLeave"),
	without("gateway-full-shards", inFlightFile, `if s.Flooded {`, `if false {`).
		by(gatewayFolder, "TestSpendsAreAdmittedAsFastAsAnswersLeave"),
	without("gateway-shards-queues", inFlightFile, `s.Shards.Seconds()/`, `0/`).under("line-at-a-shard"),
	without("gateway-line-starts-slowly", gatewayFolder+"/room.go", `min(capacity, lineGrowth*lately)`, `capacity`).under("line-at-a-shard"),
	without("gateway-usual-load-passes", inFlightFile, `max(u.times(), used/2)`, `used`).
		by(gatewayFolder, "TestTheUsualLoadPassesWhileItPilesUp"),
	without("gateway-room-for-a-stall", inFlightFile, `w.size *= stallRoom`, ``).by(gatewayFolder, "TestTheUsualLoadPassesWhileItPilesUp"),
	without("gateway-shard-catches-up", inFlightFile, `case w.late() && u.afterOutage:`, `case false:`).
		by(gatewayFolder, "TestTheUsualLoadPassesWhileItPilesUp"),
	without("gateway-works-off-its-queue", inFlightFile, `, -fall)`, `, 0)`).by(gatewayFolder, "TestAnOverloadIsServedAtCapacityWhateverTheMachine"),
	without("gateway-unread-stream", gatewayFile, `r.Unread-c.config.Round/2`, `0`).by(gatewayFolder, "TestOnlyAConnectionThatIsFarBehindIsRefused"),
	without("gateway-surge-is-no-outage", gatewayFolder+"/usual.go", ` && !u.surged`, ``).
		by(gatewayFolder, "TestASmallCallerIsABystanderUnlessItWasHeldBackByAnOutage"),
	without("gateway-idle-window-stays", inFlightFile, ` && most*(1+windowSpan) > w.size`, ``).
		by(gatewayFolder, "TestAWindowGrowsOnlyWhileItIsFull"),
	without("dispatch-asks-another-replica", "internal/gateway/dispatch/inquiry.go", `!m.Behind ||`, `true ||`).
		by("internal/gateway", "TestAFollowerThatHasStoppedReadingItsLogIsNotTheLastToBeAsked"),
	without("client-throttle", "internal/client/machine/throttle.go", `return t.paid > 0 &&`, `return false &&`).under("gateway-surge-4x"),
}
