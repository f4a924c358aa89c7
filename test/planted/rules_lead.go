package main

const (
	shardFolder, policyFolder, logFolder = "internal/shard", "internal/shard/lead", "internal/consensus/shardlog"

	policyFile = "internal/shard/lead/policy.go"
	costFile   = "internal/shard/lead/cost.go"
	pulseFile  = "internal/shard/lead.go"
	electFile  = "internal/consensus/shardlog/elect.go"
	followFile = "internal/consensus/shardlog/follow.go"
	yieldFile  = "internal/consensus/shardlog/lead.go"
)

var leadRules = []bug{
	without("lead-cost-of-syncs", pulseFile, `Delay: toSync + toReach,`, `Delay: 0*toSync + toReach,`).
		by(shardFolder, "TestAnIdleLeaderThatIsSlowToStoreRoundsYields"),
	without("lead-cost-of-distance", pulseFile, `Delay: toSync + toReach,`, `Delay: toSync + 0*toReach,`).
		by(shardFolder, "TestThePreferredReplicaLeadsAgainOnceItIsWell"),
	without("lead-cost-of-pauses", pulseFile, `3*r.log.Lateness()`, `0`).
		by(shardFolder, "TestALeaderThatRunsAQuarterOfTheTimeYieldsWithinASecond"),
	without("lead-cost-of-lateness", policyFile, `cost.addDoubtful(max(lateCost-cost.timed, 0))`, ``).under("sick-link"),
	without("lead-cost-of-unreadiness", policyFile, `cost.addDoubtful(unreadyCost)`, `cost.addDoubtful(lateCost)`).by(policyFolder, "TestWhenALeaderYields"),
	without("lead-cost-of-unfitness", policyFile, `cost.lack += unfitCost`, ``).by(policyFolder, "TestWhenALeaderYields"),
	without("lead-cost-of-lagging", policyFile, `h.Cost += behindCost`, ``).
		by(shardFolder, "TestALeaderYieldsToNoFollowerThatLags"),
	without("lead-cost-of-fullness", costFile, `if c.Full || c.Unable != "" || g.AllGateways`, `if c.Unable != "" || g.AllGateways`).
		by(shardFolder, "TestALeaderThatStaysShortOfMemoryYields"),
	without("lead-cost-of-gateways", costFile, ` + time.Duration(g.Gateways)*peerCost,`, `,`).
		by(shardFolder, "TestALyingGatewayCannotKeepTheLeadMoving"),
	without("lead-cost-of-all-gateways", costFile, `if c.Full || c.Unable != "" || g.AllGateways`, `if c.Full || c.Unable != ""`).
		by(shardFolder, "TestTheLeadReachesAReplicaThatItsLeaderIsCutOffFrom"),
	without("lead-cost-of-peers", costFile, `cost.delay += time.Duration(g.Peers) * peerCost`, ``).
		by(shardFolder, "TestTheLeadReachesAReplicaThatItsLeaderIsCutOffFrom"),
	without("lead-cost-of-children", costFile, `time.Duration(g.Children) * splitCost`, `0`).by(policyFolder, "TestWhenALeaderYields"),
	without("lead-cost-of-seats", costFile, `cost.lack += seatsCost`, ``).
		by(shardFolder, "TestAFollowerReportsSlowSyncsOfItsLogAndALostCommittee"),
	without("lead-doubt", policyFile, `cost.total()-cost.doubt`, `cost.total()`).
		by(shardFolder, "TestLiarsCannotKeepTheLeadMoving"),
	without("lead-rest", policyFile, `return now < p.restUntil }`, `return false }`).
		by(shardFolder, "TestAReplicaThatRestsLeavesTheElectionToAnother"),
	without("lead-rest-doubles", policyFile, `min(max(2*p.rest, firstRest), longestRest)`, `firstRest`).under("weak-favourite"),
	without("lead-rest-when-deposed", policyFile, `if p.late == latePulses {`, `if false {`).
		by(policyFolder, "TestALeaderThatIsDeposedWhileFailingRests"),
	without("lead-rest-overruled", policyFile, `f.Cost+by < certain ||`, `f.Cost+by < 0*certain ||`).under("sick-in-turn"),
	without("lead-excuse-in-a-surge", policyFile, `|| now < p.surgeUntil`, ``).
		by(policyFolder, "TestWhenALeaderYields"),
	without("lead-no-excuse-in-a-surge-that-others-carry", pulseFile, `work.Ordinary = r.term.flow.Ordinary(now)`, ``).under("one-weak-leader-as-the-load-begins"),
	without("lead-excuse-after-a-move", policyFile, `justMoved := `, `justMoved := false && `).
		by(shardFolder, "TestAMoveThatDidNotHelpIsNotRepeated"),
	without("lead-others-late", pulseFile, `work.OthersLate = r.term.othersLate`, ``).
		by(shardFolder, "TestASlowCommitteeChangesNoLeader"),
	without("lead-missed-slices", pulseFile, ` || t.proposer.Missed() > 1`, ``).
		by(shardFolder, "TestALeaderThatRoundsKeepLeavingOutYields"),
	without("lead-going-home", policyFile, `now-p.wellSince >= homeAfter`, `false`).
		by(shardFolder, "TestThePreferredReplicaLeadsAgainOnceItIsWell"),
	without("lead-neighbours", policyFile, `{ p.neighbours = n }`, `{}`).by(policyFolder, "TestWhenALeaderYields"),
	without("lead-take-over", pulseFile, `challenge := r.lead.TakeOver(`, `challenge := false && r.lead.TakeOver(`).
		by(shardFolder, "TestAFollowerTakesTheLeadFromALeaderTooSickToGiveIt"),
	without("lead-grace-rounds", policyFile, `p.round-p.sinceRound >= graceRounds && `, ``).under("silent-certifiers"),
	without("lead-grace-time", policyFile, ` && now-p.since >= graceTime`, ``).
		by(policyFolder, "TestAFollowerTakesOverOnlyAfterRoundsWereMadeWithoutASpend"),
	without("lead-reluctance", electFile, `e.reluctant && `, `false && `).
		by(shardFolder, "TestAReplicaWhoseTreeLagsLeadsOnlyIfItMustAndNotForLong"),
}

var electionRules = []bug{
	without("election-on-silence", electFile, `e.silence > silenceTicks`, `false`).
		by(logFolder, "TestFailover"),
	without("election-on-disconnection", followFile, `l.loseLeader("disconnected")`, ``).
		by(logFolder, "TestFailover"),
	without("election-doubts-last-words", followFile, `l.env.Elapsed() < e.doubtUntil`, `false`).
		by(logFolder, "TestFailover"),
	without("election-stagger", electFile, `time.Duration(l.rank(l.self)) * rankStagger`, `0`).
		by(logFolder, "TestFailover"),
	without("election-head-start", electFile, `headStart + l.stagger()`, `l.stagger()`).
		by(logFolder, "TestThePreferredReplicaLeadsANewLogThoughItStartsLast"),
	without("election-parts-crossed-pre-votes", followFile, `return justAsked &&`, `return false && justAsked &&`).
		by(logFolder, "TestFollowersThatStandTogetherMakeOneClaim"),
	without("election-backs-longer-log", followFile, `outdone := `, `outdone := false && `).
		by(logFolder, "TestASuccessorThatCannotWinDoesNotHoldUpThePeerThatCan"),
	without("election-lost-claim-ends-early", electFile, `c.deadline = min(c.deadline, l.env.Elapsed()+graceTime)`, ``).
		by(logFolder, "TestRivalsDelayAnElectionLittle"),
	without("election-rest-after-failure", electFile, `wait = restTime`, ``).
		by(logFolder, "TestRivalsDelayAnElectionLittle"),
	without("election-waits-for-own-vote", electFile, `!l.voteUnsynced() && `, ``).
		by(logFolder, "TestSlowDisksEverywhereStillElectALeader"),
	without("election-rest-after-yield", yieldFile, `wait = restTime`, ``).
		by(logFolder, "TestALeaderThatYieldedLeavesAFailedElectionToItsPeers"),
	without("election-overdue-yield", yieldFile, `|| l.yieldOverdue() && enough`, `|| false && enough`).
		by(logFolder, "TestASuccessorIsNotOvertakenByItsLeadersLastMarks"),
	without("election-marks-stand-still", yieldFile, ` && !l.yieldOverdue() {`, ` {`).
		by(logFolder, "TestASuccessorIsNotOvertakenByItsLeadersLastMarks"),
	without("election-heeds-rumour", "internal/consensus/shardlog/terms.go", `s.unwitnessed >= rumourTicks`, `false`).
		by(logFolder, "TestAShardGetsPastAFormerKeysRealClaim"),
}
